package faults_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// stall opens connections that each send raw, and then neither send nor read.
func stall(t *testing.T, addr, raw string, count int) (hangUp func()) {
	conns := make([]*net.TCPConn, count)
	hangUp = sync.OnceFunc(func() {
		for _, conn := range conns {
			if conn != nil {
				conn.SetLinger(0) // leaves no port in TIME_WAIT
				conn.Close()
			}
		}
	})
	t.Cleanup(hangUp)
	var dialling errgroup.Group
	dialling.SetLimit(16)
	for i := range conns {
		dialling.Go(func() error {
			conn, err := net.DialTimeout("tcp", addr, time.Minute)
			if err == nil {
				conns[i] = conn.(*net.TCPConn)
				conn.SetDeadline(time.Now().Add(time.Minute))
				io.WriteString(conn, raw) // fails if the node has shed it already
			}
			return err
		})
	}
	if err := dialling.Wait(); err != nil {
		t.Fatal(err)
	}
	return hangUp
}

const smallOrder = `{"key": 42, "quantity": 2}`

// buySlowly keeps honest buyers on slow links coming, each on a new connection,
// until the function that it returns is called. Under 0.1% of them may be lost.
func buySlowly(t *testing.T, addr, beside string) (stop func()) {
	const pause, each = 100 * time.Millisecond, 20
	header := fmt.Sprintf("%sContent-Length: %d\r\n\r\n", post, len(smallOrder))
	// A pause can pass in the kernel's queue of connections, which a flood makes long.
	// So some buyers begin theirs only when they have heard from the node.
	type buyer struct {
		late, before, after string
		listens             bool
	}
	kinds := []buyer{
		{"first byte", "", header + smallOrder, false},
		{"body", header, smallOrder, false},
		{"invited body", strings.Replace(header, post, post+"Expect: 100-continue\r\n", 1), smallOrder, true},
		{"reading", "GET /function/unruly/bytes?n=50000 HTTP/1.1\r\nHost: shop\r\n\r\n", "", true},
	}
	buy := func(b buyer) error {
		conn, err := net.DialTimeout("tcp", addr, time.Minute)
		if err != nil {
			return err
		}
		defer conn.Close()
		conn.(*net.TCPConn).SetLinger(0)
		conn.SetDeadline(time.Now().Add(time.Minute))
		in := bufio.NewReader(conn)
		io.WriteString(conn, b.before) // a failure shows in the read
		if b.listens {
			in.Peek(1)
		}
		time.Sleep(pause)
		io.WriteString(conn, b.after)
		response, err := http.ReadResponse(in, nil)
		if err == nil && response.StatusCode == http.StatusContinue {
			response, err = http.ReadResponse(in, nil)
		}
		if err != nil {
			return err
		}
		// The readers share their function with an attack, which may fill its queue.
		if response.StatusCode != http.StatusOK && (b.after != "" || response.StatusCode != http.StatusTooManyRequests) {
			return errors.New(response.Status)
		}
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}
	var (
		buying      sync.WaitGroup
		stopped     atomic.Bool
		tried, lost atomic.Int64
	)
	for i := range each * len(kinds) {
		kind := kinds[i%len(kinds)]
		buying.Go(func() {
			for ; !stopped.Load(); tried.Add(1) {
				if err := buy(kind); err != nil && lost.Add(1) <= 5 {
					t.Logf("a buyer whose %s was late: %v", kind.late, err)
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		buying.Wait()
		if t.Logf("beside %s, %d of %d slow buyers were lost", beside, lost.Load(), tried.Load()); lost.Load()*1000 >= tried.Load() {
			t.Error("under 0.1% should be")
		}
	}
}

// One node takes every attack in turn, so that what one leaves behind counts against the next.
func TestStalledClientsCostANodeLittleMemoryAndNoBuyer(t *testing.T) {
	const crowd, mostMB, rate = 15_000, 300, 300
	var files syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	testenv.Need(t, files.Cur >= crowd+3000, "a limit of 18,000 open files")

	unruly, module := wasmtest.Unruly(t)
	// It runs alone, as it takes most of the process's descriptors.
	tr := trial.Start(t, trial.Config{Config: local.Config{Sites: []int{2}}, Standby: true, Functions: []trial.Function{
		{Name: checkout, Quota: 6, Service: 3 * time.Millisecond, Unrecorded: true},
		{Name: "unruly", Quota: 2, Module: module, Unrecorded: true, Adjust: func(fn *manifest.Function) { fn.Sample = unruly.Sample }},
	}})
	node := tr.Nodes[0]
	for name, instances := range map[string]int{checkout: 6, "unruly": 2} {
		tr.Deploy(name)
		tr.Scale(trial.Hold(name, instances, node.Name))
	}
	buyers := tr.Offer(checkout, rate, node.Name)
	buyers.AwaitGood(rate)
	before := memoryMB(t, node)

	inChunks := fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", post, len(smallOrder), smallOrder)
	attack := func(what, raw string, count int) {
		peak := watchPeak(func() int { return memoryMB(t, node) })
		defer peak()
		defer buySlowly(t, node.GatewayAddr, "clients that "+what)()
		defer stall(t, node.GatewayAddr, raw, count)()
		for range 30 {
			expect(t, "beside clients that "+what+", a checkout in chunks", send(t, node.GatewayAddr, inChunks), http.StatusOK, "")
		}
		buyers.AwaitGood(3 * rate)
		grown := peak() - before
		if t.Logf("%d clients that %s: at most %d MB more", count, what, grown); grown >= mostMB {
			t.Errorf("the node should grow by less than %d MB", mostMB)
		}
	}
	attack("announce 1 MiB", post+"Content-Length: 1048576\r\n\r\n", 1000)
	attack("stop in a body", post+"A: "+strings.Repeat("b", 30<<10)+"\r\nContent-Length: 16384\r\n\r\n"+strings.Repeat("x", 16383), crowd)
	attack("stop in a header of many fields", post+strings.Repeat("A: b\r\n", 5000), crowd)
	attack("stop in a large chunk", post+"Transfer-Encoding: chunked\r\n\r\nfffff\r\n"+strings.Repeat("x", 600_000), 1000)
	attack("read nothing", strings.Repeat("GET /function/unruly/bytes?n=1000000 HTTP/1.1\r\nHost: shop\r\n\r\n", 20), 600)
	attack("send nothing", "", crowd)
	attack("go idle", "GET /healthz HTTP/1.1\r\nHost: shop\r\n\r\n", crowd)
	t.Log(buyers.StopLossless().Endings())
}

// watchPeak samples until the function that it returns is called.
func watchPeak(sample func() int) func() int {
	stop, result := make(chan struct{}), make(chan int)
	go func() {
		for peak := 0; ; {
			select {
			case <-time.After(10 * time.Millisecond):
				peak = max(peak, sample())
			case <-stop:
				result <- max(peak, sample())
				return
			}
		}
	}()
	return sync.OnceValue(func() int { close(stop); return <-result })
}
