package affinity_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestTomcatKeepsACartThroughEveryGateway(t *testing.T) {
	fn, artifact := processtest.Cart(t, "java")
	cluster := clustertest.Start(t, local.Config{Sites: []int{2, 1}})
	clustertest.Deploy(t, cluster, fn, artifact)
	scale(t, cluster, 4)
	gateways := cluster.Gateways()
	for first := range gateways {
		b := newBuyer()
		for i := range 12 {
			if got := b.add(t, gateways[(first+i)%len(gateways)]); got.body != strconv.Itoa(i+1) {
				t.Fatalf("after item %d the cart on %s holds %s", i+1, got.instance, got.body)
			}
		}
	}
}

func TestBuyersKeepTheirInstances(t *testing.T) {
	fn, artifact := processtest.Cart(t, "node")
	cluster := clustertest.Start(t, local.Config{Sites: []int{2, 2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	scale(t, cluster, 8, "s0-n0", "s0-n1", "s1-n0", "s1-n1")
	gateways := cluster.Gateways()

	t.Run("with socket.io", func(t *testing.T) {
		dir := t.TempDir()
		if err := os.CopyFS(dir, os.DirFS(processtest.CartFolder("node"))); err != nil {
			t.Fatal(err)
		}
		clients := exec.CommandContext(t.Context(), "sh", "-c", fn.Build+` && exec node server.js "$@"`, "sh")
		for i := range 50 {
			clients.Args = append(clients.Args, gateways[i%len(gateways)]+"/function/cart")
		}
		clients.Dir = dir
		if out, err := clients.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	})
	t.Run("from the head of a stream", func(t *testing.T) {
		b := newBuyer()
		stream, err := b.Get(gateways[0] + "/function/cart/events")
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Body.Close()
		if got, want := b.add(t, gateways[3]).instance, stream.Header.Get("Forktree-Instance"); got != want {
			t.Errorf("%s answered, and %s has the stream", got, want)
		}
	})
	t.Run("and no shared cache gets a cookie", func(t *testing.T) {
		b := newBuyer()
		if h := b.get(t, gateways[0], "/app-first.js").Header; h.Get("Set-Cookie") != "" || !strings.HasPrefix(h.Get("Cache-Control"), "public") {
			t.Errorf("an immutable answer has %v", h)
		}
		if h := b.get(t, gateways[0], "/").Header; h.Get("Set-Cookie") == "" || h.Get("Cache-Control") != "private, max-age=5" || h.Get("Cdn-Cache-Control") != "" {
			t.Errorf("the first page has %v", h)
		}
		if h := b.get(t, gateways[2], "/").Header; h.Get("Set-Cookie") != "" || h.Get("Cache-Control") != "public, s-maxage=60, max-age=5" {
			t.Errorf("the second has %v", h)
		}
	})
	t.Run("and a cookie that names nothing is replaced", func(t *testing.T) {
		for _, value := range []string{"", ".", "x", "1.nowhere-0123456789ab", "-1.s1-n1-0123456789ab", "99.s0-n0-0123456789ab", strings.Repeat("9", 4000)} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, gateways[0]+"/function/cart/add", nil)
			request.Header.Set("Cookie", "a=b; forktree-bond-cart="+value)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != http.StatusOK || !strings.Contains(response.Header.Get("Set-Cookie"), response.Header.Get("Forktree-Instance")) {
				t.Errorf("%.30q: %s, %v", value, response.Status, response.Header)
			}
		}
	})
	t.Run("until the node dies", func(t *testing.T) {
		b := newBuyer()
		home := dispatch.NodeOf(b.add(t, gateways[3]).instance)
		others := slices.DeleteFunc(slices.Clone(gateways), func(url string) bool { return url == cluster.Node(home).GatewayURL() })
		if err := cluster.Node(home).Kill(); err != nil {
			t.Fatal(err)
		}
		for i, gateway := range slices.Concat(others, others) {
			if got := b.add(t, gateway); got.body != strconv.Itoa(i+1) {
				t.Fatalf("after item %d the new cart on %s holds %s", i+1, got.instance, got.body)
			}
		}
	})
}

func TestBuyerWaitsForTheInstanceAndMovesOnlyIfThatIsTooLate(t *testing.T) {
	fn, artifact := processtest.Cart(t, "node")
	fn.Concurrency, fn.Deadline = 1, 6*time.Second
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	scale(t, cluster, 4, "s0-n0", "s0-n1")
	gateways, b := cluster.Gateways(), newBuyer()
	home := b.add(t, gateways[0]).instance
	occupy := func(length time.Duration) {
		began := make(chan struct{})
		go func() { _, _ = b.try(gateways[0], fmt.Sprint("/add?ms=", length.Milliseconds())) }() // it may outlast the cluster
		time.AfterFunc(length/4, func() { close(began) })
		<-began
	}
	occupy(time.Second)
	if got := b.add(t, gateways[1]); got.instance != home {
		t.Errorf("a short wait moved the buyer from %s to %s", home, got.instance)
	}
	occupy(2 * fn.Deadline)
	moved := b.add(t, gateways[1]).instance
	if next := b.add(t, gateways[0]).instance; moved == home || next != moved {
		t.Errorf("with %s taken, %s answered and then %s", home, moved, next)
	}
}

func TestNewBuyersGoToNewInstancesAndAScaleInSparesTheBound(t *testing.T) {
	fn, artifact := processtest.Cart(t, "node")
	fn.Idle = 2 * time.Second
	cluster := clustertest.Start(t, local.Config{Sites: []int{3}})
	clustertest.Deploy(t, cluster, fn, artifact)
	scale(t, cluster, 3, "s0-n0", "s0-n1", "s0-n2")
	gateway, regular := cluster.Gateways()[2], newBuyer()
	seen := map[string]bool{regular.add(t, gateway).instance: true}
	scale(t, cluster, 9, "s0-n0", "s0-n1", "s0-n2")
	var last *buyer
	for range 2 {
		last = newBuyer()
		seen[last.add(t, gateway).instance] = true
	}
	if len(seen) != 3 {
		t.Errorf("three buyers of a node with three instances went to %v", seen)
	}
	for _, gateway := range slices.Repeat(cluster.Gateways(), 10) { // these keep no cookies
		newBuyer().add(t, gateway)
	}
	regular.add(t, gateway)
	last.add(t, gateway)
	scale(t, cluster, 2)
	clustertest.Eventually(t, func() error {
		tree, err := cluster.Client().Tree(t.Context(), fn.Name)
		if err == nil && len(tree.Instances) > 2 {
			err = fmt.Errorf("%d instances are left", len(tree.Instances))
		}
		return err
	})
	for _, b := range []*buyer{regular, last} {
		if got := b.add(t, cluster.Gateways()[0]); got.body != "3" {
			t.Errorf("the cart on %s holds %s", got.instance, got.body)
		}
	}
}

func TestPageGetsItsOwnScriptDuringASplit(t *testing.T) {
	fn, artifact := processtest.Cart(t, "node")
	fn.Affinity = ""
	cluster := clustertest.Start(t, local.Config{Sites: []int{2, 2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	gateways := cluster.Gateways()
	if h := newBuyer().get(t, gateways[0], "/").Header; h.Get("Set-Cookie")+h.Get("Vary") != "" {
		t.Errorf("with no split the page has %v", h)
	}
	if _, err := cluster.Client().DeployShare(t.Context(), withBuild(fn, "second"), artifact, new(int32(20)), nil); err != nil {
		t.Fatal(err)
	}
	scale(t, cluster, 6, "s0-n0", "s1-n0")
	for _, gateway := range gateways { // each has then heard of the split
		clustertest.Eventually(t, func() error {
			if got, err := newBuyer().try(gateway, "/"); err != nil || got.body != "/app-second.js" || got.Header.Get("Vary") != "Cookie" {
				return fmt.Errorf("%s: %v", got.body, err)
			}
			return nil
		})
	}
	for _, gateway := range slices.Repeat(gateways, 5) { // for pages that were loaded before the split
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway+"/function/cart/app-first.js", nil)
		request.Header.Set("Sec-Fetch-Dest", "script")
		if response, err := http.DefaultClient.Do(request); err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("a script with no cookie: %v, %v", response, err)
		}
	}
	var onSecond []*buyer
	for i := range 200 {
		b := newBuyer()
		script := b.get(t, gateways[i%len(gateways)], "/").body
		for _, gateway := range gateways {
			b.get(t, gateway, script)
		}
		if script == "/app-second.js" {
			onSecond = append(onSecond, b)
		}
	}
	if len(onSecond) < 20 || len(onSecond) > 50 {
		t.Fatalf("%d of 200 buyers got the revision with a fifth", len(onSecond))
	}
	if _, err := cluster.Client().SetTraffic(t.Context(), fn.Name, map[int32]int32{1: 100, 2: 0}); err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, func() error {
		if got := onSecond[0].get(t, gateways[1], "/"); got.body != "/app-first.js" {
			return fmt.Errorf("a revision with no traffic still gives %s", got.body)
		}
		return nil
	})
}
