package room_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func metric(t *testing.T, cluster *local.Cluster, node int, name string) float64 {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Nodes[node].ControlURL()+"/metrics", nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.APIToken())
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	found := regexp.MustCompile(`(?m)^forktree_` + name + `\{function="shop".*\} (\S+)$`).FindStringSubmatch(string(text))
	if found == nil {
		return 0
	}
	value, err := strconv.ParseFloat(found[1], 64)
	must(t, err)
	return value
}

func awaitMetric(t *testing.T, cluster *local.Cluster, node int, name string, least float64) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		if value := metric(t, cluster, node, name); value < least {
			return fmt.Errorf("%s is %v", name, value)
		}
		return nil
	})
}

// A line is buyers who come one after another, and then ask until they have bought.
type line struct {
	gateways atomic.Pointer[[]string]
	buyers   sync.WaitGroup

	mu     sync.Mutex
	bought []int
}

func (l *line) join(t *testing.T, number int, b *buyer) {
	l.buyers.Go(func() {
		for try := number; t.Context().Err() == nil; try++ {
			gateways := *l.gateways.Load()
			a, _ := b.try(gateways[try%len(gateways)], "/pay") // a node may be down
			if a.StatusCode == http.StatusOK {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.bought = append(l.bought, number)
				return
			}
			a.sleep()
		}
	})
}

func (l *line) await(t *testing.T, bought int) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(l.bought) < bought {
			return fmt.Errorf("%d have bought", len(l.bought))
		}
		return nil
	})
}

// Three groups queue while the room is full. The first lives through a lost site, and the second through a new join token too.
func TestPlacesOutliveASiteAndTheJoinToken(t *testing.T) {
	const group = 100
	formerToken := filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(formerToken, []byte(identity.NewToken()), 0o600))
	cluster := start(t, local.Config{Sites: []int{1, 1, 1}, Args: []string{"--former-token-file=" + formerToken}})
	deploy(t, cluster, "shop", "min: 3\nconcurrency: 16\nwaiting_room: {max_per_minute: 6}")
	var l line
	t.Cleanup(l.buyers.Wait)
	l.gateways.Store(new(cluster.Gateways()))
	queue := func(first int, at *local.Node) {
		for number := first; number < first+group; number++ {
			b := newBuyer()
			b.get(t, at.GatewayURL(), "/")
			l.join(t, number, b)
		}
		awaitMetric(t, cluster, 1, "waiting_buyers", float64(first+group/2))
		time.Sleep(3 * time.Second) // the marks that are out are this old at most
	}

	queue(0, cluster.Nodes[0])
	must(t, cluster.Nodes[0].Kill())
	l.gateways.Store(new(cluster.Gateways()[1:]))
	queue(group, cluster.Nodes[2])

	for _, node := range cluster.Nodes[1:] {
		must(t, node.Kill())
	}
	must(t, os.WriteFile(formerToken, []byte(cluster.JoinToken()), 0o600))
	must(t, cluster.SetJoinToken(identity.NewToken()))
	clustertest.Restart(t, cluster.Nodes...)
	l.gateways.Store(new(cluster.Gateways()))
	awaitMetric(t, cluster, 0, "waiting_buyers", group+group/2) // of both groups, and not just the first mark that comes back
	queue(2*group, cluster.Nodes[0])
	if status := run(t, cluster, "status"); !regexp.MustCompile(`shop: 2\d\d wait`).MatchString(status) {
		t.Errorf("status says:\n%s", status)
	}

	deploy(t, cluster, "shop", "min: 3\nconcurrency: 16\nwaiting_room: {max_per_minute: 600}")
	l.await(t, 3*group)
	var sums [3]int
	for turn, number := range l.bought {
		sums[number/group] += turn
	}
	// In perfect order the groups' mean turns are 100 apart, and with lost places they are alike.
	if sums[1]-sums[0] < 70*group || sums[2]-sums[1] < 70*group {
		t.Errorf("the groups' mean turns are %d, %d and %d", sums[0]/group, sums[1]/group, sums[2]/group)
	}
}

func TestOpeningExemptPathsAndCaches(t *testing.T) {
	cluster := start(t, local.Config{Sites: []int{2}})
	deploy(t, cluster, "pricing", "waiting_room: {opens: 2199-01-01T00:00:00Z}")
	deploy(t, cluster, "shop", "calls: [pricing]\nwaiting_room: {opens: 2199-01-01T00:00:00Z, exempt: [/price]}")
	gateway, b := cluster.Gateways()[1], newBuyer()
	if a := b.get(t, gateway, "/"); !a.waits() || !strings.Contains(a.body, `"code":"waiting"`) || a.Header.Get("Cache-Control") != "no-store" {
		t.Errorf("before the opening: %v %s", a.Header, a.body)
	}
	if a := b.get(t, gateway, "/price/../pay"); !a.waits() {
		t.Errorf("a path that leaves the exempt one gets %s", a.Status)
	}
	if a := newBuyer().enter(t, gateway, "/price"); a.Header.Get("Set-Cookie") != "" {
		t.Errorf("an exempt path, whose call did not wait either, has %v", a.Header)
	}

	deploy(t, cluster, "shop", "waiting_room: {opens: "+time.Now().Add(5*time.Second).Format(time.RFC3339)+"}")
	if a := b.enter(t, gateway, "/"); a.Header.Get("Set-Cookie") == "" || a.Header.Get("Cache-Control") != "private, max-age=0" {
		t.Errorf("the answer with the pass has %v", a.Header)
	}
	if a := b.get(t, cluster.Gateways()[0], "/"); a.Header.Get("Set-Cookie") != "" || a.Header.Get("Cache-Control") != "public, max-age=0" {
		t.Errorf("the next has %s %v", a.Status, a.Header)
	}
	if a := b.get(t, gateway, "/pay"); len(b.Jar.Cookies(a.Request.URL)) > 0 || a.Header.Get("Forktree-Room") != "" {
		t.Errorf("the last has %v", a.Header)
	}
}

// The shop has lanes to spare, and its callee serves 20 requests a second.
func TestNoPurchaseFailsForASlowCallee(t *testing.T) {
	cluster := start(t, local.Config{Sites: []int{2}})
	deploy(t, cluster, "pricing", "quota: 1\nconcurrency: 1\nprivate: true")
	deploy(t, cluster, "shop", "quota: 2\nmin: 2\nconcurrency: 32\ncalls: [pricing]\nwaiting_room: true")
	var buyers sync.WaitGroup
	var failed, waited atomic.Int64
	for number := range 150 {
		time.Sleep(20 * time.Millisecond)
		buyers.Go(func() {
			b := newBuyer()
			for step := 0; step < 2 && t.Context().Err() == nil; {
				switch a, _ := b.try(cluster.Gateways()[number%2], "/price?ms=50"); {
				case a.StatusCode == http.StatusOK:
					step++
				case step == 0 && a.waits():
					waited.Add(1)
					a.sleep()
				default:
					failed.Add(1)
					return
				}
			}
		})
	}
	if buyers.Wait(); failed.Load() > 0 || waited.Load() == 0 {
		t.Errorf("%d purchases failed, and buyers were told to wait %d times", failed.Load(), waited.Load())
	}
}
