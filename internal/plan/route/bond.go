package route

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// A Bond ties a buyer's request to an instance, or to one revision of a split. It gives way a step at a time, and only when it
// must: from the instance to its revision, and from that to any. journal/decisions/affinity.md has the reasons.
type Bond struct {
	Instance string // empty if any will do
	Node     string // where the buyer was served
	Remote   bool   // Node is in another site

	// Revision is 0 if any will do. Snapshots are those that this node knows it by: its own, and the one before a renewal.
	Revision  int64
	Snapshots [2]string

	// Affine says that the buyer will come back to whichever instance answers.
	Affine bool
	// Overdue says that a waiting room has held the request for long. It goes before all others of its rank.
	Overdue bool
	// Insists says that a waiting room will ask again, so the revision does not give way. Under overload no try may reach a node that has it.
	Insists bool

	misses int  // tries that found no instance of the revision
	busy   bool // some node has it, but no room
}

// AsOverdue returns a copy that names no instance, since that one's node may go on refusing the client its share.
func (b *Bond) AsOverdue() *Bond {
	late := *b
	late.Instance, late.Overdue = "", true
	return &late
}

// Tied reports whether there is any instance that will not do. The receiver may be nil.
func (b *Bond) Tied() bool { return b != nil && (b.Instance != "" || b.Revision != 0) }

// Admits reports whether an instance of that name and snapshot will do.
func (b *Bond) Admits(instance, snapshot string) bool {
	if b.Instance != "" {
		return instance == b.Instance
	}
	return b.Revision == 0 || slices.Contains(b.Snapshots[:], snapshot)
}

// Names returns the node that the next try is for, or "" if that is the router's choice.
// A revision that one node lacks is most likely found where the buyer was served.
func (b *Bond) Names() string {
	if b.Instance != "" || b.Revision != 0 && b.misses == 1 {
		return b.Node
	}
	return ""
}

// Patience is how much of its budget a request may spend on getting to its own instance. The rest is for another.
// No estimate shortens that, since a buyer would rather wait than move.
func Patience(budget, service time.Duration) time.Duration { return startBy(budget, service) * 2 / 3 }

// giveWay follows a try that did not run, and reports whether it has cost no attempt.
func (b *Bond) giveWay(trouble Trouble) bool {
	switch {
	case b.Instance != "":
		b.Instance = ""
		return true
	case b.Revision == 0:
		return false
	case trouble != Elsewhere:
		b.busy = b.busy || b.Names() == "" // the named node may be dead
		if b.Names() != "" {
			b.misses++
		}
		return false
	}
	if b.misses++; b.misses > MaxForwards && !b.busy && !b.Insists {
		b.Revision = 0
	}
	return b.misses <= MaxForwards+1
}

// Toward is Place, for a try whose bond names another node. Call Returned after it.
func (r *Router) Toward(now time.Duration, a *Attempts, service time.Duration) Choice {
	choice := Choice{Verdict: Forward, Node: a.Bond.Node, Remote: a.Bond.Remote}
	for _, site := range r.table.Sites {
		if choice.Remote && slices.Contains(site.Nodes, choice.Node) {
			choice.RoundTrip = site.RoundTrip
		}
	}
	r.chosenAt, r.due, a.sentAt = now, now+choice.RoundTrip+service, now
	r.sent(queue{choice.Node, a.Rank})
	return choice
}

// Lacking is the prospect on a node where no instance will do.
func (p Prospect) Lacking() Prospect {
	return Prospect{Wait: pool.Never, Service: p.Service, Deadline: p.Deadline, Admitted: p.Admitted, Lacks: true}
}
