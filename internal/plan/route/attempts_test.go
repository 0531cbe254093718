package route

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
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

// place routes a new request from a node with no instance, whose only peer refuses with the given wait until it is willing.
// A parked request is routed again with each table.
func place(r *Router, now, deadline, quoted, willingAt time.Duration) (served bool, at time.Duration) {
	const hop, betweenTables = time.Millisecond, 25 * time.Millisecond
	here := Prospect{Wait: pool.Never, Service: testService, Deadline: deadline, Admitted: true, Standing: true}
	for a, due := (Attempts{Origin: Client}), now+deadline; a.Begin() && now < due; {
		switch r.Place(now, &a, here, due-now).Verdict {
		case Refuse:
			return false, now
		case Park:
			now += betweenTables
			a.SentBack(false)
		case Forward:
			now += hop
			r.Returned(now, &a, Reply{Node: "peer", Wait: quoted, Overloaded: now < willingAt}, due-now, deadline)
			if now >= willingAt {
				return true, now
			}
		}
	}
	return false, now
}

func TestRequestThatIsHandedBackWithAShortWaitIsNotRefused(t *testing.T) {
	const deadline, willingAt = 30 * time.Second, time.Second
	for _, quoted := range []time.Duration{0, 100 * time.Millisecond, 3 * time.Second} {
		if served, at := place(onePeer(), 0, deadline, quoted, willingAt); !served {
			t.Errorf("with a wait of %v at the peer, a request with %v is refused after %v", quoted, deadline, at)
		}
		r := onePeer()
		r.sent(peer)
		r.Returned(0, &Attempts{Origin: Client}, Reply{Node: "peer", Wait: quoted, Overloaded: true}, deadline, deadline)
		if sent := burst(r, 0); sent != 0 {
			t.Errorf("a peer that has just refused with a wait of %v is offered %d more", quoted, sent)
		}
		if served, at := place(r, 0, deadline, quoted, 0); !served {
			t.Errorf("after another was handed back with a wait of %v, a request is refused after %v", quoted, at)
		}
	}
	if served, at := place(onePeer(), 0, deadline, deadline/5, willingAt); served || at > pause {
		t.Errorf("by a full peer a request is refused only after %v", at)
	}
}
