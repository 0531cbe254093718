package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/manifest"
)

// A Deployer makes all of a run's deploys, on one machine or on many. New data
// comes by an ordinary deploy too, with other settings.
type Deployer struct {
	Scenario *scenario.Scenario
	Policy   policy.Policy
	Examples Examples
	Office   *backoffice.Office
	Checker  *check.Checker
	// Client prefers the scenario's node of that index.
	Client func(node int) *client.Client
	// AtOnce bounds the warm-ups during set-up, where they share a machine. With 0 there is no bound.
	AtOnce int
	// Through, if set, lists the only nodes that warm up servers. A node clones none from a CPU with instructions that its own lacks.
	Through []int

	releases map[int]*release // by the index of the event
	running  sync.WaitGroup

	mu        sync.Mutex
	published []Published
}

// Published is a snapshot that a deploy returned.
type Published struct {
	Function  string    `json:"function"`
	Version   int       `json:"version"` // of its data
	Snapshot  string    `json:"snapshot"`
	StoredOn  []string  `json:"stored_on"`
	WireBytes int64     `json:"wire_bytes"`
	Chunks    int32     `json:"chunks"`
	Ended     time.Time `json:"ended"`
}

// WireBytes is the size of a function's first image.
func WireBytes(published []Published, function string) int64 {
	for _, p := range published {
		if p.Function == function {
			return p.WireBytes
		}
	}
	return 0
}

// A release is a publish event as it is carried out.
type release struct {
	scenario.Release
	cancel    func()        // if it is warmed
	ended     chan struct{} // closed once the rest is set
	published Published
	err       error
}

// SetUp deploys every function, and warms up the releases that ask for it. It returns
// each function's publishers. The deployer must be closed, whatever it returns.
func (d *Deployer) SetUp(ctx context.Context) (publishers [][]string, err error) {
	publishers, d.releases = make([][]string, len(d.Scenario.Functions)), map[int]*release{}
	all, allCtx := errgroup.WithContext(ctx)
	turns := semaphore.NewWeighted(int64(cmp.Or(d.AtOnce, math.MaxInt)))
	deployed := make([]chan struct{}, len(d.Scenario.Functions))
	for i := range deployed {
		deployed[i] = make(chan struct{})
	}
	// A warm-up's samples make calls, so it waits for its callees' deploys.
	inTurn := func(function int, warmUp func() error) error {
		for _, callee := range d.Scenario.Callees(function) {
			select {
			case <-deployed[callee]:
			case <-allCtx.Done():
			}
		}
		if err := turns.Acquire(allCtx, 1); err != nil {
			return err
		}
		defer turns.Release(1)
		return warmUp()
	}
	for i, f := range d.Scenario.Functions {
		first := func() error {
			published, err := d.deploy(allCtx, scenario.Release{Event: scenario.Event{Function: f.Name}, Version: 1}, func() {})
			if err != nil {
				return fmt.Errorf("deploy %s: %w", f.Name, err)
			}
			publishers[i] = published.StoredOn
			close(deployed[i])
			return nil
		}
		all.Go(func() error { return inTurn(i, first) })
		for _, r := range d.Scenario.Releases(f.Name) {
			d.releases[r.Index] = &release{Release: r, cancel: func() {}, ended: make(chan struct{})}
			if r.Warmed {
				all.Go(func() error { return inTurn(i, func() error { return d.warmUp(allCtx, r) }) })
			}
		}
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	return publishers, d.holdReleases(ctx)
}

// warmUp leaves a release's warm-up with the node, by cancelling a deploy of it.
func (d *Deployer) warmUp(ctx context.Context, r scenario.Release) error {
	errHeld := errors.New(labnode.HeldStep)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_, err := d.send(ctx, r, func() { cancel(errHeld) })
	if context.Cause(ctx) != errHeld {
		return fmt.Errorf("warm up the publish of %s at %v: %w", r.Function, r.At, cmp.Or(err, errors.New("the node did not hold it back")))
	}
	return nil
}

// holdReleases has each warmed release deployed as soon as its function's last one has ended, so that it
// waits in the node for its turn. It returns once those that follow none are waiting.
func (d *Deployer) holdReleases(ctx context.Context) error {
	for _, f := range d.Scenario.Functions {
		var last *release
		for _, planned := range d.Scenario.Releases(f.Name) {
			r := d.releases[planned.Index]
			if r.Warmed {
				if err := d.hold(ctx, r, last); err != nil {
					return fmt.Errorf("prepare the publish of %s at %v: %w", r.Function, r.At, err)
				}
			}
			last = r
		}
	}
	return nil
}

func (d *Deployer) hold(ctx context.Context, r, after *release) error {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	r.cancel = cancel
	held := make(chan struct{})
	d.running.Go(func() {
		defer close(r.ended)
		if after != nil {
			select {
			case <-after.ended:
			case <-lasting.Done():
			}
		}
		r.published, r.err = d.deploy(lasting, r.Release, sync.OnceFunc(func() { close(held) }))
	})
	if after != nil {
		return nil
	}
	select {
	case <-held:
		return nil
	case <-r.ended:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Publish carries out the event of that index. A warmed one also needs its turn, in the nodes' switches.
func (d *Deployer) Publish(ctx context.Context, event int) (Published, error) {
	r := d.releases[event]
	if !r.Warmed {
		r.published, r.err = d.deploy(ctx, r.Release, func() {})
		close(r.ended)
	}
	stop := context.AfterFunc(ctx, r.cancel)
	defer stop()
	<-r.ended
	return r.published, r.err
}

// Close ends the deploys that still wait.
func (d *Deployer) Close() {
	for _, r := range d.releases {
		r.cancel()
	}
	d.running.Wait()
}

// Published lists what the deploys have returned so far, in that order.
func (d *Deployer) Published() []Published {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.published)
}

// deploy is send, with a record of it.
func (d *Deployer) deploy(ctx context.Context, r scenario.Release, held func()) (Published, error) {
	began := time.Now()
	published, err := d.send(ctx, r, held)
	d.Checker.Deploy(check.Deploy{
		Function: r.Function, Version: uint64(r.Version), Snapshot: published.Snapshot, Began: began, Ended: time.Now(),
	})
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.published = append(d.published, published)
	}
	return published, err
}

// nodeFor gives each function a different node to be deployed through, as far as there are nodes.
func (d *Deployer) nodeFor(function int) int {
	nodes := d.Scenario.Fleet.SpreadNodes(d.Scenario.Fleet.NodeCount())
	if len(d.Through) > 0 && d.Scenario.Functions[function].Runtime.IsServer() {
		nodes = slices.DeleteFunc(nodes, func(node int) bool { return !slices.Contains(d.Through, node) })
	}
	return nodes[function%len(nodes)]
}

func (d *Deployer) send(ctx context.Context, r scenario.Release, held func()) (Published, error) {
	index := d.Scenario.FunctionIndex(r.Function)
	f, node := d.Scenario.Functions[index], d.nodeFor(index)
	got, err := d.Client(node).Deploy(ctx, d.manifest(f, r), d.Examples[f.Runtime].Artifact, func(step string, _, _ int64) {
		if step == labnode.HeldStep {
			held()
		}
	})
	return Published{r.Function, r.Version, got.GetSnapshot(), got.GetStoredOn(), got.GetWireBytes(), got.GetChunks(), time.Now()}, err
}

// AnswerWithin is the longest that the third promise allows any of the functions.
func (d *Deployer) AnswerWithin() (longest time.Duration) {
	for _, f := range d.Scenario.Functions {
		fn := configure(d.Examples[f.Runtime].Manifest, d.Scenario, f, scenario.Release{})
		longest = max(longest, fn.Deadline+fn.Timeout+time.Second)
		if f.WaitingRoom { // a buyer who is in may be held for up to the timeout
			longest = max(longest, fn.Deadline+2*fn.Timeout+time.Second)
		}
	}
	return longest
}

func (d *Deployer) manifest(f scenario.Function, r scenario.Release) manifest.Function {
	fn := configure(d.Examples[f.Runtime].Manifest, d.Scenario, f, r)
	if r.Warmed {
		fn.Env[labnode.TurnVariable] = strconv.Itoa(r.Turn)
	}
	d.Office.Configure(&fn)
	d.Policy.Configure(&fn)
	return fn
}
