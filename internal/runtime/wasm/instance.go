package wasm

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/poll"
)

var (
	errKilled    = errors.New("it was killed")
	errImageLost = errors.New("its image was lost")
)

// An instance is a process that has been given a function.
type instance struct {
	*process
	id       string
	fn       manifest.Function
	image    *image.Image // nil during a deploy
	outbound *outbound.Pool
	caller   *calls.Caller // nil if it calls no function
	services *Services
	serves   bool                 // its memory will never be captured, so it may know secrets
	replica  bool                 // it starts itself, and serves
	traced   bool                 // it is to show what it touches
	observe  func(preflight.Call) // nil unless a deploy watches its calls
	isolated bool                 // a trial clone whose calls reach nobody

	reads   atomic.Pointer[reads.Record]      // nil unless its start is under way, and recorded
	reloads atomic.Pointer[preflight.Reloads] // nil once a clone has caught up, and for most revisions

	state wire.State // of its snapshot; set before its first order

	// Once the instance is loaded, only the goroutine that serves its traffic uses these.
	reserved int64 // bytes that the node has set aside for it; 0 during a deploy
	grow     func(bytes int64) bool

	access     atomic.Pointer[access]
	calls      openCalls
	stopping   chan struct{}
	stopOnce   sync.Once
	retiring   chan struct{}
	retireOnce sync.Once
	base       atomic.Uintptr // where a clone's linear memory is mapped
	cutOff     atomic.Pointer[string]

	// turn is held while the process carries out an order. It guards the
	// connection and the fields below.
	turn         sync.Mutex
	ending       bool   // it takes no further order, and the connection is awaitFinish's
	stopWatching func() // for its faults, if it has any
}

func (r *wasmRuntime) newInstance(id string, fn manifest.Function, img *image.Image) (*instance, error) {
	p, err := r.blank()
	if err != nil {
		return nil, err
	}
	p.output.Label(fn.Name, id, r.services.Output)
	in := &instance{process: p, id: id, fn: fn, image: img, outbound: r.outbound, stopWatching: func() {}}
	in.caller = r.services.Calls.NewCaller(fn)
	in.services, in.retiring = &r.services, make(chan struct{})
	in.stopping, in.line.places = make(chan struct{}), make([]*request, fn.Lanes()+pool.MostFollowers)
	in.calls.open, in.calls.idle = map[wire.CallID]context.CancelFunc{}, make(chan func())
	go in.serveTraffic()
	go in.supervise()
	return in, nil
}

// identity is the instance's name as its guest is told it, in the form that docs/guest-interface.md gives.
func (in *instance) identity() string { return in.id + "/1" }

// retire asks for the instance to be replaced, and tells the function's log why.
func (in *instance) retire(why string) {
	in.retireOnce.Do(func() {
		fmt.Fprintln(in.output, "forktree: this instance is being replaced, and will forget what it keeps only in memory, because", why)
		close(in.retiring)
	})
}

// reserve has the node set aside so many bytes in all.
func (in *instance) reserve(bytes int64) {
	switch more := min(bytes, in.fn.MemoryLimitBytes) - in.reserved; {
	case more <= 0:
	case in.grow != nil && in.grow(more):
		in.reserved += more
	default:
		in.retire("its node has no more memory to spare")
	}
}

// supervise kills the process if its image is lost, and cleans up after it.
func (in *instance) supervise() {
	var lost <-chan struct{}
	if in.image != nil {
		lost = in.image.Lost()
	}
	select {
	case <-lost:
		in.kill(errImageLost)
		<-in.gone
	case <-in.gone:
	}
	in.turn.Lock()
	defer in.turn.Unlock()
	if work := in.CutOff(); work != "" {
		fmt.Fprintln(in.output, "forktree: this instance ended, and its work was cut off:", work)
	}
	in.access.Load().end()
	in.stopWatching()
	in.socket.Close()
}

func (in *instance) Retiring() <-chan struct{} { return in.retiring }
func (in *instance) Kill()                     { in.kill(errKilled) }
func (in *instance) Gone() <-chan struct{}     { return in.gone }
func (in *instance) PID() int                  { return in.pid }

// end kills the process and waits for it.
func (in *instance) end() {
	in.Kill()
	<-in.gone
}

func (in *instance) imageLost() bool { return in.image != nil && poll.Closed(in.image.Lost()) }

// exchange gives one order, and serves the worker until it is carried out. The
// result is valid for as long as the caller holds the turn. An error wraps one of
// package runtime's, and kills the process.
func (in *instance) exchange(deadline time.Time, limit int, order wire.Kind, payload []byte, files ...*os.File) ([]byte, error) {
	if err := in.send(deadline, order, payload, files...); err != nil {
		return nil, err
	}
	return in.listen(limit, order)
}

func (in *instance) checkAlive() error {
	if in.imageLost() {
		in.kill(errImageLost)
	}
	if in.ctx.Err() != nil {
		return fmt.Errorf("%w: %v", runtime.ErrNotStarted, in.causeOfDeath())
	}
	return nil
}

func (in *instance) send(deadline time.Time, order wire.Kind, payload []byte, files ...*os.File) error {
	if err := in.checkAlive(); err != nil {
		return err
	}
	if in.ending {
		return errEnding
	}
	if order == wire.Capture && in.serves {
		return in.fail(runtime.ErrNotStarted, errors.New("it may know secrets, so it cannot become a snapshot"))
	}
	_ = in.socket.SetDeadline(deadline) // fails only when closed, and then so does Send
	if err := in.conn.Send(order, payload, files...); err != nil {
		return in.fail(runtime.ErrNotStarted, err)
	}
	return nil
}

// listen serves the worker until it has carried out an order.
func (in *instance) listen(limit int, order wire.Kind) ([]byte, error) {
	for heard := false; ; heard = true {
		kind, report, err := in.conn.Receive(limit)
		switch {
		case errors.Is(err, syscall.ECONNRESET) && !heard:
			// The kernel says this only of a peer that left our bytes unread.
			return nil, in.fail(runtime.ErrNotStarted, err)
		case err != nil:
		case kind == wire.Done:
			return report, nil
		case kind == wire.Failed:
			err = in.failure(report)
		case kind == wire.Faults && order == wire.Restore && len(report) == 8 && in.image != nil:
			err = in.watch(uintptr(binary.LittleEndian.Uint64(report)))
		default:
			err = fmt.Errorf("unexpected message %d", kind)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			in.kill(runtime.ErrTimeout)
			return nil, runtime.ErrTimeout
		}
		if err != nil {
			return nil, in.fail(runtime.ErrCrashed, err)
		}
	}
}

// A failure is a worker's own account of why it gave up.
type failure string

func (f failure) Error() string { return string(f) }

func (in *instance) failure(report []byte) failure { return failure(in.quote(report)) }

// quote makes a guest's words fit for an error or a log.
func (in *instance) quote(words []byte) string {
	text := in.output.Redact(string(words))
	return text[:min(len(text), output.MaxQuoteBytes)]
}

func (in *instance) fail(outcome, err error) error { return &death{outcome, in.killFor(err)} }

// killFor kills the process, and explains err as well as it can.
func (in *instance) killFor(err error) error {
	if hungUp(err) {
		// It is already dying, and its exit status says more than the socket.
		select {
		case <-in.gone:
		case <-time.After(100 * time.Millisecond):
		}
	}
	in.kill(err)
	if _, reported := err.(failure); !reported {
		err = in.causeOfDeath()
	}
	return err
}

func (in *instance) causeOfDeath() error {
	if cause := context.Cause(in.ctx); cause != context.Canceled || !poll.Closed(in.gone) {
		return cause
	}
	return errors.New(in.exit)
}

func (in *instance) Fate() error { return fmt.Errorf("its process ended: %w", in.causeOfDeath()) }

// A death is the outcome of an exchange that killed the process, and its cause.
type death struct{ outcome, cause error }

func (d *death) Error() string { return fmt.Sprintf("%v: %v", d.outcome, d.cause) }
func (d *death) Unwrap() error { return d.outcome }

func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

// load gives the process its code and, unless it is a replica, its memory. The caller holds the turn.
func (in *instance) load(deadline time.Time, state wire.State, files ...*os.File) error {
	in.state = state
	setup := wire.Setup{
		Name:             in.fn.Name,
		Env:              in.fn.Env,
		MemoryLimitBytes: in.fn.MemoryLimitBytes,
		DirtyBudgetBytes: in.fn.DirtyBudgetBytes,
		ReservedBytes:    in.reserved,
		MaxMessageBytes:  in.fn.MaxMessageBytes(),
		Lanes:            in.fn.Lanes(),
		Grace:            in.fn.Grace,
		RestLimit:        in.restLimit(),
		State:            state,
		StaleHosts:       in.fn.StaleHosts,
		RepeatingJobs:    in.fn.RepeatingJobs,
		Idempotent:       in.fn.Idempotent,
	}
	if in.replica {
		setup.Replica, setup.State = in.identity(), wire.State{}
	}
	in.access.Store(in.newAccess())
	encoded, err := json.Marshal(setup)
	if err == nil {
		_, err = in.exchange(deadline, in.fn.MaxMessageBytes(), wire.Load, encoded, files...)
	}
	return err
}

// order gives an order outside the request path, and returns a result that
// stays valid until the next.
func (in *instance) order(deadline time.Time, limit int, kind wire.Kind, payload []byte) ([]byte, error) {
	in.turn.Lock()
	defer in.turn.Unlock()
	return in.exchange(deadline, limit, kind, payload)
}

// restLimit is how long the work that a start's init functions leave may take.
func (in *instance) restLimit() time.Duration { return in.fn.WarmupTimeout / 4 }

// rest lets the guest run until it has no open call and no goroutine that can run, or for limit. It returns what is still going on.
func (in *instance) rest(limit time.Duration) (busy string, err error) {
	if !in.state.Schedules {
		return "", nil
	}
	result, err := in.order(time.Now().Add(limit+leastStartTime), in.fn.MaxMessageBytes(), wire.Rest, encodeDuration(limit))
	return in.quote(result), err
}

func encodeDuration(d time.Duration) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(d)) }
