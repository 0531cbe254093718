package route

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
)

const ms = time.Millisecond

// longestQueue is the longest wait that a request is let in for, at a node with no peers.
func longestQueue(table Table, a Attempts, service, fullFor time.Duration, overflowed bool) time.Duration {
	const now = time.Minute
	r := New("self", 0, rand.New(rand.NewPCG(1, 2)), func(string) bool { return true })
	r.SetTable(now, &table, func(string) {})
	here := Prospect{Wait: time.Second, Service: service, Deadline: testBudget, FullFor: fullFor, AtLimit: true, Admitted: true}
	if overflowed {
		r.Place(now, &a, here, testBudget)
	}
	for here.Wait = 0; r.Place(now, &a, here, testBudget).Verdict == Queue; {
		here.Wait += ms
	}
	return here.Wait - ms
}

func TestQueuesAreCutShortOnlyByLoadThatLasts(t *testing.T) {
	buyer, call := Attempts{}, Attempts{Rank: chain.Terms{Depth: 1}.RankAt(0)}
	hurried := call
	hurried.Sooner = 170 * ms
	for what, c := range map[string]struct {
		table            Table
		request          Attempts
		service, fullFor time.Duration
		overflowed       bool
		want             time.Duration
	}{
		"a burst":                       {Table{}, buyer, 20 * ms, 100 * ms, true, 146 * ms},
		"a full node":                   {Table{}, buyer, 20 * ms, time.Second, false, 146 * ms},
		"an overflowing node":           {Table{}, buyer, 20 * ms, time.Second, true, 50 * ms},
		"a call there":                  {Table{}, call, 20 * ms, time.Second, true, 83 * ms},
		"while images arrive":           {Table{Expecting: true}, buyer, 20 * ms, time.Second, true, 146 * ms},
		"while a slow start is awaited": {Table{NextInstance: time.Second}, hurried, 20 * ms, time.Second, true, 146 * ms},
		"a hurried call in a burst":     {Table{}, hurried, 20 * ms, 100 * ms, false, 146 * ms},
		"a hurried call at a full node": {Table{}, hurried, 20 * ms, time.Second, false, 45 * ms},
		"a request that barely fits":    {Table{}, buyer, 160 * ms, time.Second, false, 18 * ms},
		"an export":                     {Table{}, buyer, 5 * time.Second, time.Second, true, 62 * ms},
	} {
		if got := longestQueue(c.table, c.request, c.service, c.fullFor, c.overflowed); got != c.want {
			t.Errorf("%s: it may wait %v, want %v", what, got, c.want)
		}
	}
}

func TestAnOverflowingNodeSendsOnlyWhereLanesMayFallIdle(t *testing.T) {
	for _, c := range []struct {
		atLimit     bool
		quoted, lag time.Duration
		want        Verdict
	}{{true, 5 * ms, 0, Forward}, {true, 40 * ms, 0, Refuse}, {true, 0, 40 * ms, Forward}, {false, 40 * ms, 0, Forward}} {
		const now = time.Minute
		r := onePeer()
		r.sent(peer)
		r.replied(now, peer, c.quoted)
		r.travelled(now, peer, c.lag, c.lag, testBudget)
		r.refusedAt[peer.rank] = now
		here := Prospect{Wait: time.Second, Service: testService, Deadline: testBudget, FullFor: time.Second, AtLimit: c.atLimit}
		if got := r.choose(now, Question{Budget: testBudget, Prospect: here}).Verdict; got != c.want {
			t.Errorf("%+v: the verdict is %v", c, got)
		}
		urgent := queue{"peer", chain.Terms{Priority: 10, Depth: 1}.RankAt(0)}
		r.sent(urgent)
		r.replied(now, urgent, c.quoted)
		if got := r.choose(now, Question{Rank: urgent.rank, Budget: testBudget, Prospect: here}).Verdict; got != Forward {
			t.Errorf("%+v: for a higher priority, of which none was refused, the verdict is %v", c, got)
		}
	}
}

func TestRefusalsOfALowPriorityCloseNoWindowToAHighOne(t *testing.T) {
	r := onePeer()
	refuse(r, 0, 200*ms)
	q := Question{Budget: testBudget, Prospect: Prospect{Wait: time.Second, Service: testService}}
	low := r.choose(0, q).Verdict
	q.Rank = chain.Terms{Priority: 10, Depth: 1}.RankAt(0)
	if high := r.choose(0, q).Verdict; low != Refuse || high != Forward {
		t.Errorf("the verdicts are %v and %v", low, high)
	}
}

func TestALinkThatLagsGetsLessUntilItRecovers(t *testing.T) {
	r, now := onePeer(), time.Minute
	// roundTrip offers a hundred requests at once, and has those that were sent answered.
	roundTrip := func(lag time.Duration) int {
		var sent []Attempts
		for range 100 {
			a := Attempts{}
			if r.Place(now, &a, Prospect{Wait: time.Second, Service: 100 * time.Microsecond, Admitted: true}, testBudget).Verdict == Forward {
				sent = append(sent, a)
			}
		}
		now += 10*ms + lag
		for _, a := range sent {
			r.Returned(now, &a, Reply{Node: "peer", Lag: lag}, testBudget, testBudget)
		}
		return len(sent)
	}
	after := func(trips int, lag time.Duration) int {
		for range trips {
			roundTrip(lag)
		}
		return roundTrip(lag)
	}
	if slight, hiccup, slow, mended := after(5, 40*ms), after(1, 100*ms), after(10, 100*ms), after(10, 0); slight != 100 || hiccup < 50 || slow != leastOnLink || mended != 100 {
		t.Errorf("sent with a slight lag: %d; after a hiccup: %d; on a slow link: %d; once it is mended: %d", slight, hiccup, slow, mended)
	}
}
