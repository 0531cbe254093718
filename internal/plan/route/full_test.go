package route

import (
	"testing"
	"time"
)

func fullFor(d, wait time.Duration) Question {
	return Question{Origin: Client, Budget: testBudget, Prospect: Prospect{Wait: wait, Service: testService, Deadline: testBudget, FullFor: d}}
}

func quoted(wait time.Duration) *Router {
	r := onePeer()
	r.sent(peer)
	r.replied(0, peer, wait)
	return r
}

func TestAFullNodeForwardsOnlyForAFarShorterWait(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		fullFor, there time.Duration
		want           Verdict
	}{{0, 40 * ms, Forward}, {100 * ms, 40 * ms, Queue}, {100 * ms, 10 * ms, Forward}} {
		if got := quoted(c.there).choose(0, fullFor(c.fullFor, 60*ms)).Verdict; got != c.want {
			t.Errorf("full for %v, with 60ms here and %v there: the verdict is %v, want %v", c.fullFor, c.there, got, c.want)
		}
	}
}

func TestAFullNodeTakesItsPeersQueuesToStandToo(t *testing.T) {
	const wait = 40 * time.Millisecond
	if quoted(wait).choose(2*wait, fullFor(0, wait)).Verdict != Forward {
		t.Error("a node that can grow did not take the peer's queue to have drained")
	}
	if quoted(wait).choose(2*wait, fullFor(time.Second, wait)).Verdict != Queue {
		t.Error("a full node took the peer's queue to have drained")
	}
	if quoted(maxQuote).choose(2*maxQuote, fullFor(time.Second, time.Second)).Verdict != Forward {
		t.Error("a request was refused for an old quote")
	}
	if quoted(wait).choose(standingDrain*wait, fullFor(time.Second, wait)).Verdict != Forward {
		t.Error("the peer was never tried again")
	}
}

func TestAnOnlyHolderRefusesAtOnceWhenItsQueueHasOverflowed(t *testing.T) {
	r := onePeer()
	r.SetTable(0, &Table{Peers: []Peer{{Node: "self", Weight: 1}}}, func(string) {})
	q := fullFor(time.Second, time.Second)
	if got := r.choose(0, q).Verdict; got != Park {
		t.Errorf("on an estimate alone the verdict is %v", got)
	}
	if q.Overflowed = true; r.choose(0, q).Verdict != Refuse {
		t.Error("a request was taken into a queue that has overflowed")
	}
}
