package process

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/output"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// An instance is a server in a cell: a clone, or the parent while it warms up.
type instance struct {
	runtime *processRuntime
	id      string
	fn      manifest.Function
	output  *output.Writer
	cell    *jail.Cell
	pid     int
	client  client
	worn    atomic.Bool  // it has more memory of its own than its node has set aside
	missed  atomic.Int64 // requests in a row that it left unanswered
	gone    chan struct{}
}

const (
	watchPeriod = 500 * time.Millisecond
	// doubtAfter is how many requests in a row a server may leave unanswered before
	// it must show that it can still serve the manifest's sample.
	doubtAfter = 8
	// probeLimit fits in the second that a request's answer may take beyond its timeout.
	probeLimit = 500 * time.Millisecond
)

var errKilled = errors.New("it was killed")

func (r *processRuntime) newInstance(id string, fn manifest.Function) *instance {
	in := &instance{runtime: r, id: id, fn: fn, output: output.NewWriter(r.log), gone: make(chan struct{})}
	in.output.Label(fn.Name, id, r.keep)
	in.client = client{dial: in.dial, maxBodyBytes: fn.MaxBodyBytes}
	return in
}

// open makes the instance's cell and its ways out. afterwards is called once no
// process is left, or if there never is one.
func (in *instance) open(j *jail.Jail, files jail.Files, afterwards func()) (err error) {
	if in.cell, err = j.Open(in.output, files); err != nil {
		afterwards()
		return err
	}
	ctx, cancel := context.WithCancel(in.runtime.ctx)
	in.runtime.spawn(func() {
		select {
		case <-in.cell.Gone():
		case <-ctx.Done():
			in.cell.Kill(errClosed)
			<-in.cell.Gone()
		}
		cancel()
		in.client.hangUp()
		afterwards()
		close(in.gone)
	})
	if err := in.openRoutes(ctx); err != nil {
		in.end()
		return err
	}
	return nil
}

func (in *instance) openRoutes(ctx context.Context) error {
	added := map[netip.Addr]bool{}
	for _, route := range egress.Routes(in.fn.AllowHosts) {
		var err error
		if addr := route.Inside.Addr(); !addr.IsLoopback() && !added[addr] {
			added[addr] = true
			err = in.cell.AddAddress(len(added), addr)
		}
		if err == nil {
			err = in.cell.InNetwork(func() error {
				listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(route.Inside))
				if err == nil {
					go in.runtime.relay.Serve(ctx, listener, route)
				}
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("opening the way to %s: %w", route.Host, err)
		}
	}
	return nil
}

func (in *instance) dial(deadline time.Time) (conn net.Conn, err error) {
	err = in.cell.InNetwork(func() (err error) {
		conn, err = (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp4", fmt.Sprint("127.0.0.1:", in.fn.Port))
		return err
	})
	return conn, err
}

func (in *instance) Invoke(ctx context.Context, dst, request []byte) ([]byte, error) {
	if err := in.cell.Err(); err != nil {
		return nil, fmt.Errorf("%w: %v", runtime.ErrNotStarted, err)
	}
	if in.worn.Load() { // its other requests may finish before the caller kills it
		return nil, fmt.Errorf("%w: it has used up its dirty_budget_mb", runtime.ErrNotStarted)
	}
	deadline := time.Now().Add(in.fn.Timeout)
	response, end, err := in.client.do(dst, request, deadline)
	if end == cutOff {
		switch answered, busy := in.probe(in.readyRequest(), deadline.Add(probeLimit)); {
		case busy: // or slow to exit
			return nil, fmt.Errorf("%w: it has no length, and may not be whole", runtime.ErrBadResponse)
		case !answered:
			response, err = nil, fmt.Errorf("%w: it stopped while it answered", runtime.ErrCrashed)
		}
	}
	if why, ok := errors.AsType[unanswered](err); ok {
		// Anybody can make some servers hang up, which must not cost their other requests.
		if in.stillServes() {
			fmt.Fprintln(in.output, "forktree: a request failed:", why)
			return nil, fmt.Errorf("%w: %v", runtime.ErrBadResponse, why)
		}
		err = fmt.Errorf("%w: %v", runtime.ErrCrashed, why)
	}
	if err != nil {
		in.cell.Kill(err)
		if cause := in.cell.Err(); cause != err {
			err = fmt.Errorf("%w; %v", err, cause)
		}
	}
	in.missed.Store(0)
	return response, err
}

// stillServes follows a request that was left unanswered.
func (in *instance) stillServes() bool {
	request := in.readyRequest()
	if in.missed.Add(1)%doubtAfter == 0 {
		request = in.fn.SampleRequest()
	}
	answered, busy := in.probe(request, time.Now().Add(probeLimit))
	return answered || busy
}

// probe sends a further request. If neither result is true, the server has died.
func (in *instance) probe(request []byte, deadline time.Time) (answered, busy bool) {
	_, _, err := in.client.do(nil, request, deadline)
	if in.cell.Err() != nil {
		return false, false
	}
	return err == nil, err != nil && !time.Now().Before(deadline)
}

func (in *instance) readyRequest() []byte {
	return abi.AppendRequest(nil, http.MethodGet, in.fn.Ready, in.fn.Name, nil, nil)
}

// ready reports whether the server answers at the manifest's ready path.
func (in *instance) ready() bool {
	response, _, _ := in.client.do(nil, in.readyRequest(), time.Time{})
	answer, err := abi.ParseResponse(response)
	return err == nil && answer.Status <= 299
}

// watch kills a clone whose image is lost, and notices when it outgrows budget.
func (in *instance) watch(img *image.Image, budget int64) {
	ticker := time.NewTicker(watchPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			var size, resident, shared int64 // pages
			statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", in.pid))
			if fmt.Sscan(string(statm), &size, &resident, &shared); (resident-shared)*int64(os.Getpagesize()) > budget {
				in.worn.Store(true)
			}
		case <-img.Lost():
			in.cell.Kill(img.Err())
			return
		case <-in.gone:
			return
		}
	}
}

// ask is Invoke for the runtime's own requests.
func (in *instance) ask(request []byte) (abi.Response, error) {
	response, err := in.Invoke(context.Background(), nil, request)
	if err != nil {
		return abi.Response{}, err
	}
	return abi.ParseResponse(response)
}

func (in *instance) Retiring() <-chan struct{} { return nil }
func (in *instance) Stop()                     { in.Kill() }
func (in *instance) CutOff() string            { return "" }
func (in *instance) Kill()                     { in.cell.Kill(errKilled) }
func (in *instance) Gone() <-chan struct{}     { return in.gone }
func (in *instance) PID() int                  { return in.pid }

func (in *instance) end() {
	in.Kill()
	<-in.gone
}
