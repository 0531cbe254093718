package instances

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/quota"
)

// A timedHost has a clock, and its starts end only when a test says so or the pool gives them up.
type timedHost struct {
	quietHost
	now time.Duration
}

type hangingProcess struct {
	fakeProcess
	abandoned bool
}

func (p *hangingProcess) Abandon() { p.abandoned = true }

func (h *timedHost) Now() time.Duration { return h.now }

func (h *timedHost) Fork(s *Source) {
	h.pool.Add(&Instance{Process: &hangingProcess{}, Snapshot: s.Snapshot, Lanes: s.Lanes})
}

func (h *timedHost) pass(length time.Duration) {
	for until := h.now + length; h.now < until; {
		h.now += 100 * time.Millisecond
		h.pool.Reconcile()
		for _, in := range h.pool.All() {
			if in.Process.(*hangingProcess).abandoned {
				h.pool.Remove(in, "context canceled")
				break
			}
		}
	}
}

func (h *timedHost) deploy(snapshot string) {
	h.pool.SetSource(snapshot, &Source{Snapshot: snapshot, Whole: true, Lanes: 1, Deadline: time.Second, Cold: true, StartTime: time.Second})
}

func startingPool(target, rights int) (*timedHost, *Pool) {
	host := &timedHost{now: time.Second}
	p := New(host, true, time.Second)
	host.pool, p.Sizer.Target = p, target
	p.Purse.Sync([]quota.Parcel{{ID: "only", Count: rights}})
	host.deploy("new")
	p.Reconcile()
	return host, p
}

func TestHungStartEndsWithTheNeedThatCausedIt(t *testing.T) {
	for name, change := range map[string]func(*timedHost){
		"a rollback":   func(h *timedHost) { h.deploy("old") },
		"a withdrawal": func(h *timedHost) { h.pool.Withdraw("new", "it was replaced") },
		"a delete":     func(h *timedHost) { h.pool.Dismiss("it was deleted") },
		"a stop":       func(h *timedHost) { h.pool.Stop() },
	} {
		host, p := startingPool(1, 1)
		change(host)
		if host.pass(time.Second); p.Uses("new").Live != 1 {
			t.Errorf("%s gave the start no time to end by itself", name)
		}
		host.pass(windDown)
		if why, _ := p.Failure(); p.Uses("new").Live != 0 || why != "" {
			t.Errorf("after %s, %d starts go on, and the failure is %q", name, p.Uses("new").Live, why)
		}
	}
}

func TestOverdueStartsGetOneTrialAndEndWhenItOvertakesThem(t *testing.T) {
	host, p := startingPool(3, 8)
	host.pass(leastPatience + time.Second)
	if why, _ := p.Failure(); len(p.All()) != 4 || why == "" || p.Describe().Overdue != 4 {
		t.Fatalf("beside three overdue starts the pool is %+v, and its failure is %q", p.Describe(), why)
	}
	first := p.All()[0]
	if host.pass(time.Minute); len(p.All()) != 4 || p.All()[0] != first {
		t.Fatalf("with a trial that hangs too, there are %d starts, or the first was not left to go on", len(p.All()))
	}
	p.Admit(p.All()[3], time.Second, time.Millisecond, true)
	if host.pass(time.Second); len(p.All()) != 3 || p.Describe().Stalled {
		t.Errorf("after a trial has succeeded, the pool is %+v", p.Describe())
	}
}

func TestStartThatIsOnlySlowGetsItsTimeAtAFullQuota(t *testing.T) {
	host, p := startingPool(2, 2)
	first := slices.Clone(p.All())
	host.pass(time.Minute)
	p.Sizer.Target = 0 // as the planner orders of a stalled node
	if host.pass(time.Minute); !slices.Equal(p.All(), first) {
		t.Error("a start was given up, though no instance is ready")
	}
}
