package bots

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// The bots' requests last for twice the deadline, and there are enough of them to hold
// every instance. Without fair admission most buyers are refused, on any machine.
func TestBuyersAreServedWhileBotsHoldASlowPath(t *testing.T) {
	for name, c := range map[string]struct{ front, flag, botHeader string }{
		"by their addresses":        {front: direct},
		"behind HAProxy":            {front: gateway.XForwardedFor},
		"behind the PROXY protocol": {front: gateway.ProxyProtocol},
		"by a header":               {direct, "--client-header=Account", "Account: tout\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const quota, deadline, buyers = 8, 2 * time.Second, 100
			doors := openSale(t, c.front, func(fn *manifest.Function) { fn.Quota, fn.Min, fn.Deadline = quota, quota, deadline }, strings.Fields(c.flag)...)
			bots, buyerAt := &attack{connections: 30, addresses: 3, cost: 2 * deadline, header: c.botHeader}, buyerAt
			if c.botHeader != "" {
				buyerAt = func(i int) net.IP { return botAt(i % bots.addresses) }
			}
			defer bots.launch(t, doors)()

			number := 0
			next := func() error {
				number++
				return buy(doors[number%len(doors)], buyerAt(number), number, fmt.Sprintf("Account: %d\r\n", number))
			}
			// The onset is over when the bots are refused, and as many have been answered as two rounds hold.
			clustertest.Eventually(t, func() error {
				next()
				if answered := bots.answered[0].Load() + bots.answered[1].Load() + bots.answered[2].Load(); bots.overShare.Load() == 0 || answered < 2*quota {
					return fmt.Errorf("%d of the bots' requests were answered, and %d were over their share", answered, bots.overShare.Load())
				}
				return nil
			})
			for range buyers {
				if err := next(); err != nil {
					t.Fatal(err)
				}
				time.Sleep(bots.cost / buyers) // so that they span a whole round
			}
		})
	}
}

func TestAManifestsRateLimitHoldsForEachClient(t *testing.T) {
	t.Parallel()
	door := openSale(t, direct, func(fn *manifest.Function) { fn.RateLimit, fn.Deadline = 1, 10*time.Second })[0]
	clustertest.Eventually(t, func() error {
		if err := errors.Join(buy(door, botAt(0), 1, ""), buy(door, botAt(0), 2, "")); !strings.Contains(fmt.Sprint(err), `"code":"rate_limited"`) {
			return fmt.Errorf("two requests at once got %v", err)
		}
		return nil
	})
	if err := buy(door, buyerAt(1), 3, ""); err != nil {
		t.Error(err)
	}
}
