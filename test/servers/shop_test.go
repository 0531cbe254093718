package servers_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// pricePeriod is how often the shops reload their price.
const pricePeriod = time.Second

// A backend is all that a shop calls.
type backend struct {
	price, refunds     atomic.Int64
	begun, gone, leave chan struct{}

	mu       sync.Mutex
	receipts map[string]int
}

func (b *backend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/price":
		time.Sleep(20 * time.Millisecond) // longer than a clone takes over a buyer
		fmt.Fprint(w, b.price.Load())
	case "/refund":
		b.refunds.Add(1)
	case "/receipts":
		body, _ := io.ReadAll(r.Body)
		b.mu.Lock()
		defer b.mu.Unlock()
		for order := range strings.FieldsSeq(string(body)) {
			b.receipts[order]++
		}
	case "/reset":
		conn, _, _ := http.NewResponseController(w).Hijack()
		io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\nhalf")
		time.Sleep(100 * time.Millisecond) // Node.js misses a reset that comes with the bytes
		conn.(*net.TCPConn).SetLinger(0)
		conn.Close()
	case "/slow":
		select {
		case <-b.leave:
			fmt.Fprint(w, "done")
		case <-r.Context().Done():
		}
	case "/begun":
		b.begun <- struct{}{}
	case "/gone":
		b.gone <- struct{}{}
	}
}

// A shop is one language's source, with a backend of its own.
type shop struct {
	*backend
	t        *testing.T
	fn       manifest.Function
	artifact []byte
	url      string
}

func newShop(t *testing.T, language string) *shop {
	s := &shop{t: t, backend: &backend{
		begun: make(chan struct{}, 1), gone: make(chan struct{}, 1), leave: make(chan struct{}), receipts: map[string]int{},
	}}
	s.fn, s.artifact = processtest.Shop(t, language)
	server := httptest.NewServer(s.backend)
	t.Cleanup(server.Close)
	s.fn.Env["BACKEND"], s.fn.Grace = server.URL, manifest.MaxGrace
	s.fn.AllowHosts = []string{server.Listener.Addr().String()}
	s.fn.Clone.WarmupHosts, s.fn.BackgroundHosts, s.fn.CheckedConnections = s.fn.AllowHosts, s.fn.AllowHosts, s.fn.AllowHosts
	return s
}

// runNormally starts the shop as a plain process. stop ends it as a supervisor does.
func (s *shop) runNormally() (stop func()) {
	dir := s.t.TempDir()
	root := must(os.OpenRoot(dir))
	defer root.Close()
	ports, claim, err := local.ClaimPorts(1)
	if err != nil || archive.Unpack(bytes.NewReader(s.artifact), root, -1) != nil {
		s.t.Fatal("cannot set the shop up: ", err)
	}
	s.t.Cleanup(claim.Release)
	cmd := exec.CommandContext(s.t.Context(), s.fn.Command[0], s.fn.Command[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), fmt.Sprint("PORT=", ports[0]), "BACKEND="+s.fn.Env["BACKEND"])
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.url = fmt.Sprint("http://127.0.0.1:", ports[0])
	clustertest.Eventually(s.t, func() error { return s.send(s.t.Context(), "/ready", "").err })
	return func() {
		cmd.Process.Signal(syscall.SIGTERM)
		cmd.Wait()
	}
}

func (s *shop) runOnCluster(nodes int) *local.Cluster {
	cluster := clustertest.Start(s.t, local.Config{Sites: []int{nodes}})
	clustertest.Deploy(s.t, cluster, s.fn, s.artifact)
	s.url = cluster.Gateways()[0] + "/function/" + s.fn.Name
	return cluster
}

type answer struct {
	status         int
	body, instance string
	err            error
}

func (a answer) String() string {
	if a.err != nil || a.status == http.StatusGatewayTimeout {
		return "no answer"
	}
	return fmt.Sprint(a.status, " ", a.body)
}

// buyers share no connection, as strangers do not.
var buyers = http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// send asks again only after a 429, which promises that nothing was run.
func (s *shop) send(ctx context.Context, path, body string) answer {
	for ; ; time.Sleep(20 * time.Millisecond) {
		response, err := buyers.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, s.url+path, strings.NewReader(body))))
		if err != nil {
			return answer{err: err}
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusTooManyRequests {
			return answer{response.StatusCode, string(text), response.Header.Get("Forktree-Instance"), err}
		}
	}
}

// A sale is buyers who order without a pause, and what they were told.
type sale struct {
	*shop
	garbageMB atomic.Int64 // that each order leaves in its server
	end       func()

	mu        sync.Mutex
	orders    map[string]int
	instances map[string]bool
}

// startSale changes the price, and lets ten periods pass before the first buyer.
func (s *shop) startSale() *sale {
	price := fmt.Sprint(s.price.Add(1))
	time.Sleep(10 * pricePeriod)
	sale := &sale{shop: s, orders: map[string]int{}, instances: map[string]bool{}}
	var ended atomic.Bool
	var all sync.WaitGroup
	sale.end = func() { ended.Store(true); all.Wait() }
	s.t.Cleanup(sale.end)
	for range 4 {
		all.Go(func() {
			for ; !ended.Load() && s.t.Context().Err() == nil; time.Sleep(40 * time.Millisecond) {
				got := s.send(s.t.Context(), fmt.Sprint("/order?mb=", sale.garbageMB.Load()), "")
				order, paid, _ := strings.Cut(got.body, " ")
				if got.status != http.StatusOK || paid != price {
					s.t.Errorf("the price is %s, and %s told a buyer: %v", price, got.instance, got)
					return
				}
				sale.mu.Lock()
				sale.orders[order]++
				sale.instances[got.instance] = true
				sale.mu.Unlock()
			}
		})
	}
	return sale
}

func (s *sale) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.orders)
}

// await waits for so many more orders.
func (s *sale) await(orders int) {
	s.t.Helper()
	had := s.count()
	clustertest.Eventually(s.t, func() error {
		if more := s.count() - had; !s.t.Failed() && more < orders {
			return fmt.Errorf("%d more orders", more)
		}
		return nil
	})
}

// audit is for when the sale and all its servers have ended.
func (s *sale) audit() {
	s.t.Helper()
	s.backend.mu.Lock()
	defer s.backend.mu.Unlock()
	wrong := 0
	for order, buyers := range s.orders {
		if buyers != 1 || s.receipts[order] != 1 {
			wrong++
		}
	}
	s.t.Logf("%d orders from %d instances, and %d receipts", len(s.orders), len(s.instances), len(s.receipts))
	if wrong > 0 || len(s.receipts) != len(s.orders) {
		s.t.Errorf("%d orders do not have one buyer and one receipt, or a receipt has no order", wrong)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
