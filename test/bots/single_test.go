package bots

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// buyersPatience is far longer than a crowded machine makes anyone wait.
const buyersPatience = 5 * time.Second

// sellThrough has buyers come at a steady rate from an attack's first moment, each from an address of its own.
// It reports how many were lost at the onset, which lasts until known. Of the next count, under 1% may be.
func sellThrough(t *testing.T, doors []string, gap time.Duration, count int, known func() bool) {
	serveThrough(t, gap, count, known, func(number int) error { return buy(doors[number%len(doors)], buyerAt(number%60_000), number, "") })
}

// serveThrough is sellThrough, for buyers who do something else.
func serveThrough(t *testing.T, gap time.Duration, count int, known func() bool, visit func(number int) error) {
	var buyers sync.WaitGroup
	var lost [2]atomic.Int64 // at the onset, and after it
	var offered [2]int
	began := time.Now()
	for number, part := 1, 0; offered[1] < count; number++ {
		if time.Sleep(time.Until(began.Add(time.Duration(number) * gap))); part == 0 && known() {
			part = 1
		} else if part == 0 && time.Since(began) > 90*time.Second {
			t.Error("the attack never became known")
			break
		}
		offered[part]++
		part := part
		buyers.Go(func() {
			sent := time.Now()
			if err := visit(number); err != nil || time.Since(sent) > buyersPatience {
				if lost[part].Add(1) == 1 {
					t.Logf("buyer %d got %v after %v", number, err, time.Since(sent))
				}
			}
		})
	}
	buyers.Wait()
	if t.Logf("%d of %d buyers were lost at the onset, and %d of %d after it", lost[0].Load(), offered[0], lost[1].Load(), offered[1]); 100*lost[1].Load() >= int64(count) {
		t.Error("under 1% should be, once the attack is known")
	}
}

// every starts a step of a bot at a steady rate, until the test ends or most have begun.
func every(t *testing.T, gap time.Duration, most int, step func(context.Context)) {
	var bots sync.WaitGroup
	t.Cleanup(bots.Wait)
	bots.Go(func() {
		for i := 0; i < most && t.Context().Err() == nil; i++ {
			bots.Go(func() { step(t.Context()) })
			time.Sleep(gap)
		}
	})
}

func after(d time.Duration) func() bool {
	end := time.Now().Add(d)
	return func() bool { return time.Now().After(end) }
}

// askAndHangUp is a bot's step.
func askAndHangUp(door, path string, wait time.Duration) func(context.Context) {
	return func(context.Context) {
		if c, err := connect(door, botAt(0)); err == nil {
			fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: shop\r\n\r\n", path)
			time.Sleep(wait)
			c.Close()
		}
	}
}

func TestOneAddressCannotHideSlowRequestsAmongQuickOnes(t *testing.T) {
	const quota, deadline = 8, 2 * time.Second
	doors := openSale(t, direct, func(fn *manifest.Function) { fn.Quota, fn.Min, fn.Deadline = quota, quota, deadline })
	for i := range 40 { // the nodes have seen ordinary buyers
		buy(doors[i%len(doors)], buyerAt(60_000+i), i, "")
	}
	slow := &attack{connections: 30, addresses: 1, cost: 2 * deadline}
	defer (&attack{connections: 120, addresses: 1, cost: time.Millisecond}).launch(t, doors)()
	defer slow.launch(t, doors)()
	sellThrough(t, doors, 60*time.Millisecond, 400, func() bool { return slow.answered[0].Load() >= 2*quota })
}

// The bot always leaves the first byte of its next request, and asks too often to count as stalled.
func TestOneAddressCannotFillAGatewayWithBusyConnections(t *testing.T) {
	const check = "GET /healthz HTTP/1.1\r\nHost: shop\r\n\r\n"
	doors := openSale(t, direct, func(fn *manifest.Function) { fn.Quota, fn.Min, fn.Deadline = 8, 8, buyersPatience }, "--client-memory-mb=28")[:1]
	every(t, time.Millisecond, 1650, func(ctx context.Context) {
		for answer := make([]byte, 1024); ctx.Err() == nil; time.Sleep(time.Second) {
			c, err := connect(doors[0], botAt(0))
			if err != nil {
				continue
			}
			stop := context.AfterFunc(ctx, func() { c.Close() })
			for text := check + "G"; err == nil; text = check[1:] + "G" {
				io.WriteString(c, text)
				_, err = c.Read(answer)
				time.Sleep(150 * time.Millisecond)
			}
			stop()
			c.Close()
		}
	})
	sellThrough(t, doors, 3*time.Millisecond, 3000, after(3*time.Second))
}

// openFarSale returns a node in a site that has no room. The shop and its tickets are beyond a link of that speed.
func openFarSale(t *testing.T, mbit float64) (entry *local.Node) {
	links := &linkmodel.Spec{SiteMbit: mbit, SiteRTT: func(_, _ string) time.Duration { return 20 * time.Millisecond }}
	cluster := clustertest.Start(t, local.Config{Sites: []int{1, 1}, Links: links, Args: []string{"--reserve-mb=0"}, Customize: func(n *local.NodeSpec) {
		if n.Site == "s0" {
			n.Args = append(n.Args, "--room=0")
		}
	}})
	entry = cluster.Node("s0-n0")
	for _, name := range []string{function, "tickets"} {
		fn, module := wasmtest.Unruly(t)
		fn.Name, fn.Quota, fn.Deadline = name, 4, 2*time.Second
		clustertest.Deploy(t, cluster, fn, module, "s1-n0")
		if _, err := cluster.Client().Scale(t.Context(), trial.Hold(name, 4, "s1-n0")); err != nil {
			t.Fatal(err)
		}
		clustertest.Get(t, entry.GatewayURL()+"/function/"+name+"/")
	}
	return entry
}

// The bot asks another function for three times what the link carries.
func TestOneAddressCannotCloseALinkWithLargeAnswers(t *testing.T) {
	entry := openFarSale(t, 200)
	every(t, time.Second/80, 10_000, askAndHangUp(entry.GatewayAddr, "/function/tickets/bytes?n=1000000", 50*time.Millisecond))
	sellThrough(t, []string{entry.GatewayAddr}, 20*time.Millisecond, 300, after(3*time.Second))
}

// What the bot keeps waiting takes the link over six seconds, and a buyer's ticket 20 ms.
func TestOneAddressCannotSlowOthersLargeAnswersOnALink(t *testing.T) {
	const ticketBytes = 100_000
	entry := openFarSale(t, 40)
	every(t, time.Second/20, 10_000, askAndHangUp(entry.GatewayAddr, "/function/tickets/bytes?n=1000000", 50*time.Millisecond))
	serveThrough(t, 100*time.Millisecond, 100, after(3*time.Second), func(number int) error {
		c, err := connect(entry.GatewayAddr, buyerAt(number%30)) // each comes back for more
		if err != nil {
			return err
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(c, "GET /function/%s/bytes?n=%d HTTP/1.1\r\nHost: shop\r\n\r\n", function, ticketBytes)
		response, err := http.ReadResponse(c.in, nil)
		if err != nil {
			return err
		}
		if n, err := io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK || n != ticketBytes {
			return fmt.Errorf("%s, with %d bytes (%v)", response.Status, n, err)
		}
		return nil
	})
}

// pooledShop has four database connections, and says so if it ever has more handlers than that.
const pooledShop = `
let open = 0, most = 0;
require('http').createServer(async (request, response) => {
  const query = new URL(request.url, 'http://shop').searchParams;
  most = Math.max(most, ++open);
  await new Promise(done => setTimeout(done, Number(query.get('ms'))));
  open--;
  response.end(most > 4 ? 'it had ' + most + ' handlers at once' : query.get('say') || '');
}).listen(process.env.PORT, '127.0.0.1');`

// Node.js closes the connection of a client that has gone, while the handler goes on.
func TestOneAddressCannotPassAServersConcurrencyByHangingUp(t *testing.T) {
	processtest.Need(t, "shop-node")
	folder := t.TempDir()
	for name, text := range map[string]string{"server.js": pooledShop, "forktree.yaml": strings.Join([]string{
		"name: " + function, "clone: true", "runtime: process", "command: [node, server.js]", "port: 8080", "ready: /",
		"warmup_requests: 10", "quota: 2", "grace: 0s", "concurrency: 4", "deadline: 2s",
	}, "\n")} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	fn, err := manifest.Load(folder)
	if err != nil {
		t.Fatal(err)
	}
	artifact, err := process.Build(t.Context(), folder, fn)
	if err != nil {
		t.Fatal(err)
	}
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{"--reserve-mb=0"}})
	clustertest.Deploy(t, cluster, fn, artifact)
	node := cluster.Nodes[0]
	if _, err := cluster.Client().Scale(t.Context(), trial.Hold(function, 2, node.Name)); err != nil {
		t.Fatal(err)
	}
	for i := range 40 {
		buy(node.GatewayAddr, buyerAt(60_000+i), i, "")
	}
	every(t, 10*time.Millisecond, 10_000, askAndHangUp(node.GatewayAddr, "/function/"+function+"/report?ms=3000", 20*time.Millisecond))
	sellThrough(t, []string{node.GatewayAddr}, 30*time.Millisecond, 300, after(12*time.Second)) // past the timeout of the first that it hung up on
}
