package web

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/weight"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// The node is stopped for nine tenths of its time, in spells that are too short for any health check to fail.
func TestHAProxySendsAStarvedNodeFewBuyersUntilItRecovers(t *testing.T) {
	s := openShop(t, 1)
	check, _ := clustertest.Get(t, s.entry.GatewayURL()+"/readyz")
	client := s.proxy.client(t, false)
	awaitShare := func(least, most int) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			const buyers = 100
			there := 0
			for range buyers {
				client.CloseIdleConnections()
				response, err := client.Get(s.proxy.url(inHTTP1) + "/get")
				must(t, err)
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					t.Fatal(response.Status)
				}
				if answeredBy(response) == answeredBy(check) {
					there++
				}
			}
			if there < least || there > most {
				return fmt.Errorf("%d of %d buyers entered at that one of two nodes, want from %d to %d", there, buyers, least, most)
			}
			return nil
		})
	}
	awaitShare(45, 55)

	var starving sync.WaitGroup
	defer starving.Wait()
	ctx, mend := context.WithCancel(t.Context())
	defer mend()
	starving.Go(func() {
		for ctx.Err() == nil {
			s.entry.Pause()
			time.Sleep(45 * time.Millisecond)
			s.entry.Resume()
			time.Sleep(5 * time.Millisecond)
		}
	})
	awaitShare(1, 15)
	ready, _ := clustertest.Get(t, s.entry.GatewayURL()+"/readyz")
	if told, err := strconv.Atoi(ready.Header.Get(gateway.WeightHeader)); err != nil || told >= weight.Full || ready.StatusCode != http.StatusOK {
		t.Errorf("the starved node's /readyz has %s, and %v", ready.Status, ready.Header)
	}

	mend()
	awaitShare(45, 55)
}

// answeredBy is the part of a request's id that is its gateway's.
func answeredBy(response *http.Response) string {
	prefix, _, _ := strings.Cut(response.Header.Get("Forktree-Request-Id"), "-")
	return prefix
}
