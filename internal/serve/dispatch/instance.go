package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	// coldSampleTries is how often a replica may miss it, since it has yet to compile its code.
	coldSampleTries = 100
	// samplePause is how much longer a server is left alone after each further failure.
	samplePause = 500 * time.Millisecond
)

var errImageGone = errors.New("the image is gone")

// Info describes an instance.
type Info struct {
	ID, Function, Snapshot string
	Mode                   string // local, lazy, full or cold
	Parent                 string // the node's own name for a local fork, and empty for a replica
	PID                    int
	Ready                  bool
	Started                time.Time
}

// An instance holds a right and room from before its process exists until after
// that is gone. Its fields are under the pool's lock.
type instance struct {
	instances.Instance
	pool *Pool
	// These are as in Info.
	ID, Mode, Parent string
	PID              int
	Started          time.Time

	snapshot   snapshot.ID
	growth     pool.Growth
	process    runtime.Instance
	saved      time.Duration // of its start, by having been a spare
	ahead      *spare        // set from the beginning, if it is or was one
	whole      <-chan struct{}
	slow       bool // nothing is lined up behind what it is doing now
	overdue    int  // requests that ran past their timeout, and still have lanes
	idempotent bool // as its own revision says
	traced     bool // it shows, or will, what requests read
	unseen     int  // requests that it has served since its trace was looked at

	cancelStart context.CancelFunc // nil until its start has begun

	metrics *ownMetrics // nil if it has none
	aside   chan error  // nil unless it is for one direct request, which hears here how its start went

	directWatch *time.Timer // set while a direct request has its only lane

	chart

	limits    streamLimits
	streams   openStreams
	retiredAt time.Time
	stopped   bool
}

// Instances describes all but a spare.
func (p *Pool) Instances() []Info {
	p.mu.Lock()
	defer p.mu.Unlock()
	infos := make([]Info, 0, len(p.rules.All()))
	for in := range p.instances {
		infos = append(infos, in.info())
	}
	return infos
}

func (in *instance) info() Info {
	return Info{
		ID: in.ID, Function: in.pool.function, Snapshot: in.Snapshot, Mode: in.Mode, Parent: in.Parent,
		PID: in.PID, Ready: in.Ready, Started: in.Started,
	}
}

func instanceOf(in *instances.Instance) *instance {
	if in == nil {
		return nil
	}
	return in.Process.(*instance)
}

// instances yields all but a spare, with mu held.
func (p *Pool) instances(yield func(*instance) bool) {
	for _, in := range p.rules.All() {
		if !yield(instanceOf(in)) {
			return
		}
	}
}

// AsCold returns the source as one of replicas.
func (s Source) AsCold() Source {
	s.Cold, s.StartTime, s.CopyBytes, s.CostlyForks = true, s.Function.Start.Took, s.Function.Start.Bytes, true
	return s
}

func (s Source) privateBytes() int64 { return s.CopyBytes + s.Function.DirtyBudgetBytes }

func (p *Pool) newInstance(source Source) *instance {
	in := &instance{pool: p, snapshot: source.Snapshot, idempotent: source.Function.Idempotent}
	in.ID = fmt.Sprintf("%s-%012x", p.node.Name, rand.Uint64()>>16)
	in.metrics = p.newOwnMetrics(in, source.Function, source.Revision)
	lanes := source.Function.Lanes()
	in.Instance = instances.Instance{
		Process: in, Name: in.ID, Snapshot: source.Snapshot.String(), PrivateBytes: source.privateBytes(),
		Lanes: lanes, Concurrency: cmp.Or(source.Concurrency, float64(lanes)),
	}
	return in
}

// fork starts an instance, with mu held and its room taken.
func (p *Pool) fork(from *instances.Source) {
	source := *sourceOf(from)
	if _, expires := source.Function.Expiry(); expires && !source.Cold && !source.Function.ClonedAt(p.node.Now()) {
		source = source.AsCold() // it has expired since the pool was given it
	}
	in := p.wakeSpare(source)
	if in == nil {
		in = p.newInstance(source)
	}
	in.Mode, in.Parent, in.Started = source.Mode, source.Parent, time.Now()
	traced := !source.Cold && p.beginTrace(in, source)
	if source.Cold {
		in.Mode, in.Parent = event.ModeCold, ""
	} else if source.Mode == "" || p.rules.ForksLocally(from) {
		in.Mode, in.Parent = event.ModeLocal, p.node.Name
	}
	p.rules.Add(&in.Instance)
	p.log(in, event.Event{Kind: event.InstanceStarted, Mode: in.Mode, Parent: in.Parent})
	if in.ahead == nil {
		p.launch(in, source.Function, traced)
	}
}

// launch gives an instance that the rules have taken its process, with mu held.
func (p *Pool) launch(in *instance, fn manifest.Function, traced bool) {
	displaced := p.displaceSpares()
	p.lives.Go(func() {
		for _, s := range displaced {
			<-s.gone
		}
		p.live(in, fn, traced)
	})
}

// live is an instance's whole life.
func (p *Pool) live(in *instance, fn manifest.Function, traced bool) {
	img, unpin, ok := p.node.Acquire(in.snapshot)
	if !ok {
		p.end(in, errImageGone)
		return
	}
	defer func() { unpin() }()
	wholeAtBirth := poll.Closed(img.Whole())

	start, limit, tries := p.node.Runtime.Clone, instances.StartLimit, instances.SampleTries
	if in.ahead == nil && in.Mode == event.ModeCold {
		start, limit, tries = p.startReplica, instances.StartLimit+fn.WarmupTimeout, coldSampleTries
	}
	ctx, cancel := context.WithTimeout(p.ctx, limit)
	defer cancel()
	p.mu.Lock()
	in.cancelStart = cancel
	p.mu.Unlock()
	spec := runtime.CloneSpec{ID: in.ID, Function: fn, Image: img, Trace: traced, Grow: func(bytes int64) bool { return p.grow(in, bytes) }}
	spec.Yield = p.allowance().StartsYield()
	if in.ahead != nil {
		ctx, spec.Hold = in.ahead.ctx, p.holdSpare(in.ahead, img, &unpin)
	}
	spec.MustDeclare, spec.Judged = true, func(lacks string) { p.judged(in, lacks) }
	spec.AskRunning = p.askRunning
	process, err := start(ctx, spec)
	if errors.Is(err, runtime.ErrUndeclaredCall) && ctx.Err() == nil {
		tries = coldSampleTries
		ctx, cancel = context.WithTimeout(p.ctx, instances.StartLimit+fn.WarmupTimeout)
		defer cancel()
		p.mu.Lock()
		in.cancelStart = cancel
		p.mu.Unlock()
		process, err = p.standIn(ctx, in, spec, err)
	}
	if err != nil {
		p.end(in, err)
		return
	}
	defer context.AfterFunc(p.ctx, process.Kill)()
	p.mu.Lock()
	in.process, in.whole, in.PID = process, img.Whole(), process.PID()
	in.prepareStreams(fn)
	p.mu.Unlock()

	p.readBaseline(in)
	hasWork := len(fn.ReachableHosts())+len(fn.Databases) > 0 // its hook or a timer may have taken some from a host
	proven := endIfGivenUp(ctx, process, hasWork)
	sample, err := prove(ctx, process, fn, img.Whole(), tries)
	err = cmp.Or(proven(), err)
	if settler, ok := process.(runtime.Settler); ok && err == nil {
		err = settler.Settle(ctx)
	}
	if err == nil {
		err = p.awaitPages(ctx, in)
	}
	if err != nil && hasWork {
		process.Stop()
	} else if err != nil {
		process.Kill()
	} else if in.aside != nil {
		p.log(in, event.Event{Kind: event.InstanceReady, Mode: in.Mode, Took: time.Since(in.Started)})
		in.aside <- nil
	} else {
		p.admit(in, sample, wholeAtBirth)
		p.follow(in, img)
		select {
		case <-process.Retiring():
			p.replace(in)
		case <-process.Gone():
		}
	}
	<-process.Gone()
	p.noteFate(in)
	if work := process.CutOff(); work != "" {
		p.log(in, event.Event{Kind: event.WorkCutOff, Reason: work})
	}
	p.end(in, err)
}

// startReplica waits for the whole image, which a clone need not.
func (p *Pool) startReplica(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	select {
	case <-spec.Image.Whole():
		spec.History = p.node.History
		return p.node.Runtime.Start(ctx, spec)
	case <-spec.Image.Lost():
		return nil, spec.Image.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// grow sets more of the node's memory aside for an instance, if it has that to spare.
func (p *Pool) grow(in *instance, bytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.node.FreeMemory.Add(-bytes) < 0 {
		return false
	}
	in.PrivateBytes += bytes
	return true
}

// replace retires an instance at its own wish. Its successor starts at once, if
// there is a right and room for both.
func (p *Pool) replace(in *instance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.retire(in, "it asked to be replaced; `forktree logs` says why")
	p.rules.Reconcile()
	p.node.Changed(p.function)
}

// endIfGivenUp ends a start whose ctx is cancelled, without waiting for its sample: that may be waiting for a callee,
// which waits for this very room. Call the result after the sample. It returns an error if the process is ending.
func endIfGivenUp(ctx context.Context, process runtime.Instance, withGrace bool) func() error {
	givenUp := func() bool { return errors.Is(ctx.Err(), context.Canceled) }
	stop := context.AfterFunc(ctx, func() {
		switch hurrier, ok := process.(runtime.Hurrier); {
		case !givenUp():
		case ok && withGrace:
			hurrier.Hurry()
		default:
			process.Kill()
		}
	})
	return func() error {
		if !stop() && givenUp() {
			return ctx.Err()
		}
		return nil
	}
}

// prove runs the sample until it is answered within the deadline, and not with 5xx.
// A buyer's request should not be the one that waits for a new clone's first pages.
func prove(ctx context.Context, process runtime.Instance, fn manifest.Function, whole <-chan struct{}, mostTries int) (time.Duration, error) {
	for tries, failures := 0, 0; ; {
		if poll.Closed(whole) {
			tries++
		}
		var began time.Time
		response, call, err := calls.SendSample(ctx, func(ctx context.Context) ([]byte, error) {
			began = time.Now()
			return process.Invoke(ctx, nil, fn.SampleRequest())
		})
		if err != nil {
			return 0, fmt.Errorf("the sample request failed: %w", err)
		}
		took := time.Since(began)
		// A pool may spend a request on finding each of its connections dead.
		if answer, _ := abi.ParseResponse(response); answer.Status >= http.StatusInternalServerError {
			if failures++; failures == instances.SampleTries || call.Passing() { // which has had its tries
				return 0, call.Explain(fmt.Errorf("the sample request was answered with %d", answer.Status))
			}
			if fn.Runtime == manifest.RuntimeProcess { // which may be shedding load, or about to reconnect
				poll.Sleep(ctx, time.Duration(failures-1)*samplePause)
			}
			continue
		}
		if took <= fn.Deadline {
			return took, nil
		}
		if tries >= mostTries || ctx.Err() != nil {
			return 0, fmt.Errorf("the sample request takes %v; raise the manifest's deadline above %v", took.Round(time.Millisecond), fn.Deadline)
		}
	}
}

// awaitPages holds back a clone that was started early. It has answered the sample,
// but other requests read other pages.
func (p *Pool) awaitPages(ctx context.Context, in *instance) error {
	p.mu.Lock()
	early := p.early
	p.mu.Unlock()
	if early != nil {
		select {
		case <-early:
		case <-in.whole:
		case <-ctx.Done():
		case <-in.process.Gone():
			return errors.New("its process died while its pages were on their way")
		}
	}
	return nil
}

func (p *Pool) admit(in *instance, sample time.Duration, wholeAtBirth bool) {
	took := time.Since(in.Started)
	p.log(in, event.Event{Kind: event.InstanceReady, Mode: in.Mode, Took: took})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Admit(&in.Instance, took+in.saved, sample, wholeAtBirth)
	p.node.Changed(p.function)
}

// retire takes a faulty instance out of service, with mu held. A busy one is
// stopped when its request ends.
func (p *Pool) retire(in *instance, why string) {
	p.rules.Retire(&in.Instance, instances.Faulty, why)
}

// end gives back the right and the room of an instance that has no process.
// startErr is set if it never became ready.
func (p *Pool) end(in *instance, startErr error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if in.ahead != nil && in.ahead == p.spare {
		p.endSpare()
		return
	}
	var failure string
	if startErr != nil {
		failure = startErr.Error()
	}
	if startErr != nil && in.aside != nil {
		in.aside <- startErr
	}
	p.rules.Remove(&in.Instance, failure)
	p.log(in, event.Event{Kind: event.InstanceGone, Reason: in.Retired})
	p.rules.Reconcile()
	p.node.Changed(p.function)
}

func (p *Pool) log(in *instance, e event.Event) {
	e.Function, e.Snapshot, e.Instance = p.function, in.Snapshot, in.ID
	p.node.Log(e)
}
