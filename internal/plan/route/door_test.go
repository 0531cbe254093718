package route

import (
	"testing"
	"time"
)

func TestOnlyARunOfRefusalsUnderLastingLoadShutsTheDoorAndOnlyForAMoment(t *testing.T) {
	r := onePeer()
	r.SetTable(0, &Table{}, func(string) {})
	place := func(now time.Duration, origin Origin, full, wait time.Duration) Verdict {
		here, a := fullFor(full, wait).Prospect, Attempts{Origin: origin}
		here.Admitted = a.Begin()
		return r.Place(now, &a, here, testBudget).Verdict
	}
	const short, long = 10 * time.Millisecond, time.Second
	for _, c := range []struct {
		refusals int
		fullFor  time.Duration
		then     Verdict
	}{{2 * floodRun, 0, Queue}, {floodRun - 1, long, Queue}, {floodRun - 1, long, Queue}, {floodRun, long, Refuse}} {
		for range c.refusals {
			if got := place(long, Client, c.fullFor, long); got != Refuse {
				t.Fatalf("at a full queue the verdict is %v", got)
			}
		}
		if got := place(long, Client, c.fullFor, short); got != c.then {
			t.Errorf("after %+v the verdict is %v", c, got)
		}
	}
	if place(long, SameSite, long, short) != Queue {
		t.Error("a request that had taken a hop was refused at the door")
	}
	if r.ShutUntil() > long+longestShut || place(r.ShutUntil(), Client, long, short) != Queue {
		t.Errorf("the door is shut until %v", r.ShutUntil())
	}
	now := 2 * long
	for range 2 * floodRun {
		now += 2 * floodGap
		place(now, Client, long, long)
	}
	if place(now, Client, long, short) != Queue {
		t.Error("refusals that were far apart shut the door")
	}
}
