package instances

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/quota"
)

type quietHost struct{ fakeHost }

func (*quietHost) SetAlarm(time.Duration) {}

type pipeliningProcess struct{ fakeProcess }

func (*pipeliningProcess) TakesNext() bool { return true }

type namedRequest struct {
	name string
	log  *[]string
}

func (r namedRequest) Grant(in *Instance) {
	if in == nil {
		r.name += " refused"
	}
	*r.log = append(*r.log, r.name)
}

func poolOfOne(rights int) (*Pool, *Instance) {
	p, in := New(&quietHost{}, true, time.Second), &Instance{Process: &pipeliningProcess{}, Lanes: 1}
	p.Purse.Sync([]quota.Parcel{{ID: "only", Count: rights}})
	p.Sizer.Target, p.Ceiling = 1, new(1)
	p.SetSource("", &Source{Whole: true, Lanes: 1, Deadline: time.Second})
	p.takeRoom()
	p.Add(in)
	p.Admit(in, time.Millisecond, time.Millisecond, true)
	return p, in
}

func TestADirectRequestTakesTheNextLaneAndIsNoDemand(t *testing.T) {
	p, in := poolOfOne(1)
	var log []string
	p.Claim(in, namedRequest{"first", &log})
	if local := p.Describe(); p.TakeIdle() != nil || local.Open != 0 || local.Claimed != 0 {
		t.Fatalf("beside a direct request: %+v", local)
	}
	p.Enqueue(&Waiter{Request: namedRequest{"buyer", &log}})
	p.Claim(in, namedRequest{"gives up", &log})
	p.Claim(in, namedRequest{"second", &log})
	p.Unclaim(in, namedRequest{"gives up", &log})
	p.Release(in)
	p.Claim(in, namedRequest{"third", &log})
	p.Retire(in, Dismissed, "for the test")
	p.Claim(in, namedRequest{"fourth", &log})
	if want := []string{"first", "second", "buyer", "third refused", "fourth refused"}; !slices.Equal(log, want) {
		t.Errorf("got %q, want %q", log, want)
	}
}

func TestAnInstanceAsideNeedsARightAndServesNobody(t *testing.T) {
	p, in := poolOfOne(2)
	p.Ceiling = nil
	aside := &Instance{Process: &fakeProcess{}, Snapshot: "old", Lanes: 1}
	if !p.AddAside(aside) || p.AddAside(&Instance{}) {
		t.Fatal("two rights do not allow just one more instance")
	}
	if p.TakeIdle() != in || p.TakeIdle() != nil || p.Mixed() || slices.Contains(p.Serves(), "old") {
		t.Error("it is in service")
	}
	p.Remove(aside, "it failed to start")
	if why, _ := p.Failure(); why != "" || !p.AddAside(&Instance{}) {
		t.Errorf("its failure holds others back: %q", why)
	}
}
