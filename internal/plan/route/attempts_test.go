package route

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestRefusalsEarlyInAScaleOutLeaveARequestItsAttempts(t *testing.T) {
	const deadline, hop = 5 * time.Second, 100 * time.Millisecond
	bug := testenv.KnownBug(t, "K68")
	givenUpAfter := func(origin Origin, expecting bool) (now time.Duration) {
		r, a := onePeer(), Attempts{Origin: origin}
		r.SetTable(0, &Table{Peers: r.table.Peers, Expecting: expecting}, func(string) {})
		for a.Begin() && now < deadline {
			r.sent(peer)
			now += hop
			r.Returned(now, &a, Reply{Node: "peer", Wait: 8 * time.Second, Overloaded: true}, deadline-now, deadline)
		}
		return now
	}
	if after := givenUpAfter(Client, true); after < deadline/2 {
		bug.Errorf("with instances on their way, a buyer is refused after %v of %v", after, deadline)
	}
	if full, passedOn := givenUpAfter(Client, false), givenUpAfter(OtherSite, true); full != MaxForwards*hop || passedOn != full {
		t.Errorf("a full fleet refuses after %v, and another site's request is handed back after %v", full, passedOn)
	}
}
