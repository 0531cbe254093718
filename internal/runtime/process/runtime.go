// Package process runs ordinary HTTP servers as functions: as replicas, which each start
// themselves (cold.go), or as clones, which CRIU restores. It needs root, and CRIU for
// clones, but looks for neither until it is used.
//
// The memory of a snapshot for clones is the server's private anonymous pages. Its code is an
// archive of everything else: the function's folder and the rest of CRIU's
// checkpoint. Every clone is restored lazily from the node's image, so the fork
// modes differ only in whether that image is whole by then.
package process

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/process/cgroup"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
)

// Config holds the runtime's settings. The zero value works.
type Config struct {
	Log *slog.Logger // also gets what functions print
	// Output, if set, is given each printed line too. It must not block.
	Output func(function, instance, line string)
	// Secrets may be nil, and then no function that names one can be deployed.
	Secrets Secrets
	// These are as in egress.Relay.
	Resolver *net.Resolver
	Permits  egress.Permits
	Screen   outbound.Screen
	// Calls takes servers' calls to functions. If it is nil, they fail.
	Calls *calls.Listener
	// NodeNumber returns a small number that no other node of the cluster has. If it is nil, that is 0.
	NodeNumber func() int
}

// relayStopTime bounds Close's wait for hosts to take what servers wrote before they ended.
const relayStopTime = 10 * time.Second

var errClosed = errors.New("the runtime is closed")

type processRuntime struct {
	log     *slog.Logger
	keep    func(function, instance, line string)
	secrets Secrets
	relay   egress.Relay
	calls   *calls.Listener
	digests digests

	nodeNumber func() int
	seats      seats

	ctx     context.Context // ends at Close, and every process with it
	cancel  context.CancelFunc
	running sync.WaitGroup

	cgroupWarning sync.Once

	finding sync.Mutex // guards tool
	tool    *criu.Tool

	templates        perImage[*template]
	replicaTemplates perImage[*replicaTemplate]

	mu sync.Mutex // orders additions to running before Close's wait
}

// New returns a runtime. Closing it kills all its processes.
func New(config Config) runtime.Runtime {
	r := &processRuntime{log: cmp.Or(config.Log, slog.Default()), keep: config.Output, calls: config.Calls}
	r.secrets = cmp.Or[Secrets](config.Secrets, noSecrets{})
	r.seats.taken = map[int]string{}
	if r.nodeNumber = config.NodeNumber; r.nodeNumber == nil {
		r.nodeNumber = func() int { return 0 }
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.relay.Screen = config.Screen
	r.relay.Resolver, r.relay.Permits, r.relay.Closed = config.Resolver, config.Permits, r.ctx.Done()
	return r
}

func (r *processRuntime) Close() error {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.running.Wait()
	r.relay.Flush(relayStopTime)
	return nil
}

// spawn runs f, which must return soon after r.ctx ends, and has Close wait for it.
func (r *processRuntime) spawn(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() == nil {
		r.running.Go(f)
	} else {
		go f()
	}
}

// criu looks again after a failure, since an operator may have mended it.
func (r *processRuntime) criu() (_ *criu.Tool, err error) {
	r.finding.Lock()
	defer r.finding.Unlock()
	if r.tool == nil {
		if r.tool, err = criu.Find(r.ctx); err == nil && r.tool.Shimmed() {
			r.log.Info("CRIU fails its trial on this machine unaided, so it runs with forktree's compatibility shim")
		}
	}
	return r.tool, err
}

// warnOfCgroups says once if servers get none.
func (r *processRuntime) warnOfCgroups() {
	r.cgroupWarning.Do(func() {
		if err := cgroup.Check(); err != nil {
			r.log.Warn("servers get no cgroups on this node, so their limits are checked only five times a second", "why", err)
		}
	})
}
