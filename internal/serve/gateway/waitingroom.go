package gateway

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/lobby"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/cookie"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

const (
	roomCookie = "forktree-room"
	// RoomHeader says "waiting" on the room's own answers, and "done" on the function's last one to a buyer. On a request,
	// "ask" is a waiting page's question, and "queue" makes a rehearsal's request wait like a buyer's.
	RoomHeader = "Forktree-Room"
	// WaitHeader has the seconds that a buyer should expect to wait.
	WaitHeader = "Forktree-Wait"
	// longestHold is how long the request of a buyer who is in may be tried again, unless the function's timeout is shorter.
	longestHold = 10 * time.Second
)

// A WaitingRoom is one function's on this node. Package room makes its decisions.
type WaitingRoom struct {
	function string
	gateway  *Gateway
	signer   *cookie.Signer
	page     atomic.Pointer[page]

	mu        sync.Mutex
	decisions *room.Room
	rules     room.Rules
	counters  RoomCounters
	waits     [len(waitBounds)]uint64
	newcomers fair.Limiter
	callsSeen map[*Function]callCounts
}

// roomState is what waiting rooms keep of a Function.
type roomState struct {
	room atomic.Pointer[WaitingRoom] // nil unless it has one
	// surveyedAt is when a room last counted it among its callees. The calls are those made to it for any room's buyers.
	surveyedAt       atomic.Int64
	calls, slowCalls atomic.Uint64
}

// behindRoom reports whether the function works for buyers who have been through a waiting room, its own or a caller's.
func (f *Function) behindRoom() bool {
	at := time.Duration(f.surveyedAt.Load())
	return f.room.Load() != nil || at > 0 && f.gateway.now() < at+longestHold
}

// syncRoom follows a new manifest. A room that stays on keeps its queue.
func (f *Function) syncRoom(spec *manifest.Function) {
	g, settings, w := f.gateway, &spec.WaitingRoom, f.room.Load()
	if !settings.On {
		f.room.Store(nil)
		return
	}
	if w == nil {
		decisions := room.New(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
		w = &WaitingRoom{function: spec.Name, gateway: g, signer: g.signer(roomCookie, spec.Name), decisions: decisions}
	}
	w.page.Store(newPage(settings.Page))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rules.Opens, w.rules.Idle, w.rules.MaxActive, w.rules.MaxRate = 0, settings.Idle, settings.MaxActive, float64(settings.MaxRate)/60
	if !settings.Opens.IsZero() {
		w.rules.Opens = time.Duration(settings.Opens.UnixNano())
	}
	w.setRules()
	f.room.Store(w)
}

func (w *WaitingRoom) setRules() {
	agreed := w.gateway.options.Passes.Now
	if agreed == nil {
		agreed = time.Now
	}
	w.decisions.SetRules(w.gateway.now(), time.Duration(agreed().UnixNano()), w.rules)
}

func roomsOf(functions map[string]*Function) (rooms []*WaitingRoom) {
	for _, f := range functions {
		if w := f.room.Load(); w != nil {
			rooms = append(rooms, w)
		}
	}
	slices.SortFunc(rooms, func(a, b *WaitingRoom) int { return strings.Compare(a.function, b.function) })
	return rooms
}

// WaitingRooms returns those of the functions that have one, by name.
func (g *Gateway) WaitingRooms() []*WaitingRoom { return g.directory.Load().rooms }

// Function is the name of the room's.
func (w *WaitingRoom) Function() string { return w.function }

// A Callee is a function that a room's function calls, itself or by way of others.
type Callee struct {
	*Function
	Growing bool // it is getting more instances, so that its slow calls are no reason to admit fewer
}

type callCounts struct{ all, slow uint64 }

// Survey takes what room.Rules has of the fleet and the function.
func (w *WaitingRoom) Survey(nodes int, capacity float64, atMost bool, callees []Callee) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rules.Nodes, w.rules.Capacity, w.rules.AtMost = nodes, capacity, atMost
	w.setRules()
	seen := make(map[*Function]callCounts, len(callees))
	for _, c := range callees {
		counts := callCounts{slow: c.slowCalls.Load(), all: c.calls.Load()}
		if before, known := w.callsSeen[c.Function]; known && !c.Growing {
			w.decisions.CountCalls(int64(counts.all-before.all), int64(counts.slow-before.slow))
		}
		seen[c.Function] = counts
		c.surveyedAt.Store(int64(w.gateway.now()))
	}
	w.callsSeen = seen
}

// Tell is room.Room.Tell.
func (w *WaitingRoom) Tell(link room.Link) room.Word {
	w.mu.Lock()
	defer w.mu.Unlock()
	word := w.decisions.Tell(w.gateway.now(), link)
	word.Function = w.function
	return word
}

// Hear is room.Room.Hear.
func (w *WaitingRoom) Hear(from string, link room.Link, word *room.Word) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.decisions.Hear(w.gateway.now(), from, link, word)
}

// Busy is room.Room.Busy.
func (w *WaitingRoom) Busy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.decisions.Busy()
}

// Room describes the function's queue in the whole fleet. It is zero if there is no waiting room.
func (f *Function) Room() room.Outlook {
	w := f.room.Load()
	if w == nil {
		return room.Outlook{}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.decisions.Outlook(f.gateway.now())
}

var waitBounds = [...]time.Duration{0, 10 * time.Second, time.Minute, 5 * time.Minute, 15 * time.Minute, time.Hour}

// RoomCounters count what a waiting room has done on this node.
type RoomCounters struct {
	Queued, Polls, Admitted uint64                   // places given, answers that said to wait, and passes given
	Waited                  time.Duration            // by the admitted, in all
	Within                  map[time.Duration]uint64 // how many of them waited no longer than each bound
}

// RoomCounters are zero if the function has no waiting room.
func (f *Function) RoomCounters() RoomCounters {
	w := f.room.Load()
	if w == nil {
		return RoomCounters{}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	counters := w.counters
	counters.Within = map[time.Duration]uint64{}
	for i, bound := range waitBounds {
		counters.Within[bound] = w.waits[i]
	}
	return counters
}

// A buyer is what a request has shown to a waiting room, and been told by it.
type buyer struct {
	room *WaitingRoom // nil if the request has passed through none
	room.Verdict
	badge room.Badge
	scope cookieScope
	metAt time.Duration
	// calling says that it is a call of a function that is behindRoom.
	calling bool
}

// meet takes a client's request to the function's waiting room, if it has one. A problem ends the request.
func (f *Function) meet(x *Exchange, uri string, from sender, client fair.Client, spec *manifest.Function) *problem {
	w := f.room.Load()
	if x.buyer.room = nil; w == nil || x.call != nil || spec.WaitingRoom.Exempts(uri) || x.isPreflight() {
		return nil
	}
	wish := x.request.Header.Peek(RoomHeader)
	if from.rehearsal && string(wish) != "queue" {
		return nil
	}
	var buffer [cookie.MaxPayload]byte
	payload, former, _ := x.findCookie(w.signer, buffer[:0])
	b, home, now := &x.buyer, homeOf(from), f.gateway.now()
	b.badge, b.scope, b.metAt = room.ParseBadge(payload), f.scopeOf(x, uri, from), now

	w.mu.Lock()
	defer w.mu.Unlock()
	if b.badge.Kind == room.None && spec.RateLimit > 0 { // or one client could draw any number of places
		if _, ok := w.newcomers.Reserve(now, client, time.Second/time.Duration(spec.RateLimit), time.Second); !ok {
			return rateLimited
		}
	}
	if string(wish) != "ask" {
		b.Verdict = w.decisions.Meet(now, &b.badge, home, former)
	} else if verdict, send := w.decisions.Ask(now, &b.badge, home, former); send {
		return mayEnter
	} else {
		b.Verdict = verdict
	}
	switch b.room = w; b.Action {
	case room.Wait:
		return waiting
	case room.Refuse:
		return sharedPass
	}
	return nil
}

// isPreflight reports whether a browser asks leave for a request from another origin. It sends no cookie then, even for a buyer who is in.
// One with a body is no browser's, and a server that ignores the method would take it for an order.
func (x *Exchange) isPreflight() bool {
	return x.request.Header.IsOptions() && x.length == 0 && len(x.request.Header.Peek("Access-Control-Request-Method")) > 0
}

// homeOf is the same on every node. Each request of a rehearsal has a key of its own.
func homeOf(from sender) room.Home {
	if from.rehearsal {
		return 0
	}
	if len(from.key) > 0 {
		return room.Home(crc32.ChecksumIEEE(from.key))
	}
	const odd = 0x9e3779b97f4a7c15
	ip := lobby.Subscriber(from.ip).As16()
	return room.Home((binary.BigEndian.Uint64(ip[:8])*odd + binary.BigEndian.Uint64(ip[8:])) * odd >> 32)
}

// placeOrHold is place, for a request that has entered here. One for a buyer who is in is tried until there is room, since late is better than thrown out.
func (f *Function) placeOrHold(
	ctx context.Context, x *Exchange, request exchange.Request, due time.Time, repeatable bool,
) (answer dispatch.Answer, trouble *problem) {
	w := x.buyer.room
	if !x.buyer.calling && (w == nil || x.buyer.Action != room.Enter) {
		return f.place(ctx, x.response, request, route.Client, due, repeatable)
	}
	var body *onceBody
	if request.Body != nil {
		body = &onceBody{Body: request.Body}
		request.Body = body
	}
	spec, began, holding := f.spec.Load(), time.Now(), false
	hold := min(spec.Timeout, longestHold)
	if x.buyer.calling {
		defer func() {
			if f.calls.Add(1); holding || answer.Ran > 0 && time.Since(began)-answer.Ran > spec.Deadline/8 {
				f.slowCalls.Add(1)
			}
		}()
	}
	for pause := min(spec.Deadline/16, 20*time.Millisecond); ; pause = min(pause*3/2, 250*time.Millisecond) {
		if b := request.Bond; b != nil { // the hold's last second is longer than any pause, so one try always gives way
			b.Insists = f.revisions.Load().hasShare(b.Revision) && time.Since(began) < (hold-time.Second)*2/3
		}
		answer, trouble = f.place(ctx, x.response, request, route.Client, due, repeatable)
		if trouble != overloaded && trouble != overShare {
			return answer, trouble
		}
		if trouble == overloaded && !holding {
			if holding = true; w != nil {
				w.do((*room.Room).Hold)
				defer w.do((*room.Room).Release)
			}
		}
		if g := f.gateway; body != nil && body.touched.Load() || g.budget.tight() || g.givenUp.Load() || f.noSnapshot.Load() {
			return answer, trouble
		}
		select {
		case <-time.After(pause/2 + rand.N(pause)):
		case <-ctx.Done():
			return answer, hungUp
		}
		if time.Since(began) > hold {
			return answer, trouble
		}
		if request.Bond != nil && time.Since(began) > hold/3 {
			request.Bond = request.Bond.AsOverdue()
		}
		due = time.Now().Add(spec.Deadline)
	}
}

func (w *WaitingRoom) do(step func(*room.Room)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	step(w.decisions)
}

// welcome comes before a function's answer is sent. It gives, renews or ends the buyer's pass.
func (x *Exchange) welcome(head abi.Response) {
	b, w := &x.buyer, x.buyer.room
	if w == nil {
		return
	}
	done := slices.ContainsFunc(head.Header, func(field abi.Field) bool {
		return strings.EqualFold(field.Name, RoomHeader) && strings.EqualFold(field.Value, "done")
	})
	if b.room = nil; b.Action == room.Enter && !b.Give && !done {
		return
	}
	now := b.metAt + x.passage.took // which spares a look at the clock
	w.mu.Lock()
	if b.Action == room.Knock {
		w.countAdmitted(w.decisions.Admit(now, &b.badge))
	}
	life := w.decisions.Life(&b.badge)
	if done {
		w.decisions.Leave(now, &b.badge)
		b.badge, life = room.Badge{}, -1
	}
	w.mu.Unlock()
	x.giveBadge(w, life)
}

func (w *WaitingRoom) countAdmitted(waited time.Duration) {
	w.counters.Admitted++
	w.counters.Waited += waited
	for i, bound := range waitBounds {
		if waited <= bound {
			w.waits[i]++
		}
	}
}

func (x *Exchange) giveBadge(w *WaitingRoom, life time.Duration) {
	var buffer [cookie.MaxPayload]byte
	x.setCookie(w.signer, x.buyer.badge.Append(buffer[:0]), x.buyer.scope, life)
}

// answerForRoom reports whether a request's problem was one for the waiting room to answer, which it then has.
func (f *Function) answerForRoom(x *Exchange, trouble *problem, id abi.Field) bool {
	b, w := &x.buyer, x.buyer.room
	b.room = nil
	if trouble == mayEnter {
		x.answer(abi.Response{Status: trouble.status}, id, abi.Field{Name: "Cache-Control", Value: "no-store"})
		return true
	}
	unused := w != nil && b.Action == room.Knock && !trouble.mayHaveRun
	if unused {
		w.do((*room.Room).Unused)
	}
	turnedAway := unused && (trouble == overloaded && !f.noSnapshot.Load() || trouble == overShare)
	if trouble != waiting && !turnedAway {
		return false
	}
	w.mu.Lock()
	if turnedAway {
		f.refused.Add(1) // it was demand, but the buyer is not lost
		b.Verdict = w.decisions.TurnAway(w.gateway.now(), &b.badge)
	}
	if w.counters.Polls++; b.Drew {
		w.counters.Queued++
	}
	life, quiet := w.decisions.Life(&b.badge), !w.decisions.Busy()
	w.mu.Unlock()
	if quiet {
		w.gateway.wake(w.function)
	}
	if b.Give {
		x.giveBadge(w, life)
	}
	f.gateway.logProblem(x, f, dispatch.Answer{}, waiting)
	if x.skipArrivedBody(); b.Delay > 0 && !w.gateway.budget.tight() {
		x.account.pause(b.Delay)
	}
	x.tellToWait(w.page.Load(), id)
	return true
}
