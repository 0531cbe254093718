package instances

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/quota"
)

// A fakeHost has room for any number of instances, and panics at any call that a test does not expect.
type fakeHost struct {
	Host
	pool *Pool
}

func (*fakeHost) Now() time.Duration { return time.Second }
func (*fakeHost) Closed() bool       { return false }
func (*fakeHost) Room() allot.Room   { return allot.Room{Free: 8} }
func (*fakeHost) Recall() bool       { return false }
func (*fakeHost) TendSpare()         {}

func (*fakeHost) ChangeRoom(share *allot.Share, next allot.Share) bool {
	*share = next
	return true
}

func (h *fakeHost) Fork(s *Source) {
	h.pool.Add(&Instance{Process: &fakeProcess{}, Snapshot: s.Snapshot, Lanes: s.Lanes})
}

type fakeProcess struct {
	Process
	retired, cut bool
}

func (p *fakeProcess) Retiring()              { p.retired = true }
func (p *fakeProcess) StopIfDone()            {}
func (p *fakeProcess) GivesStreamsTime() bool { return p.retired && !p.cut }
func (p *fakeProcess) CutStreamsShort()       { p.cut = true }

func TestStreamsLoseTheirGraceOnlyToAFailureOrAnOutage(t *testing.T) {
	for _, c := range []struct {
		cause            Cause
		runsInFleet, cut bool
	}{
		{Dismissed, true, false},
		{Surplus, true, false},
		{Dismissed, false, true},
		{Faulty, true, true},
	} {
		host := &fakeHost{}
		p := New(host, true, time.Second)
		host.pool, p.Fleet.NoneReady, p.Sizer.Target = p, !c.runsInFleet, 1
		p.Purse.Sync([]quota.Parcel{{ID: "only", Count: 1}})
		p.SetSource("s", &Source{Snapshot: "s", Whole: true, Lanes: 1, Deadline: time.Second})
		p.Reconcile()
		in := p.All()[0]
		p.Admit(in, time.Millisecond, time.Millisecond, true)
		in.Streams.Opened()
		p.Retire(in, c.cause, "any words")
		p.Reconcile()
		if cut := in.Process.(*fakeProcess).cut; cut != c.cut {
			t.Errorf("retired for cause %d, with others in the fleet %v: cut short is %v", c.cause, c.runsInFleet, cut)
		}
	}
}

func TestStreamsAtADrainDoNotKeepAFunctionsOnlyRight(t *testing.T) {
	for rights, wantCut := range map[int]bool{1: true, 2: false} {
		p, in := poolOfOne(1)
		in.Streams.Opened()
		p.Fleet = plan.Outlook{NoneReady: true, FleetHeld: rights, FleetWanted: 1}
		p.Dismiss("the node is draining")
		if cut := in.Process.(*pipeliningProcess).cut; cut != wantCut {
			t.Errorf("with %d rights in the fleet, cut short is %v", rights, cut)
		}
	}
}

func TestStreamsOnTwoDrainingNodesDoNotKeepAllRights(t *testing.T) {
	p, in := poolOfOne(1)
	in.Streams.Opened()
	p.Fleet = plan.Outlook{NoneReady: true, FleetHeld: 2, Departing: 2, FleetWanted: 2}
	if p.Dismiss("the node is draining"); !in.Process.(*pipeliningProcess).cut {
		t.Error("the stream keeps its right")
	}
}
