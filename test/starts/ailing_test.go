package starts

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func newAilingShop(t *testing.T) *shop {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.dir, s.preamble = t.TempDir(), "runtime: process\ncommand: [node, server.js]\nport: 8080\nready: /ready\nconcurrency: 8\n"
	s.must(os.CopyFS(s.dir, os.DirFS("testdata/ailing")))
	return s
}

func (s *shop) readyIDs() (ids []string) {
	tree, err := s.cluster.Client().Tree(s.Context(), "shop")
	s.must(err)
	for _, instance := range tree.Instances {
		if instance.Ready {
			ids = append(ids, instance.Id)
		}
	}
	return ids
}

// visit asks each node for a page so many times, all at once, and counts the statuses.
func (s *shop) visit(page string, each int) map[int]int {
	var mu sync.Mutex
	var visitors sync.WaitGroup
	statuses := map[int]int{}
	for i := range each * len(s.cluster.Nodes) {
		visitors.Go(func() {
			response, err := http.Get(s.cluster.Nodes[i%len(s.cluster.Nodes)].GatewayURL() + "/function/shop/" + page)
			if err != nil {
				s.Error(err)
				return
			}
			response.Body.Close()
			mu.Lock()
			defer mu.Unlock()
			statuses[response.StatusCode]++
		})
	}
	visitors.Wait()
	return statuses
}

func TestAHangingHostEndsNoInstanceBeforeItsSuccessorIsReady(t *testing.T) {
	s := newAilingShop(t)
	var hanging sync.RWMutex
	s.prices = httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		hanging.RLock()
		defer hanging.RUnlock()
	}))
	t.Cleanup(s.prices.Close)
	s.write("min: 3\ntimeout: 2s\nsample: {path: /price}")
	s.run("deploy", s.dir)
	s.run("scale", "shop", "3")
	before := s.readyIDs()

	hanging.Lock()
	back := sync.OnceFunc(hanging.Unlock)
	defer back()
	for range 3 {
		if got := s.visit("price", 2); got[http.StatusGatewayTimeout] != 6 {
			t.Fatalf("the page that waits for the host got %v", got)
		}
		if got := s.visit("seats", 2); got[http.StatusOK] != 6 {
			t.Fatalf("the page that calls no host got %v", got)
		}
	}
	if now := s.readyIDs(); slices.ContainsFunc(before, func(id string) bool { return !slices.Contains(now, id) }) {
		t.Errorf("the instances were %v, and are %v", before, now)
	}
	back()
	s.awaitEvent("instance-gone")
	s.awaitEvent("a request that ran past its timeout may still be running in it")
}

func TestAnInstanceThatFailsIsReplaced(t *testing.T) {
	s := newAilingShop(t)
	s.write("min: 3\nquota: 3")
	s.run("deploy", s.dir)
	s.run("scale", "shop", "3")
	broken := s.readyIDs()[0]
	_ = s.command("invoke", "shop", "--instance", broken, "--path", "/break").Run() // its answer is the first 500
	clustertest.Eventually(s, func() error {
		got := s.visit("seats", 4)
		if now := s.readyIDs(); len(now) != 3 || slices.Contains(now, broken) || got[http.StatusOK] != 12 {
			return fmt.Errorf("%s is broken, %v are ready, and buyers get %v", broken, now, got)
		}
		return nil
	})
	s.awaitEvent("its requests kept failing, and so did its ready path")
}

func TestInstancesThatGetNoConnectionGetNoRequests(t *testing.T) {
	s := newAilingShop(t)
	s.write(fmt.Sprintf("min: 3\nquota: 3\nconnection_limits: {%q: 1}", s.prices.Listener.Addr()))
	s.says(s.run("deploy", s.dir), "could run 24 requests at once, and connection_limits allows 1 ")
	s.run("scale", "shop", "3")
	failed := 0
	for turn := range 60 {
		response, _ := clustertest.Get(s, s.cluster.Nodes[turn%3].GatewayURL()+"/function/shop/price")
		if response.StatusCode != http.StatusOK {
			failed++
		}
	}
	if failed > 6 { // each of the two shows its lack by failing once, where it used to fail twenty times
		t.Errorf("%d of 60 requests failed", failed)
	}
	s.awaitEvent("connection_limits leaves it none")
}
