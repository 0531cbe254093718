package sdk

import (
	"context"
	"slices"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// A server has the instance's requests. It is changed only while pinned.
type server struct {
	lanes      []*lane // as many as have been needed at once
	open       int
	aside      int  // handlers that have given their lanes up, and not returned; at most as many as there are lanes
	beganAlone bool // there was no other work when the latest request began
	begun      bool // it has had a request since the init functions, or since the AfterClone hooks
}

var requests server

// A lane runs the handler for one request after another, in one goroutine, which so keeps the stack that it has grown.
type lane struct {
	seat
	goroutine         uint64
	runner            goruntime.Goroutine // the same; none until it has run
	begun             chan struct{}
	request, response []byte
	ctx               context.Context    // of the open request
	cancel            context.CancelFunc // nil if there is none
	pastGrace         bool
}

// mostKeptBytes bounds each buffer that a lane other than the first keeps between requests.
const mostKeptBytes = 64 << 10

func newLane(number int) *lane {
	l := &lane{seat: seat{number: number}, begun: make(chan struct{}, 1)}
	go l.serve()
	return l
}

func (s *server) Begin(number int, size uint32) {
	s.beganAlone = s.open+s.aside == 0 && len(function.flush) == 0 && atRest() && goruntime.NextTimer() == goruntime.Never
	s.begun = true
	s.open++
	for len(s.lanes) <= number {
		s.lanes = append(s.lanes, newLane(len(s.lanes)))
	}
	l := s.lanes[number]
	l.request, l.pastGrace = host.Take(l.request, size), false
	l.ctx, l.cancel = context.WithCancel(baseContext)
	l.begun <- struct{}{}
}

func (s *server) HangUp(number int) {
	if cancel := s.lanes[number].cancel; cancel != nil {
		go cancel() // it takes locks, which a pinned goroutine must not wait for
	}
}

// SetAside gives a lane a new goroutine, and lets the handler that waits go on in the old one, as a normal server would.
// With one lane the program may have no locks, so the handler stays where it is, as if it had panicked there.
// It goes on only if the program turns out to wait for a lock, which the handler may have.
func (s *server) SetAside(number int) {
	l, alone := s.lanes[number], host.Lanes() == 1
	l.pastGrace = true
	if l.cancel == nil || s.aside >= host.Lanes() || !l.runner.Waits() || alone && !goruntime.CanHold() || !l.giveUp() {
		return
	}
	if alone {
		l.runner.Hold()
	}
	close(l.begun)
	s.lanes[number] = newLane(number)
	s.open--
	s.aside++
	host.Answer(number, nil)
}

// giveUp reports false while a part is on its way.
func (s *seat) giveUp() bool { return s.state.CompareAndSwap(seatIdle, seatGivenUp) }

// onlyRunaways reports whether all the work that is left is that of handlers which have had their grace.
func (s *server) onlyRunaways() bool {
	return s.open > 0 && s.beganAlone && !slices.ContainsFunc(s.lanes, func(l *lane) bool { return l.cancel != nil && !l.pastGrace })
}

// handledID returns the id of the request whose handler is the calling goroutine, or nil.
func (s *server) handledID() []string {
	self := goruntime.GoroutineID()
	for _, l := range s.lanes {
		if l.goroutine != self {
			continue
		}
		if id := abi.RequestField(l.request, []byte(abi.RequestIDHeader)); id != nil {
			return []string{string(id)}
		}
	}
	return nil
}

func (l *lane) serve() {
	defer func() {
		if l.cancel != nil { // the handler has called runtime.Goexit
			l.respond(nil)
			go l.serve()
		}
	}()
	l.goroutine, l.runner = goruntime.GoroutineID(), goruntime.Self()
	var number, turn int
	for range l.begun {
		if number = 0; host.Lanes() > 1 {
			number = l.number + 1
		}
		turn = turn%abi.Turns + 1
		goruntime.SetGroup(int(abi.RequestBorrower(number, turn)))
		l.response = handle(l.ctx, &l.seat, function.handler, l.request, l.response[:0])
		l.respond(l.response)
	}
}

func (l *lane) respond(response []byte) {
	l.cancel()
	goruntime.Pin()
	defer goruntime.Unpin()
	l.ctx, l.cancel = nil, nil
	if l.state.Load() == seatGivenUp {
		requests.aside--
		return
	}
	requests.open--
	host.Answer(l.number, response)
	if l.number > 0 && max(cap(l.request), cap(l.response)) > mostKeptBytes {
		l.request, l.response = nil, nil
	}
}
