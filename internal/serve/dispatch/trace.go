package dispatch

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/runtime"
)

// A node that feeds others tells them which chunks requests read now. It sees
// that in a few new clones, which have touched nothing else. At rest none is traced.

const (
	// maxTraced clones find the chunks that are seldom read before a child has the rest.
	maxTraced = 4
	// traceLasts is how long a traced clone says something of the present, if no
	// child has come to ask.
	traceLasts = time.Second
	// burstLasts is how far apart the forks of one spike begin.
	burstLasts = 100 * time.Millisecond
	// The pause between two looks is nine times the last one's length, within these bounds.
	// A look that was only kept from a core must not leave children with an early estimate.
	traceEvery, traceAtLeastEvery = 5 * time.Millisecond, 40 * time.Millisecond
	// A node with no room for a new clone replaces one. That is done at most so often, and
	// only if it has so many, and they start so quickly, that its loss is soon made up for by its children's.
	replaceEvery, replaceAmong, replaceWithin = 5 * time.Second, 4, 300 * time.Millisecond
)

// wantsTrace says whether a fork should be traced, with mu held. A queue is the
// first sign of a spike, and has filled the room with clones before any child
// comes. Tracing slows them a little, so only the likeliest parents act on that sign.
// They do even if the set is known, as it may be about to change. Servers it slows much, so they
// wait for a child where images are copied ahead.
func (p *Pool) wantsTrace(source Source) bool {
	early := source.Stored && p.rules.Ready() > 0 && p.rules.Waiting() > 0 && (!source.CostlyForks || !p.node.Spares)
	return source.Whole && p.source() != nil && source.Snapshot == p.source().Snapshot &&
		(source.Feeding && !source.Measured || early)
}

// beginTrace says whether a new instance is traced, with mu held. It gives up those
// of an earlier burst of forks, since what requests read often changes as a spike begins.
func (p *Pool) beginTrace(in *instance, source Source) bool {
	if !p.wantsTrace(source) {
		return false
	}
	for _, other := range p.traced() {
		other.traced = source.Feeding || in.Started.Sub(other.Started) < burstLasts
	}
	in.traced = len(p.traced()) < maxTraced
	return in.traced
}

func (p *Pool) traced() []*instance {
	return slices.DeleteFunc(slices.Collect(p.instances), func(in *instance) bool { return !in.traced })
}

// makeRoomToTrace retires an instance without streams, of an overloaded pool that would otherwise
// fork none, with mu held.
func (p *Pool) makeRoomToTrace() {
	source := p.source()
	if source == nil || !source.Feeding || source.Measured || !p.wantsTrace(*source) || len(p.traced()) > 0 || p.rules.Mixed() {
		return
	}
	full := p.rules.Ready() >= replaceAmong && p.rules.Ready() == p.rules.Allowed() && p.rules.Waiting() >= p.rules.Ready()
	oldest := slices.IndexFunc(p.rules.All(), func(in *instances.Instance) bool { return in.Ready && in.Streams.Open() == 0 })
	if full && oldest >= 0 && !source.Cold && p.rules.Sizer.StartTime() < replaceWithin && time.Since(p.replacedAt) > replaceEvery {
		p.replacedAt = time.Now()
		p.rules.Retire(p.rules.All()[oldest], instances.Dismissed, "a new clone is to show what requests read now")
	}
}

// follow is called once a traced clone is ready.
func (p *Pool) follow(in *instance, img *image.Image) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !in.traced {
		return
	}
	if p.learnUntil.IsZero() {
		go p.learn(in.snapshot, img)
	}
	p.learnUntil = time.Now().Add(traceLasts)
}

// learn keeps the image's working set current for as long as the node has children.
func (p *Pool) learn(id snapshot.ID, img *image.Image) {
	m := img.Manifest()
	known, _ := img.WorkingSet()
	learner := workset.NewLearner(m.Chunks(), m.Hot.Has, known.Has)
	for pause := traceEvery; p.goesOnLearning(); {
		time.Sleep(pause)
		pause = traceEvery
		tracer, requests := p.nextTraced(id)
		if tracer == nil {
			continue
		}
		began := time.Now()
		if touched := tracer.Touched(); touched != nil {
			added := snapshot.NewBitmap(m.Chunks())
			learner.Observe(touched.Has, requests, added.Set)
			img.AddToWorkingSet(added)
			// A birth and a sample together touch no fewer chunks than one request does.
			img.SetReads(image.Reads{Inside: float32(m.Hot.Count()), Outside: float32(learner.Outside())})
			pause = min(max(traceEvery, 9*time.Since(began)), traceAtLeastEvery)
			p.mu.Lock()
			p.learnUntil = time.Now().Add(traceLasts)
			p.mu.Unlock()
		}
	}
}

func (p *Pool) goesOnLearning() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().Before(p.learnUntil) {
		return true
	}
	p.learnUntil = time.Time{}
	for in := range p.instances {
		in.traced = in.traced && !in.Ready
	}
	return false
}

// nextTraced returns the traced clone that has served the most requests since it
// was last looked at, and how many. It returns nil if there is none, or no child to tell.
func (p *Pool) nextTraced(id snapshot.ID) (tracer runtime.Tracer, requests int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var next *instance
	for _, in := range p.traced() {
		if t, able := in.process.(runtime.Tracer); able && in.Ready && in.snapshot == id && in.unseen > requests {
			next, tracer, requests = in, t, in.unseen
		}
	}
	if next == nil || p.source() == nil || !p.source().Feeding {
		return nil, 0
	}
	next.unseen = 0
	return tracer, requests
}
