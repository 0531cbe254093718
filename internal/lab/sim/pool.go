package sim

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/instances"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/route"
)

// A deployment is one function on one node.
type deployment struct {
	*node
	fn *function

	newest *snapshot // that the node knows of
	rules  *rules.Function
	record *rules.Record // as the node last heard
	giving bool

	redirections int // the function's, as the node last heard

	rests                   []chain.Rest // by callee
	router                  *route.Router
	entered, fromOtherSites uint64
	called                  plan.CallCounts
	lastRequest             time.Duration

	refusals fair.Limiter

	core      *instances.Pool
	instances []*instance
	computed  time.Duration // by those, since the last measurement
	sweepAt   time.Duration // no queued request's time is up before this
	spare     *spare
}

// A poolHost implements instances.Host.
type poolHost struct{ *deployment }

func (h poolHost) Now() time.Duration            { return h.now }
func (h poolHost) Closed() bool                  { return false }
func (h poolHost) Room() allot.Room              { return h.room }
func (h poolHost) Fork(source *instances.Source) { h.fork(source) }
func (h poolHost) Recall() bool                  { return false } // only streams keep a retired instance
func (h poolHost) TendSpare()                    { h.tendSpare() }

func (h poolHost) ChangeRoom(share *allot.Share, next allot.Share) bool {
	granted := h.room.Grants(*share, next)
	if granted {
		h.room, *share = h.room.After(*share, next), next
	}
	return granted
}

func (h poolHost) Load(source *instances.Source) {
	if err := h.loadLazily(h.snapshotOf[source.Snapshot]); err != nil {
		h.core.Fail(err.Error())
	}
}

func (h poolHost) SetAlarm(after time.Duration) {
	h.after(after, func() {
		if h.core.Alarm() {
			h.changed()
		}
	})
}

// describe returns a source as the pool sees it. Its handle is the mode of the forks that its image came for.
func (d *deployment) describe(from *rules.Source) *instances.Source {
	if from == nil {
		return nil
	}
	return &instances.Source{
		Snapshot: from.Snapshot, Whole: from.Copies.Whole, OnDisk: from.OnDisk, Stall: from.Stall, Handle: from.Mode,
		Lanes: d.fn.Lanes(), Deadline: d.Scenario.Deadline,
		CostlyForks: d.fn.costs.Servers || from.Fit.Cold, Cold: from.Fit.Cold, StartTime: from.Fit.StartTime,
	}
}
