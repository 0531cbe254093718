package bench

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// An Intake is what one node received, and what it had at each publish event.
type Intake struct {
	Marks    []IntakeMark     `json:"marks,omitempty"`    // in order of time
	Received map[string]int64 `json:"received,omitempty"` // bytes by snapshot, at the end
}

// An IntakeMark describes a node just before a publish event.
type IntakeMark struct {
	Event int      `json:"event"`
	Whole []string `json:"whole"` // the snapshots that it held
	Seen  []string `json:"seen"`  // those of which it had sent or received any
}

// Mark takes the node's last status before the event of that index, which may be nil.
func (in *Intake) Mark(event int, status *apiv1.NodeStatusResponse) {
	mark := IntakeMark{Event: event}
	for _, image := range status.GetImages() {
		if image.Whole {
			mark.Whole = append(mark.Whole, image.Snapshot)
		}
	}
	for _, t := range status.GetDepot().GetTraffic() {
		mark.Seen = append(mark.Seen, t.Snapshot)
	}
	slices.Sort(mark.Seen)
	mark.Seen = slices.Compact(mark.Seen)
	in.Marks = append(in.Marks, mark)
}

// Count takes the last status of each of the node's processes.
func (in *Intake) Count(status *apiv1.NodeStatusResponse) {
	if in.Received == nil {
		in.Received = map[string]int64{}
	}
	for _, t := range status.GetDepot().GetTraffic() {
		in.Received[t.Snapshot] += t.ReceivedBytes
	}
}

// bytesFor counts what came for the publish at a mark. A patch travels under an id that no deploy
// returned, and is put down to the last publish before the node first saw it.
func (in *Intake) bytesFor(mark int, p Published, all []Published) (bytes int64) {
	for snapshot, received := range in.Received {
		patch := !slices.ContainsFunc(all, func(other Published) bool { return other.Snapshot == snapshot })
		seenAt := slices.IndexFunc(in.Marks, func(m IntakeMark) bool { return slices.Contains(m.Seen, snapshot) })
		if seenAt < 0 {
			seenAt = len(in.Marks)
		}
		if snapshot == p.Snapshot || patch && seenAt == mark+1 {
			bytes += received
		}
	}
	return bytes
}

// ObservePublishes describes a function's publish events that succeeded, by data version.
func ObservePublishes(releases []scenario.Release, all []Published, nodes []*Intake, zero time.Time) map[int]report.PublishObservation {
	observed := map[int]report.PublishObservation{}
	var last Published
	for _, p := range all {
		if len(releases) == 0 || p.Function != releases[0].Function {
			continue
		}
		if at := slices.IndexFunc(releases, func(r scenario.Release) bool { return r.Version == p.Version }); at >= 0 {
			shares := wireShares(releases[at].Index, last, p, all, nodes)
			observed[p.Version] = report.PublishObservation{Ended: p.Ended.Sub(zero), WireShares: shares}
		}
		last = p
	}
	return observed
}

func wireShares(event int, last, p Published, all []Published, nodes []*Intake) (shares []float64) {
	for _, in := range nodes {
		mark := slices.IndexFunc(in.Marks, func(m IntakeMark) bool { return m.Event == event && slices.Contains(m.Whole, last.Snapshot) })
		if mark < 0 {
			continue
		}
		if bytes := in.bytesFor(mark, p, all); bytes > 0 {
			shares = append(shares, float64(bytes)/float64(max(1, p.WireBytes)))
		}
	}
	return shares
}
