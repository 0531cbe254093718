package ops

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const checkEvery = 200 * time.Millisecond

// A balancer sends steady orders in turn to the nodes that pass their readiness
// checks, over connections that it keeps. It never sends an order again.
type balancer struct {
	t        *testing.T
	client   *http.Client
	nodes    []*local.Node
	healthy  map[string]*atomic.Bool
	cancel   context.CancelFunc
	running  sync.WaitGroup
	answered atomic.Int64

	mu      sync.Mutex
	lost    []string
	slowest time.Duration
}

// startBalancer offers the checkout that many orders a second.
func startBalancer(t *testing.T, nodes []*local.Node, rate int) *balancer {
	b := &balancer{t: t, nodes: nodes, healthy: map[string]*atomic.Bool{}}
	b.client = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	var ctx context.Context
	ctx, b.cancel = context.WithCancel(t.Context())
	t.Cleanup(b.running.Wait)
	for _, node := range nodes {
		healthy := new(atomic.Bool)
		b.healthy[node.Name] = healthy
		b.every(ctx, checkEvery, func() { healthy.Store(b.ready(node)) })
	}
	for _, node := range nodes {
		b.awaitHealthy(node)
	}
	turn := 0
	b.every(ctx, time.Second/time.Duration(rate), func() {
		for range nodes {
			turn++
			if node := nodes[turn%len(nodes)]; b.healthy[node.Name].Load() {
				b.running.Go(func() { b.order(node) })
				return
			}
		}
		b.record("no node", 0, fmt.Errorf("none is ready"))
	})
	return b
}

func (b *balancer) every(ctx context.Context, period time.Duration, do func()) {
	b.running.Go(func() {
		for ticks := time.Tick(period); ctx.Err() == nil; <-ticks {
			do()
		}
	})
}

func (b *balancer) ready(node *local.Node) bool {
	response, err := b.client.Get(node.GatewayURL() + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return response.StatusCode == http.StatusOK
}

func (b *balancer) order(node *local.Node) {
	began := time.Now()
	// Without GetBody, net/http cannot repeat the request by itself.
	response, err := b.client.Post(node.GatewayURL()+"/function/checkout/", "application/json", io.MultiReader(strings.NewReader(`{"key": 42}`)))
	if err == nil {
		defer response.Body.Close()
		var body []byte
		if body, err = io.ReadAll(response.Body); response.StatusCode != http.StatusOK || !strings.Contains(string(body), `"order"`) {
			err = fmt.Errorf("%s: %s", response.Status, body)
		}
	}
	b.record(node.Name, time.Since(began), err)
}

func (b *balancer) record(node string, took time.Duration, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		b.lost = append(b.lost, fmt.Sprintf("%s at %s: %v", node, time.Now().Format(time.StampMilli), err))
		return
	}
	b.answered.Add(1)
	b.slowest = max(b.slowest, took)
}

func (b *balancer) awaitHealthy(node *local.Node) {
	clustertest.Eventually(b.t, func() error {
		if !b.healthy[node.Name].Load() {
			return fmt.Errorf("%s is not ready", node.Name)
		}
		return nil
	})
}

func (b *balancer) awaitAnswers(more int64) {
	from := b.answered.Load()
	clustertest.Eventually(b.t, func() error {
		if got := b.answered.Load() - from; got < more {
			return fmt.Errorf("%d answers have come, of %d", got, more)
		}
		return nil
	})
}

func (b *balancer) stopLossless() {
	b.t.Helper()
	b.cancel()
	b.running.Wait()
	b.t.Logf("%d orders were answered and %d lost; the slowest took %v", b.answered.Load(), len(b.lost), b.slowest)
	for _, loss := range b.lost[:min(len(b.lost), 10)] {
		b.t.Error(loss)
	}
}
