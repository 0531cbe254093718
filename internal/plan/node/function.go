package node

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/plan/takeover"
)

// A Record is what the catalog says of a deployed function.
type Record struct {
	Main    *Revision
	Canary  *Revision // nil unless the traffic is split
	Percent int       // of the traffic, for Canary

	Quota, Minted, Min, Priority int
	Calls                        []string
	EverySite                    bool
	KeepsReplica                 bool // a function that would keep no clone keeps one replica warm
	Idle, Deadline               time.Duration
	Windows                      []calendar.Window
}

// A Change is how a function's record differs from its last.
type Change struct {
	Revised    bool // the revisions in use, or their shares, are others
	Replaced   bool // by a release, a refresh or a renewal of the main one
	Redirected bool // by a rollback or a change of traffic; it outranks Replaced
	Adjusted   bool // the quota, the minimum or the priority is another
}

// A Function is what a node remembers of one function.
type Function struct {
	node *Node
	name string
	pool Pool

	record    Record // zero while the function is deleted
	changedAt time.Duration
	planned   []*plan.Function // itself, and its canary's companion
	scheduled calendar.Demand
	minimum   int // as the agent was last told it

	main       holding
	canary     holding
	lazy       lazyState
	use        standby.Use
	disk       standby.Holding // of the main revision
	lastCached string
	wholeSince time.Duration // when the node began to serve from a whole image, or never

	takeover    takeover.Tracker[string]
	replaced    map[string]*holding // those that the takeover may start
	retired     []string            // older snapshots whose images may still be here
	predecessor string              // one of those, or none; see findPredecessor

	outlook    plan.Outlook
	claims     plan.Claims
	unhurried  bool // as in plan.Order
	succession plan.Succession
	routes     *route.Table  // nil at first
	reachedAt  time.Duration // when reachesInstances last held

	// As of the last observation.
	status    PoolStatus
	ceiling   *int
	readiness readiness.Node
	unmet     plan.Unmet

	activity
	entries
}

// Name is the function's.
func (f *Function) Name() string { return f.name }

// Deployed is false for a function that was deleted.
func (f *Function) Deployed() bool { return f.record.Main != nil }

// Outlook is the lead's last word on the function.
func (f *Function) Outlook() plan.Outlook { return f.outlook }

// Runs reports whether the function had instances here when it was last observed.
func (f *Function) Runs() bool { return f.status.Live > 0 }

// HasCopy reports whether the node has all of the main snapshot, in memory or on its disk.
func (f *Function) HasCopy() bool { return f.main.copy >= plan.Stored || f.disk == standby.Idle }

// Deploy takes the function's present record.
func (f *Function) Deploy(now time.Duration, record Record, change Change) {
	n := f.node
	n.begin(now)
	switch {
	case !f.Deployed():
		f.wholeSince, f.reachedAt, f.claims, f.unmet = never, now, plan.Claims{}, plan.Unmet{}
	case change.Redirected:
		f.redirect()
	case change.Replaced:
		f.replaceMain()
	}
	if change.Revised {
		f.retireRevisions()
		f.main.preloaded, f.canary, f.changedAt = false, holding{}, now
	}
	if change.Revised || change.Adjusted {
		n.Agent.Wake(now)
		n.stale = allLists
	}
	f.record, f.main.Revision, f.canary.Revision = record, record.Main, record.Canary
	f.main.fit = record.Main.Program.Fit()
	f.replan()
	f.touch()
}

// retireRevisions lists those in use for dropRetired, which leaves alone any that stay in use.
func (f *Function) retireRevisions() {
	for _, r := range []*Revision{f.record.Main, f.record.Canary} {
		if r != nil {
			f.retired = append(f.retired, r.Snapshot)
		}
	}
}

// Delete ends all that belongs to the function, the images of those snapshots included.
// Its rights are burnt from the next observation on, unless it is deployed again first.
func (f *Function) Delete(now time.Duration, why string, snapshots []string) {
	n := f.node
	n.begin(now)
	f.pool.Dismiss(why)
	f.takeover.Redirected()
	f.retired = append(f.retired, snapshots...)
	f.record, f.main.Revision, f.canary, f.planned, f.predecessor = Record{}, nil, holding{}, nil, ""
	n.Agent.Forget(now, f.name)
	n.Agent.Wake(now)
	n.stale = allLists
	f.touch()
}

// replan renews what the agent is to plan for.
func (f *Function) replan() {
	r := &f.record
	f.scheduled, f.minimum = f.scheduledNow(), f.minimumNow()
	f.planned = []*plan.Function{{
		Name: f.name, Snapshot: r.Main.Snapshot, Publishers: r.Main.StoredOn,
		ImageBytes: r.Main.ImageBytes, WireBytes: r.Main.WireBytes, FileBytes: r.Main.FileBytes,
		Quota: r.Quota, Minted: r.Minted, Idle: r.Idle, Deadline: r.Deadline, EverySite: r.EverySite, Priority: r.Priority, Calls: r.Calls,
		Min: max(f.minimum, f.scheduled.Min), Staged: f.scheduled.Staged, Due: f.scheduled.Due, Scheduled: f.scheduled.Coming,
		Split: r.Canary != nil && r.Percent > 0,
	}}
	if c := r.Canary; c != nil {
		f.planned = append(f.planned, &plan.Function{
			Name: plan.CompanionOf(f.name), Snapshot: c.Snapshot, Publishers: c.StoredOn, ImageBytes: c.ImageBytes, WireBytes: c.WireBytes,
		})
	}
	f.node.stale |= plannedList
}

// syncCalendar notices that a scheduled window has moved on to its next phase, or that a snapshot has expired.
func (f *Function) syncCalendar() {
	if f.minimum != f.minimumNow() || f.scheduled != f.scheduledNow() {
		f.replan()
		f.node.Agent.Stir(f.node.now)
	}
}

func (f *Function) scheduledNow() calendar.Demand {
	if len(f.record.Windows) == 0 {
		return calendar.Demand{}
	}
	return calendar.At(f.node.Machine.Time(), f.record.Windows, f.main.fit.StartTime)
}

func (f *Function) minimumNow() int {
	if f.main.fit.Cold && f.record.KeepsReplica {
		return max(f.record.Min, 1)
	}
	return f.record.Min
}
