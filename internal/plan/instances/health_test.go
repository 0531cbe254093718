package instances

import (
	"slices"
	"testing"
	"time"
)

// servingPool has so many ready instances, which are all of the fleet's. Further starts never end.
func servingPool(ready, rights int) (*timedHost, *Pool, []*Instance) {
	host, p := startingPool(ready, rights)
	all := slices.Clone(p.All())
	for _, in := range all {
		p.Admit(in, time.Second, time.Millisecond, true)
	}
	return host, p, all
}

// takers returns the instances that would be given a request.
func takers(p *Pool) (all []*Instance) {
	for in := p.TakeIdle(); in != nil; in = p.TakeIdle() {
		all = append(all, in)
	}
	for _, in := range all {
		p.Release(in)
	}
	return all
}

func TestAnInstanceThatFailsAloneGetsNoRequestsUntilItMends(t *testing.T) {
	host, p, all := servingPool(4, 4)
	p.Examined(all[0], true)
	if host.pass(time.Second); len(takers(p)) != 3 || slices.Contains(takers(p), all[0]) {
		t.Errorf("%d instances get requests", len(takers(p)))
	}
	p.Examined(all[0], false)
	if host.pass(time.Minute); len(takers(p)) != 4 || !all[0].Ready {
		t.Errorf("once it has mended, %d get requests", len(takers(p)))
	}
	p.Examined(all[0], true)
	if host.pass(9 * time.Second); all[0].Retired != string(Unfit) || p.Ready() != 3 {
		t.Errorf("it is retired as %q, and %d are ready", all[0].Retired, p.Ready())
	}
}

func TestACauseThatAllInstancesShareEndsNone(t *testing.T) {
	for _, rights := range []int{4, 8} {
		for name, strike := range map[string]func(*Pool, *Instance){
			"ready fails": func(p *Pool, in *Instance) { p.Examined(in, true) },
			"timeouts":    func(p *Pool, in *Instance) { p.TimedOut(in, true) },
			"no permits":  func(p *Pool, in *Instance) { p.AwaitsPermit(in, time.Second/2) },
		} {
			host, p, all := servingPool(4, rights)
			for _, in := range all {
				strike(p, in)
			}
			if host.pass(50 * time.Second); len(takers(p)) != 4 {
				t.Errorf("%s, with %d rights: %d instances get requests", name, rights, len(takers(p)))
			}
		}
	}
}

func TestAWornInstanceEndsOnceItsSuccessorIsReady(t *testing.T) {
	host, p, all := servingPool(2, 3)
	p.TimedOut(all[0], true)
	if host.pass(5 * time.Second); len(p.All()) != 3 || !all[0].Ready {
		t.Fatalf("the pool has %d instances, and %d are ready", len(p.All()), p.Ready())
	}
	p.Admit(p.All()[2], time.Second, time.Millisecond, true)
	if all[0].Retired != string(Worn) || p.Ready() != 2 {
		t.Errorf("it is retired as %q, and %d are ready", all[0].Retired, p.Ready())
	}
}

func TestWithNoPlaceForASuccessorAWornInstanceEndsLateAndAHungOneSoon(t *testing.T) {
	host, p, all := servingPool(1, 1)
	p.TimedOut(all[0], true)
	if host.pass(wornPatience + 5*time.Second); all[0].Retired != string(Worn) {
		t.Errorf("the worn one is retired as %q", all[0].Retired)
	}

	host, p, all = servingPool(1, 1)
	for range timeoutsToHang - 1 {
		p.TimedOut(all[0], false)
	}
	if host.pass(2 * wornPatience); !all[0].Ready {
		t.Error("a few quiet streams have cost the instance")
	}
	p.TimedOut(all[0], false)
	if host.pass(5 * time.Second); all[0].Retired != string(Hung) {
		t.Errorf("one that answers no request is retired as %q", all[0].Retired)
	}
}

func TestOnlyInstancesThatNeedTheConnectionAreSparedForItsLack(t *testing.T) {
	host, p, all := servingPool(4, 8)
	host.pass(time.Second)
	p.Succeeded(all[3], time.Millisecond) // a page that needs none
	for _, in := range all[1:] {
		p.AwaitsPermit(in, time.Second/2)
	}
	if got := takers(p); len(got) != 2 || !slices.Contains(got, all[0]) || !slices.Contains(got, all[3]) {
		t.Errorf("%d instances get requests", len(got))
	}
	if host.pass(time.Minute); len(p.All()) != 4 || p.Describe().Claimed > 0 {
		t.Errorf("the pool has %d instances, and claims %v", len(p.All()), p.Describe().Claimed)
	}
	if p.AwaitsPermit(all[1], 0); len(takers(p)) != 3 {
		t.Error("one that has got a permit gets no requests")
	}
}
