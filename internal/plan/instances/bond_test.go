package instances

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
)

const testIdle = 5 * time.Second

// boundPool has instances named 0, 1 and so on, each of which has had one buyer.
func boundPool(size int) (*timedHost, *Pool) {
	host, p := startingPool(size, size)
	p.SetSource("new", &Source{Snapshot: "new", Whole: true, Lanes: 1, Deadline: time.Second, Idle: testIdle})
	for i, in := range slices.Clone(p.All()) {
		in.Name = fmt.Sprint(i)
		p.Admit(in, time.Millisecond, time.Millisecond, true)
	}
	for range size {
		visit(p, "")
	}
	return host, p
}

// visit returns the name of the instance that had a lane for the buyer of the named one.
func visit(p *Pool, instance string) string {
	in := p.TakeIdleFor(&route.Bond{Instance: instance, Affine: true})
	if in == nil {
		return "none"
	}
	p.Release(in)
	return in.Name
}

func TestSurplusInstanceStaysForItsBuyersWithinBounds(t *testing.T) {
	host, p := boundPool(3)
	p.Sizer.Target = 1
	for host.pass(time.Second); host.now < graceIdles*testIdle; host.pass(time.Second) {
		if got := []string{visit(p, "0"), visit(p, "0"), visit(p, "1"), visit(p, "")}; !slices.Equal(got, []string{"0", "0", "1", "0"}) {
			t.Fatalf("at %v three buyers and a new one went to %v", host.now, got)
		}
		if third := p.All()[2].Ready; third != (host.now < time.Second+testIdle) {
			t.Fatalf("at %v, the instance whose buyer has left is ready: %v", host.now, third)
		}
	}
	if host.pass(2 * time.Second); p.Ready() != 1 || visit(p, "0") != "0" {
		t.Errorf("%d instances outlast the bound", p.Ready())
	}
}

func TestBuyersKeepNoInstanceWhoseRightIsWanted(t *testing.T) {
	_, p := boundPool(3)
	visit(p, "1")
	p.Purse.Sync([]quota.Parcel{{ID: "only", Count: 1}})
	if p.Reconcile(); p.Ready() != 1 || visit(p, "1") != "1" {
		t.Errorf("%d are ready on one right", p.Ready())
	}
}

func TestBoundRequestsWaitForTheirOwnInstanceAndHoldUpNobody(t *testing.T) {
	_, p := boundPool(2)
	first, second := p.TakeIdleFor(&route.Bond{Instance: "0"}), p.TakeIdleFor(&route.Bond{Instance: "1"})
	var log []string
	for _, name := range []string{"new", "0", "newer", "1", "0"} {
		bond := &route.Bond{Affine: true}
		if len(name) == 1 {
			bond.Instance = name
		}
		p.Enqueue(&Waiter{Request: namedRequest{name, &log}, Bond: bond})
	}
	p.Release(second)
	p.Release(second)
	p.Release(first)
	p.Retire(first, Dismissed, "for the test")
	p.Release(second)
	if want := []string{"1", "new", "0", "0 refused", "newer"}; !slices.Equal(log, want) || p.bonds+p.tied+first.awaiting != 0 {
		t.Errorf("got %q, want %q; %d bonds are left", log, want, p.bonds)
	}
	if o := p.ProspectWithin(&route.Bond{Revision: 9, Snapshots: [2]string{"other"}}, 0, chain.Rank{}, false); !o.Lacks || o.Wait != pool.Never {
		t.Errorf("for a revision that is not here: %+v", o)
	}
}

func TestOverdueRequestPassesThoseThatAreBound(t *testing.T) {
	_, p := boundPool(1)
	only, bond := p.TakeIdleFor(&route.Bond{Instance: "0"}), &route.Bond{Instance: "0", Affine: true}
	var log []string
	p.Enqueue(&Waiter{Request: namedRequest{"new", &log}, Bond: &route.Bond{Affine: true}})
	p.Enqueue(&Waiter{Request: namedRequest{"bound", &log}, Bond: bond})
	p.Enqueue(&Waiter{Request: namedRequest{"overdue", &log}, Bond: bond.AsOverdue()})
	for range 3 {
		p.Release(only)
	}
	if want := []string{"overdue", "bound", "new"}; !slices.Equal(log, want) || p.heldLong != 0 {
		t.Errorf("got %q, want %q; %d still count as overdue", log, want, p.heldLong)
	}
}
