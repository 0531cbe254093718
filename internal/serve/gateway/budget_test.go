package gateway

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/sys/panics"
)

const postToF = "POST /function/f/ HTTP/1.1\r\nHost: shop\r\n"

func TestTheStalledAreShedBeforeAFewIdleAndTheServed(t *testing.T) {
	for name, shrink := range map[string]func(*Budget){
		"memory":      func(b *Budget) { b.limit.Store(1 << 20) },
		"descriptors": func(b *Budget) { b.maxConnections = 16 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, false, Options{})
			budget := newBudget(DefaultMemory)
			shrink(budget)
			s.Server = serve(t, s.handler, func(s *Server) { s.budget = budget })
			idle := call(t, s.Server, getOf("/idle"))
			s.next(t, "/idle").answer()
			idle.expect(t, "GET", 200, "/idle")
			served := call(t, s.Server, getOf("/served"))
			running := s.next(t, "/served")

			// Each is stalled before the next comes, so that there is always one to shed.
			var stalled []caller
			for range 60 {
				c := call(t, s.Server, postToF+"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
				c.expect(t, "POST", 100, "")
				stalled = append(stalled, c)
				time.Sleep(stallTime)
			}
			if open := budget.connections.Load(); open > 50 {
				t.Errorf("%d connections are open", open)
			}
			stalled[0].expect(t, "POST", http.StatusRequestTimeout, `"may_have_run":false`)
			running.answer()
			served.expect(t, "GET", 200, "/served")
			io.WriteString(idle, getOf("/again"))
			s.next(t, "/again").answer()
			idle.expect(t, "GET", 200, "/again")

			s.Close()
			await(t, "all is given back", func() bool { return s.connections() == 0 })
			if bytes, open := budget.held.Load(), budget.connections.Load(); bytes != 0 || open != 0 {
				t.Errorf("with no client, the budget holds %d bytes and %d connections", bytes, open)
			}
		})
	}
}

func TestAFloodOfIdleConnectionsIsShedBeforeASlowBuyerOrAPool(t *testing.T) {
	s := newShop(t, false, Options{})
	budget := newBudget(DefaultMemory)
	budget.limit.Store(256 << 10)
	s.Server = serve(t, s.handler, func(s *Server) { s.budget = budget })
	pooled := call(t, s.Server, "")
	usePooled := func() {
		io.WriteString(pooled, getOf("/pooled"))
		s.next(t, "/pooled").answer()
		pooled.expect(t, "GET", 200, "/pooled")
	}
	for range 10 { // requests that come close together may count as one use
		usePooled()
		time.Sleep(stallTime)
	}
	silent := call(t, s.Server, "")
	late := call(t, s.Server, postToF+"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
	late.expect(t, "POST", 100, "")
	for range 40 {
		c := call(t, s.Server, getOf("/idle"))
		s.next(t, "/idle").answer()
		c.expect(t, "GET", 200, "/idle")
		time.Sleep(stallTime)
	}
	if open := budget.connections.Load(); open > 32 {
		t.Errorf("%d connections are open", open)
	}
	usePooled()
	io.WriteString(late, "ab")
	s.next(t, "/").answer()
	late.expect(t, "POST", 200, "/")
	io.WriteString(silent, getOf("/silent"))
	s.next(t, "/silent").answer()
	silent.expect(t, "GET", 200, "/silent")
}

func TestAFullBudgetRefusesLargeRequestsFirstAndCountsThemAsDemand(t *testing.T) {
	s := newShop(t, false, Options{})
	large := postToF + "Content-Length: 200000\r\n\r\n" + strings.Repeat("x", 200000)
	s.budget.add(s.budget.limit.Load() - smallRequest)
	call(t, s.Server, large).expect(t, "POST", http.StatusTooManyRequests, "overloaded")
	small := call(t, s.Server, getOf("/small"))
	s.next(t, "/small").answer()
	small.expect(t, "GET", 200, "/small")
	if c := s.front.Counters(); c.Entered != 2 || c.Refused != 1 {
		t.Errorf("after one refusal and one answer the counters are %+v", c)
	}
}

func TestTheLargestBodyThatAManifestAllowsIsServed(t *testing.T) {
	s := newShop(t, false, Options{Memory: 1 << 20})
	spec := *s.front.spec.Load()
	spec.MaxBodyBytes = 64 << 20
	s.front.SetSpec(spec)
	c := call(t, s.Server, postToF+"Content-Length: 67108864\r\n\r\n"+strings.Repeat("x", 64<<20))
	s.next(t, "/").answer()
	c.expect(t, "POST", 200, "/")
}

func TestAPanicUnderARequestCostsOneInstance(t *testing.T) {
	s := newShop(t, false, Options{})
	c := call(t, s.Server, getOf("/"))
	s.next(t, "/").finish <- func() error { panic(panics.ErrOnPurpose) }
	s.next(t, "/").answer() // the function is idempotent, and has only one right
	c.expect(t, "GET", 200, "/")
}

func TestRequestsMayArriveAByteAtATime(t *testing.T) {
	for _, r := range wellFormed {
		conn := &recording{sent: iotest.OneByteReader(strings.NewReader("\r\n" + r.raw))}
		x := exchangeOn(conn, newBudget(DefaultMemory))
		x.readHeader()
		echo(x)
		caller{in: bufio.NewReader(&conn.received)}.expect(t, r.raw[:4], 200, r.seen)
	}
}

// Choose leaves its estimate for Sent, so no other choice may come between them.
func TestAChoiceToForwardCountsBeforeTheNextIsMade(t *testing.T) {
	f, due := newShop(t, true, Options{}).front, time.Now().Add(time.Second)
	for range 100_000 {
		if choice, _ := f.choose(t.Context(), 0, &route.Attempts{}, due); choice.Verdict != route.Forward {
			return
		}
	}
	t.Error("the peer's estimate does not grow with what is chosen for it")
}
