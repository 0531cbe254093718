package rehearse

import (
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
)

func TestBuyersWhoQueueWaitTheirTurnOrAreLost(t *testing.T) {
	s := newShop(t, local.Config{})
	s.deploy("open", patient, "waiting_room: true")
	s.deploy("shut", patient, "waiting_room: {opens: 2099-01-01T00:00:00Z}")
	s.awaitReady(s.Nodes, "open")
	for _, sender := range []string{"", " --on-nodes"} {
		r := s.rehearse("open --to 20 --from 20 --for 1s --queue --think 10ms"+sender, "/", "/?{{id}}").end(0)
		if p := r.Purchases; p == nil || r.Offered == 0 || p.Bought != r.Offered || r.Good != r.Offered {
			t.Errorf("%d were offered, and made %+v", r.Offered, p)
		}
		r = s.rehearse("shut --to 20 --from 20 --for 1s --queue --max-wait 2s"+sender, "/").end(1)
		if p := r.Purchases; p == nil || r.Offered == 0 || p.Waited != r.Offered || p.Admitted != 0 || r.Refused != r.Offered {
			t.Errorf("before the opening %d were offered, and made %+v", r.Offered, p)
		}
	}
}
