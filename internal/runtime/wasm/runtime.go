// Package wasm runs functions as WebAssembly, one confined process for each
// instance. A snapshot is the compiled code, linear memory and the globals, from
// which clones resume, and the module, from which replicas start.
//
// This package is the node's side. Package worker is the process at the other
// end, and package wire is what the two say.
package wasm

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
	"github.com/forktree/forktree/internal/runtime/wasm/sandbox"
	"github.com/forktree/forktree/internal/runtime/wasm/worker"
	"github.com/forktree/forktree/internal/sys/poll"
)

// RunWorkerIfAsked, as the first call in main or TestMain, marks the binary as
// one that is also started as a worker. A worker never gets past it, and as a
// rule has left even earlier, in package worker's initialiser.
func RunWorkerIfAsked() { worker.RunIfAsked() }

// Config holds the runtime's settings. The zero value works.
type Config struct {
	Waiting int          // blank processes kept ready for Clone
	Log     *slog.Logger // also gets what functions print
	Services
}

// Services are what the node does for its functions. Any may be left out.
type Services struct {
	Secret    func(name string) ([]byte, error)
	Databases *pgpool.Pools
	Calls     *calls.Listener
	Screen    outbound.Screen
	Output    func(function, instance, line string) // must not block
	// StoredCode returns the code of a wanted snapshot on the node's disk, or nil.
	StoredCode func(ctx context.Context, wanted func(snapshot.Manifest) bool) []byte
}

var errClosed = errors.New("the runtime is closed")

type wasmRuntime struct {
	log       *slog.Logger
	outbound  *outbound.Pool
	services  Services
	code      codeCache
	compilers chan struct{} // holds one value for each Prepare that runs
	waiting   chan *process // each keeper offers one
	starts    poll.Burst

	ctx     context.Context // ends at Close, and every process with it
	cancel  context.CancelFunc
	mu      sync.Mutex // orders additions to running before Close's wait
	running sync.WaitGroup
}

// New starts a runtime. Closing it kills all its processes.
func New(config Config) (runtime.Runtime, error) {
	if config.Waiting < 0 {
		return nil, errors.New("the number of waiting processes cannot be negative")
	}
	r := &wasmRuntime{log: cmp.Or(config.Log, slog.Default()), outbound: outbound.NewPool(), services: config.Services, waiting: make(chan *process)}
	r.outbound.Screen = config.Screen
	r.compilers = make(chan struct{}, compilers)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if !sandbox.HasLandlock() {
		r.log.Warn("this kernel has no Landlock, so instances are confined by seccomp alone; add landlock to the lsm= boot parameter")
	}
	for range config.Waiting {
		r.running.Go(r.keepOneWaiting)
	}
	return r, nil
}

// Fit has nothing against any node, and clones share the node's image.
func (r *wasmRuntime) Fit(m snapshot.Manifest) <-chan runtime.Fit {
	state, err := stateOf(m)
	return runtime.Known(runtime.Fit{
		ColdOnly:    err == nil && state.MemoryBytes == 0, // Clone says what is wrong with any other
		Concurrency: 1,                                    // it has one thread
		Replica:     runtime.StartCost{Time: state.Cold.StartTime, Bytes: state.Cold.StartBytes},
	})
}

func (r *wasmRuntime) Close() error {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.running.Wait()
	r.outbound.Close()
	r.code.clear()
	return nil
}

func (r *wasmRuntime) keepOneWaiting() {
	const (
		refillDelay = 250 * time.Millisecond // after the last start, since a wave of them needs the processors more
		retryDelay  = time.Second
	)
	for r.ctx.Err() == nil {
		delay := retryDelay
		if p, err := r.spawn(); err == nil {
			select {
			case r.waiting <- p:
				delay = 0
			case <-p.gone:
				p.closeUnused()
			}
		} else if r.ctx.Err() == nil {
			r.log.Warn("cannot start a waiting process", "error", err)
		}
		poll.Sleep(r.ctx, delay)
		r.starts.AwaitEnd(r.ctx.Done(), refillDelay)
	}
}

// blank returns a process that has not been given anything yet.
func (r *wasmRuntime) blank() (*process, error) {
	r.starts.Extend()
	select {
	case p := <-r.waiting:
		return p, nil
	default:
		return r.spawn()
	}
}
