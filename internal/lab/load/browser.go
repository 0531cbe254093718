package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strconv"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const (
	// mostReports is how many may wait for the generator's loop. Beyond it their goroutines wait.
	mostReports = 4096
	// mostRedials bounds the new connections for a request that old ones have declined.
	mostRedials = 2
	// sharedRequests is how many share a connection if their function has no browsers. A gateway allows 250 at once.
	sharedRequests = 200
)

// browsers carry all requests in a scenario where any come from browsers, since the gateways then speak only TLS.
// Each request has a goroutine, which reports back to the generator's loop.
type browsers struct {
	ctx       context.Context
	cancel    context.CancelFunc
	reports   chan func()
	unheard   int // reports that are still to come
	timer     *time.Timer
	addresses *rand.Rand
	thinking  map[entrance][]*browser // the longest first; at most the rate times the time to think
	lines     map[*line]bool
}

type entrance struct{ function, node int }

// A browser makes several requests. It keeps its connection while that lasts, even to a node that has fallen silent.
type browser struct {
	address    netip.Addr
	left, open int           // requests that it has yet to make, and that are not yet scored
	nextAt     time.Duration // of the scenario
	line       *line
}

func newBrowsers(job Job) *browsers {
	ctx, cancel := context.WithCancel(context.Background())
	return &browsers{
		ctx: ctx, cancel: cancel, reports: make(chan func(), mostReports), timer: time.NewTimer(0),
		addresses: job.Scenario.Rand(fmt.Sprint("addresses of ", job.Share)), thinking: map[entrance][]*browser{}, lines: map[*line]bool{},
	}
}

// choose gives a request to the browser that has thought long enough, or else to a new one. So the requests keep the scenario's rate.
func (all *browsers) choose(a scenario.Arrival, habit scenario.Buyers) *browser {
	at := entrance{a.Function, a.Node}
	var b *browser
	if waiting := all.thinking[at]; len(waiting) > 0 && waiting[0].nextAt <= a.Due {
		b, all.thinking[at] = waiting[0], waiting[1:]
	} else {
		// An address is only ever named, and never dialled.
		n := all.addresses.Uint32()
		b = &browser{address: netip.AddrFrom4([4]byte{11 + byte(n>>24)%64, byte(n >> 16), byte(n >> 8), byte(n)}), left: cmp.Or(habit.Requests, sharedRequests)}
	}
	if b.left, b.open, b.nextAt = b.left-1, b.open+1, a.Due+habit.Think; b.left > 0 {
		all.thinking[at] = append(all.thinking[at], b)
	}
	return b
}

// scored lets a browser leave after its last request.
func (all *browsers) scored(b *browser) {
	if b.open--; b.left+b.open == 0 {
		all.hangUp(b)
	}
}

func (all *browsers) hangUp(b *browser) {
	if l := b.line; l != nil {
		b.line, l.retired = nil, true
		all.closeIfUnused(l)
	}
}

func (all *browsers) closeIfUnused(l *line) {
	if l.retired && l.users == 0 {
		delete(all.lines, l)
		go l.close()
	}
}

// wait takes in reports until one has come and no more are ready, or until the timeout.
func (all *browsers) wait(timeout time.Duration) {
	if len(all.reports) == 0 && timeout > 0 {
		all.timer.Reset(timeout)
		select {
		case take := <-all.reports:
			take()
		case <-all.timer.C:
		}
	}
	for range len(all.reports) {
		(<-all.reports)()
	}
}

func (all *browsers) shutDown() {
	for all.cancel(); all.unheard > 0; {
		(<-all.reports)()
	}
	for l := range all.lines {
		l.close()
	}
}

// ask runs work in a goroutine while the node owes an answer. The loop then calls what that returns.
func (g *generator) ask(n *node, work func() (then func())) {
	if n.owed == 0 {
		n.quietSince = g.now()
	}
	n.owed++
	g.browsers.unheard++
	go func() {
		then := work()
		g.browsers.reports <- func() {
			n.owed--
			g.browsers.unheard--
			then()
		}
	}()
}

func (g *generator) heardFrom(n *node) { g.heard, n.health, n.quietSince = true, healthy, g.now() }

func (g *generator) openLine(n *node, from netip.Addr, patience time.Duration) *line {
	l := &line{node: n, opened: make(chan struct{})}
	g.browsers.lines[l] = true
	g.summary.PeakConnections = max(g.summary.PeakConnections, len(g.browsers.lines))
	g.ask(n, func() func() {
		ctx, cancel := context.WithTimeout(g.browsers.ctx, patience)
		defer cancel()
		l.open(ctx, netip.AddrPortFrom(from, 49152), n.addr)
		return func() {
			if l.err == nil {
				g.heardFrom(n)
			}
		}
	})
	return l
}

// greet is a health check. Only a node that runs can shake hands.
func (g *generator) greet(n *node) {
	n.probes++
	l := g.openLine(n, n.addr.Addr(), probePatience)
	g.ask(n, func() func() {
		l.close()
		return func() {
			n.probes--
			n.open = n.want // there is no pool to fill
			if delete(g.browsers.lines, l); wasRefused(l.err) {
				g.refused(n, l.err)
			}
		}
	})
}

func wasRefused(err error) bool {
	return err != nil && !errors.Is(err, errHandshake) && !wasShortage(err)
}

func wasShortage(err error) bool {
	code, ok := errors.AsType[syscall.Errno](err)
	return ok && isShortage(code)
}

// browse sends a request on its browser's connection. A browser that has none opens one to n.
func (g *generator) browse(b *buyer, n *node) {
	f, v := g.functions[b.Function], b.browser
	if l := v.line; l != nil && (l.ended() || f.Traffic.Buyers.Requests == 0 && l.node.health != healthy) {
		g.browsers.hangUp(v)
	}
	if v.line == nil {
		v.line = g.openLine(n, v.address, g.job.Patience)
	}
	l, overdueAt := v.line, g.end
	l.users++
	header := http.Header{"Content-Type": {"application/json"}}
	if g.job.NameBuyers {
		header.Set("Buyer", strconv.FormatUint(g.job.FirstBuyer+b.number, 10))
	}
	g.ask(l.node, func() func() {
		b.lag = max(b.lag, g.now()-max(b.due, b.redialedAt))
		var resp *response
		<-l.opened
		err := l.err
		if err == nil && g.now() >= overdueAt {
			err = errOver
		} else if err == nil {
			b.sent = g.now()
			ctx, cancel := context.WithTimeout(g.browsers.ctx, g.job.Patience)
			defer cancel()
			body := b.request().AppendBody(nil, int(f.RequestKB*1024))
			resp, err = l.exchange(ctx, http.MethodPost, "https://"+l.node.host+"/function/"+f.Name+"/", header, body)
		}
		return func() { g.browsed(b, l, resp, err) }
	})
}

func (g *generator) browsed(b *buyer, l *line, resp *response, err error) {
	l.users--
	g.browsers.closeIfUnused(l)
	if errors.Is(err, errUnsent) {
		b.sent, b.redials = NotSent, b.redials+1
	}
	if b.sent == NotSent && b.browser.line == l {
		g.browsers.hangUp(b.browser)
	}
	stopped := g.browsers.ctx.Err() != nil
	switch {
	case err == nil:
		g.heardFrom(l.node)
		r := g.newRecord(b, l.node)
		g.functions[b.Function].judge(b, resp, &r)
		g.score(b, &r)
		g.recorder.add(&r)
	case b.sent != NotSent && (stopped || errors.Is(err, context.DeadlineExceeded)):
		g.fail(b, l.node, TimedOut, errNoAnswer.Error())
	case b.sent != NotSent:
		g.fail(b, l.node, Broken, err.Error())
	case wasShortage(err):
		b.lag = max(b.lag, 2*report.MaxLag) // it is the generator's own failure
		g.fail(b, l.node, NoConnection, err.Error())
	case !stopped && g.now() < g.end && (wasRefused(l.err) || errors.Is(err, errUnsent) && b.redials <= mostRedials):
		if l.err != nil {
			g.refused(l.node, err)
		}
		b.redialedAt = g.now()
		g.route(b)
	default:
		g.fail(b, l.node, NoConnection, err.Error())
	}
}
