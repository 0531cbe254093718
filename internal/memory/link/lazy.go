package link

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image"
)

const (
	maxQueuedRequests = 256
	timingChunks      = 16
)

// runLazy turns the image's faults into requests, and takes in the answers.
func (s *stream) runLazy() {
	f := s.fetch
	img := f.sink.(*image.Image)

	// No clone can start without the code. The bulk streams bring it from the
	// front, so the link takes it from the back until they meet, which also times the link.
	// Every peer does the same, each for itself, so with peers it takes only enough for the timing.
	code, taken := f.manifest.CodeChunks(), 0
	wantCode := func() {
		if taken++; taken > timingChunks && f.peers.Load() > 0 && !f.client.Patient {
			return
		}
		for code--; code >= 0 && img.Want(code); code-- {
		}
	}
	wantCode()

	f.running.Go(func() { s.request(img) })
	s.receive(func(i int) {
		f.faults.answered(i)
		wantCode()
	})
}

// request asks for every chunk that somebody waits for, including those that
// an earlier link left unanswered.
func (s *stream) request(img *image.Image) {
	wants := img.Wants()
	defer wants.Close()
	beat := time.NewTicker(childBeatEvery)
	defer beat.Stop()
	write := s.delayedWriter(s.fetch.client.LazyLatency)
	for {
		var out []byte
		for i, ok := wants.Next(); ok; i, ok = wants.Next() {
			if !img.Has(i) {
				s.fetch.faults.asked(i)
				out = appendWant(out, i, 1)
			}
		}
		if len(out) > 0 {
			write(out)
		}
		select {
		case <-wants.More():
		case <-beat.C:
			write(appendFrame(nil, frameBeat))
		case <-s.ctx.Done():
			return
		}
	}
}

// delayedWriter returns a function that writes after a delay, without holding
// up the writes that follow. Errors are left for the receiver to find.
func (s *stream) delayedWriter(delay time.Duration) func([]byte) {
	if delay <= 0 {
		return func(b []byte) { s.conn.Write(b) }
	}
	type delayed struct {
		frames []byte
		due    time.Time
	}
	queue := make(chan delayed, maxQueuedRequests)
	s.fetch.running.Go(func() {
		for {
			select {
			case d := <-queue:
				s.sleepUntil(d.due)
				s.conn.Write(d.frames)
			case <-s.ctx.Done():
				return
			}
		}
	})
	return func(b []byte) {
		select {
		case queue <- delayed{b, time.Now().Add(delay)}:
		case <-s.ctx.Done():
		}
	}
}

// sleepUntil sleeps in the kernel, because an idle Go process rounds its own
// timers up to a millisecond.
func (s *stream) sleepUntil(due time.Time) {
	for left := time.Until(due); left > 0 && s.ctx.Err() == nil; left = time.Until(due) {
		nap := unix.NsecToTimespec(int64(min(left, 10*time.Millisecond)))
		_ = unix.Nanosleep(&nap, nil) // if interrupted, the loop sleeps the rest
	}
}
