package dispatch

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A spare is a pool's next clone, restored ahead and frozen. It needs a right, room and memory that no instance
// has. The node goes on reporting those as free, since it ends the spare for whoever wants them.
type spare struct {
	*instance
	source           *Source // under the pool's lock, as are the next
	madeAt, frozenAt time.Time

	ctx    context.Context // that of its start, which ends if it is given up
	cancel context.CancelCauseFunc
	limit  *time.Timer // on its start, not counting the time that it is frozen
	woken  chan struct{}
	gone   chan struct{} // closed once its process is, if it was never woken
}

var errSpareDropped = errors.New("the spare is not wanted any more")

// tendSpare makes a spare or gives it up, with mu held.
func (p *Pool) tendSpare() {
	if !p.node.Spares {
		return
	}
	switch wanted := p.rules.WantsSpare(); {
	case p.spare != nil && (!wanted || !p.spare.follows(p.source()) || p.node.FreeMemory.Load() < p.node.spares.bytes()):
		p.spare.cancel(errSpareDropped)
	case p.spare == nil && wanted && time.Now().After(p.spareAt):
		p.makeSpare()
	}
}

// follows reports whether the spare is what a fork from that source would be.
func (s *spare) follows(source *Source) bool {
	if s.source != source && s.snapshot == source.Snapshot && reflect.DeepEqual(s.source.Function, source.Function) {
		s.source = source
	}
	return s.source == source
}

func (p *Pool) makeSpare() {
	s := &spare{instance: p.newInstance(*p.source()), source: p.source(), woken: make(chan struct{}), gone: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancelCause(p.ctx)
	if !p.node.spares.add(s, p.node.Room, p.node.FreeMemory.Load()) {
		s.cancel(nil)
		p.spareAt = time.Now().Add(instances.MinBackoff)
		return
	}
	p.spare, s.ahead, s.madeAt = s, s, time.Now()
	s.limit = time.AfterFunc(instances.StartLimit, func() { s.cancel(context.DeadlineExceeded) })
	fn := p.source().Function
	p.lives.Go(func() {
		defer s.cancel(nil)
		p.live(s.instance, fn, false)
	})
}

// holdSpare returns the runtime's CloneSpec.Hold. A frozen spare does not keep its image from being
// evicted, and dies with it. So it lets go of the image meanwhile, and replaces unpin afterwards.
func (p *Pool) holdSpare(s *spare, img *image.Image, unpin *func()) func(<-chan struct{}) error {
	return func(gone <-chan struct{}) error {
		(*unpin)()
		*unpin = func() {}
		p.mu.Lock()
		s.frozenAt = time.Now()
		p.mu.Unlock()
		if err := s.await(gone); err != nil {
			return err
		}
		again, release, ok := p.node.Acquire(s.snapshot)
		if ok {
			*unpin = release
		}
		if again != img {
			return errImageGone
		}
		return nil
	}
}

// await returns nil once the spare is woken.
func (s *spare) await(gone <-chan struct{}) error {
	s.limit.Stop()
	select {
	case <-s.woken:
		s.limit.Reset(instances.StartLimit)
		return nil
	case <-gone:
		return errors.New("it died while it was frozen")
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// wakeSpare returns the spare as an instance that is starting, or nil if it cannot be one of that source. It needs mu.
func (p *Pool) wakeSpare(source Source) *instance {
	s := p.spare
	if s == nil || source.Cold || p.wantsTrace(source) || !s.follows(&source) || !p.node.spares.claim(s) {
		return nil
	}
	p.spare, s.saved = nil, cmp.Or(s.frozenAt, time.Now()).Sub(s.madeAt)
	close(s.woken)
	return s.instance
}

// displaceSpares gives up the spares that have the right or the room of an instance
// which has just been added. That must not start until they are gone. It needs mu.
func (p *Pool) displaceSpares() []*spare {
	displaced := p.node.spares.dropBeyond(p.node.Room)
	if p.spare != nil && p.processes() > p.rules.Purse.Usable() {
		p.spare.cancel(errSpareDropped)
		displaced = append(displaced, p.spare)
	}
	return displaced
}

// processes counts all that need a right, with mu held.
func (p *Pool) processes() int {
	if p.spare != nil {
		return len(p.rules.All()) + 1
	}
	return len(p.rules.All())
}

// endSpare is end for one that was never woken.
func (p *Pool) endSpare() {
	s := p.spare
	if context.Cause(s.ctx) != errSpareDropped {
		p.spareAt = time.Now().Add(instances.MaxBackoff)
	}
	p.spare = nil
	p.node.spares.remove(s)
	close(s.gone)
	p.node.Changed(p.function)
}

// A spareSet is all of a node's spares. They are never more than its free room, but for those that are being ended.
type spareSet struct {
	mu       sync.Mutex
	all      []*spare // oldest first
	reserved int64    // the private bytes that they would have as instances
}

func (set *spareSet) bytes() int64 {
	set.mu.Lock()
	defer set.mu.Unlock()
	return set.reserved
}

// add reports whether the node has room and memory for one more.
func (set *spareSet) add(s *spare, room *Room, freeBytes int64) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	if len(set.all) >= room.Free() || set.reserved+s.PrivateBytes > freeBytes {
		return false
	}
	set.all, set.reserved = append(set.all, s), set.reserved+s.PrivateBytes
	return true
}

// claim removes a spare, unless it has been given up.
func (set *spareSet) claim(s *spare) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	if poll.Closed(s.ctx.Done()) {
		return false
	}
	set.removeLocked(s)
	return true
}

func (set *spareSet) remove(s *spare) {
	set.mu.Lock()
	defer set.mu.Unlock()
	set.removeLocked(s)
}

func (set *spareSet) removeLocked(s *spare) {
	set.all, set.reserved = slices.DeleteFunc(set.all, func(other *spare) bool { return other == s }), set.reserved-s.PrivateBytes
}

// dropBeyond gives up the spares for which no room is free, and returns them.
func (set *spareSet) dropBeyond(room *Room) []*spare {
	set.mu.Lock()
	defer set.mu.Unlock()
	dropped := slices.Clone(set.all[:max(0, len(set.all)-room.Free())])
	for _, s := range dropped {
		s.cancel(errSpareDropped)
	}
	return dropped
}
