package report

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// A Loss says where a lost request entered, and why it was lost.
type Loss struct {
	Function int    `json:"function,omitempty"`
	Node     string `json:"node"`
	Cause    string `json:"cause"`
	SentLate bool   `json:"sent_late,omitempty"` // by the generator itself, over MaxLag
	// Open is when the request was at the node, if the node may have been dead or frozen meanwhile.
	// Only the whole run's outages can tell.
	Open scenario.Window `json:"open,omitzero"`

	Requests int64         `json:"requests"`
	LastDue  time.Duration `json:"last_due"`
}

// Losses has one entry for all requests that were lost alike. Those with an Open must also have ended in the same Step.
// So it grows with the nodes, the causes and the run's length, and not with the rate.
type Losses map[Loss]Loss

func (l Losses) add(more Loss) {
	key := Loss{Function: more.Function, Node: more.Node, Cause: more.Cause, SentLate: more.SentLate}
	if more.Open.To > 0 {
		key.Open.To = more.Open.To.Truncate(Step) + Step
	}
	if so, seen := l[key]; seen {
		more.Requests, more.LastDue = more.Requests+so.Requests, max(more.LastDue, so.LastDue)
		more.Open = scenario.Window{From: min(more.Open.From, so.Open.From), To: max(more.Open.To, so.Open.To)}
	}
	l[key] = more
}

// MarshalJSON writes a list, sorted so that it packs well.
func (l Losses) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.SortedFunc(maps.Values(l), func(a, b Loss) int {
		return cmp.Or(cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.Node, b.Node), cmp.Compare(a.LastDue, b.LastDue))
	}))
}

// UnmarshalJSON reads that list.
func (l *Losses) UnmarshalJSON(text []byte) error {
	var list []Loss
	err := json.Unmarshal(text, &list)
	*l = Losses{}
	for _, loss := range list {
		l.add(loss)
	}
	return err
}

// AddLoss says more of a buyer whom Add has counted as lost.
func (t *Tally) AddLoss(due time.Duration, loss Loss) {
	if t.Score.Contains(due) {
		loss.Requests, loss.LastDue = 1, due.Truncate(time.Millisecond)
		t.Losses.add(loss)
	}
}

// Outages says when each node was dead or frozen.
type Outages map[string][]scenario.Window

// Forever ends an outage that did not end.
const Forever = time.Duration(1<<63 - 1)

// explain reports whether the loss's requests were at a node that was killed or frozen before it answered.
func (o Outages) explain(loss Loss) bool {
	return loss.Open.To > 0 && slices.ContainsFunc(o[loss.Node], func(down scenario.Window) bool {
		return down.From <= loss.Open.To && loss.Open.From <= down.To
	})
}

// excused counts one function's lost requests that no design could have saved.
func (l Losses) excused(function int, outages Outages) (atDeadNodes, sentLate int64) {
	for _, loss := range l {
		switch {
		case loss.Function != function:
		case outages.explain(loss):
			atDeadNodes += loss.Requests
		case loss.SentLate:
			sentLate += loss.Requests
		}
	}
	return atDeadNodes, sentLate
}
