package load

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const (
	// mostRedials bounds the new connections for a request that old ones have declined.
	mostRedials = 2
	// sharedRequests is how many share a connection if their function has no browsers. A gateway allows 250 at once.
	sharedRequests = 200
)

// browsers carry all requests in a scenario where any come from browsers, since the gateways then speak only TLS.
type browsers struct {
	addresses *rand.Rand
	thinking  map[entrance][]*browser // the longest first; at most the rate times the time to think
	lines     map[int32]*line         // by their sockets' ids
	plain     []byte                  // scratch space
	framing
	stopped bool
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
	all := &browsers{
		addresses: job.Scenario.Rand(fmt.Sprint("addresses of ", job.Share)), thinking: map[entrance][]*browser{},
		lines: map[int32]*line{},
	}
	all.framing.reset()
	return all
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

// browserScored lets a browser leave after its last request.
func (g *generator) browserScored(b *browser) {
	if b.open--; b.left+b.open == 0 {
		g.hangUp(b)
	}
}

func (g *generator) hangUp(b *browser) {
	if l := b.line; l != nil {
		b.line, l.retired = nil, true
		g.settleLine(l, nil)
	}
}

func (g *generator) stopBrowsers() {
	all := g.browsers
	all.stopped = true
	for _, l := range all.lines {
		g.endLine(l, errNoAnswer)
	}
}

// greet is a health check. Only a node that runs can shake hands.
func (g *generator) greet(n *node) {
	if l, err := g.dialLine(n, n.addr.Addr()); err == nil {
		l.probe = true
		n.probes++
	} else if !isShortage(err) {
		g.refused(n, err)
	}
}

// browse sends a request on its browser's connection. A browser that has none opens one to n.
func (g *generator) browse(b *buyer, n *node) {
	v := b.browser
	if l := v.line; l != nil && (l.closed || l.leaving || g.functions[b.Function].Traffic.Buyers.Requests == 0 && l.node.health != healthy) {
		g.hangUp(v)
	}
	var err error
	if v.line == nil {
		if v.line, err = g.dialLine(n, v.address); err != nil {
			if !isShortage(err) {
				g.refused(n, err)
			}
			g.browsed(b, n, nil, err)
			return
		}
	}
	if l := v.line; l.open {
		g.settleLine(l, g.request(l, b))
	} else {
		l.waiting = append(l.waiting, b)
	}
}

// browsed ends a request's time on a line to n.
func (g *generator) browsed(b *buyer, n *node, resp *response, err error) {
	declined := errors.Is(err, errUnsent)
	if declined {
		b.sent, b.redials = NotSent, b.redials+1
	}
	switch {
	case err == nil:
		r := g.newRecord(b, n)
		g.functions[b.Function].judge(b, resp, &r)
		g.score(b, &r, resp)
		g.recorder.add(&r)
	case b.sent != NotSent && errors.Is(err, errNoAnswer):
		g.fail(b, n, TimedOut, err.Error())
	case b.sent != NotSent:
		g.fail(b, n, Broken, err.Error())
	case isShortage(err):
		b.lag = max(b.lag, 2*report.MaxLag) // it is the generator's own failure
		g.fail(b, n, NoConnection, err.Error())
	case g.browsers.stopped || g.now() >= g.end || errors.Is(err, errHandshake) || declined && b.redials > mostRedials:
		g.fail(b, n, NoConnection, err.Error())
	default:
		g.route(b)
	}
}
