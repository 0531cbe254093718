package dispatch

import (
	"time"

	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A host implements instances.Host, as an instance does instances.Process. All of this runs with mu held.
type host struct{ *Pool }

func (h host) Now() time.Duration            { return time.Since(h.born) }
func (h host) Closed() bool                  { return h.ctx.Err() != nil }
func (h host) Room() allot.Room              { return *h.node.Room.state.Load() }
func (h host) Fork(source *instances.Source) { h.fork(source) }
func (h host) Recall() bool                  { return h.recall() }
func (h host) TendSpare()                    { h.tendSpare() }

func (h host) ChangeRoom(share *allot.Share, next allot.Share) bool {
	return h.node.Room.change(share, next)
}

// Load calls the depot outside the pool's lock, which every request takes. It has a lock of its own, and may free images meanwhile.
func (h host) Load(source *instances.Source) {
	if h.loading {
		return
	}
	h.loading = true
	go func() {
		err := sourceOf(source).Load()
		h.mu.Lock()
		defer h.mu.Unlock()
		h.loading = false
		if err != nil {
			h.rules.Fail(err.Error())
		}
	}()
}

func (h host) SetAlarm(after time.Duration) {
	time.AfterFunc(after, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.rules.Alarm() {
			h.node.Changed(h.function)
		}
	})
}

func (in *instance) HasWholeImage() bool { return poll.Closed(in.whole) }

func (in *instance) TakesNext() bool {
	_, able := in.process.(runtime.Pipeliner)
	return able && !in.slow && in.overdue == 0
}

func (in *instance) Abandon() {
	if in.cancelStart != nil {
		in.cancelStart()
	}
}

func (in *instance) Retiring() {
	if in.overdue > 0 && (poll.Closed(in.process.Retiring()) || poll.Closed(in.process.Gone())) {
		in.Retired = runtime.ErrTimeout.Error()
	}
	in.retiredAt = time.Now()
	in.pool.limitStreams(in)
}

// StopIfDone does not wait for a request that is overdue, since nobody waits for that answer.
func (in *instance) StopIfDone() {
	if in.Retired != "" && (!in.Occupied() || in.overdue > 0) {
		in.stopped = true
		in.process.Stop()
	}
}

func (in *instance) GivesStreamsTime() bool { return in.streams.cutOff != nil && !in.streams.hurried }

func (in *instance) CutStreamsShort() {
	in.streams.hurried = true
	in.streams.cutOff.Reset(0)
}
