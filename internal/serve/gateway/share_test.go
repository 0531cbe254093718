package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	goruntime "runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// A printer is a shop whose function answers at once, with its URI or for /large with largeAnswer bytes.
type printer struct {
	shop
	ran     atomic.Int64 // large answers
	waiting atomic.Int64 // requests for /wait, which last as long as the test
}

const largeAnswer = 500_000

func newPrinter(t *testing.T, options Options) *printer {
	p := &printer{}
	f := entryTo(t, func(call handOver) []byte {
		request, _ := abi.ParseRequest(call.request)
		body := []byte(request.URI)
		if request.URI == "/wait" {
			p.waiting.Add(1)
			<-t.Context().Done()
		}
		if strings.HasPrefix(request.URI, "/large") {
			p.ran.Add(1)
			body = make([]byte, largeAnswer)
		}
		return handBack{repeatable: call.repeatable, answer: dispatch.Answer{Response: abi.AppendResponse(nil, http.StatusOK, nil, body)}}.encode()
	})
	spec := *f.spec.Load()
	spec.Deadline = time.Minute
	f.SetSpec(spec)
	f.gateway.options, f.gateway.budget = options, newBudget(options.Memory)
	p.front, p.Server = f, serve(t, f.gateway.Handle, func(s *Server) { s.budget, s.proxies = f.gateway.budget, options.Proxies })
	return p
}

// callFrom connects from an address of its own, with buffers as small as a real link's.
func callFrom(t *testing.T, s *Server, number int, raw string) caller {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, byte(number/250), byte(1+number%250))}, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10)
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		})
	}}
	conn, err := dialer.Dial("tcp", s.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, raw)
	return caller{conn.(*net.TCPConn), bufio.NewReader(conn)}
}

// status waits for the header of an answer, and leaves the rest unread.
func (c caller) status(t *testing.T) int {
	t.Helper()
	line, err := c.in.Peek(len("HTTP/1.1 200"))
	if err != nil {
		t.Fatal(err)
	}
	return int(line[9]-'0')*100 + int(line[10]-'0')*10 + int(line[11]-'0')
}

// Each step is 10 KB, so 500 KB take a second or two.
const step, stepTime = 10_000, 25 * time.Millisecond

func TestSteadyReadersAreNotCutOffAndTheExcessIsRefusedBeforeItRuns(t *testing.T) {
	p := newPrinter(t, Options{Memory: 4 << 20})
	var readers sync.WaitGroup
	served := 0
	for i := range 30 {
		c := callFrom(t, p.Server, i, getOf(fmt.Sprint("/large?ticket=", i)))
		if c.status(t) != http.StatusOK {
			c.expect(t, "GET", http.StatusTooManyRequests, `"may_have_run":false`)
			continue
		}
		served++
		readers.Go(func() {
			response, err := http.ReadResponse(c.in, nil)
			for got := 0; err == nil && got < largeAnswer; got += step {
				time.Sleep(stepTime)
				_, err = io.CopyN(io.Discard, response.Body, step)
			}
			if err != nil {
				t.Errorf("a steady reader got %v", err)
			}
		})
		time.Sleep(stepTime)
	}
	callFrom(t, p.Server, 0, getOf("/small")).expect(t, "GET", 200, "/small")
	readers.Wait()
	if int(p.ran.Load()) != served || served == 0 {
		t.Errorf("%d were served, and %d ran", served, p.ran.Load())
	}
	await(t, "all is given back", func() bool { return p.budget.answers.Load() == 0 })
}

func TestSteadyUploadersAreServedOrRefusedButNeverTakenForStalled(t *testing.T) {
	p := newPrinter(t, Options{Memory: 4 << 20})
	var uploaders []caller
	for i := range 30 {
		c := callFrom(t, p.Server, i, fmt.Sprintf("%sContent-Length: %d\r\n\r\n", postToF, 50*step))
		go func() {
			for range 50 {
				c.Write(make([]byte, step))
				time.Sleep(stepTime)
			}
		}()
		uploaders = append(uploaders, c)
		time.Sleep(stepTime)
	}
	for _, c := range uploaders {
		if status := c.status(t); status != http.StatusOK && status != http.StatusTooManyRequests {
			t.Errorf("a steady uploader got %d", status)
		}
	}
}

// newLargePath is like no other number's.
func newLargePath(number int) string { return "/large/" + strings.Repeat("x", number) }

func TestLargeAnswersAtPathsThatDifferByAnIDAreRefusedBeforeTheyRun(t *testing.T) {
	p := newPrinter(t, Options{Memory: 4 << 20})
	for i := range 40 {
		if c := callFrom(t, p.Server, i, getOf(fmt.Sprintf("/large/order-%x/ticket.pdf", 4096+i))); c.status(t) != http.StatusOK {
			c.expect(t, "GET", http.StatusTooManyRequests, `"may_have_run":false`)
			return
		}
	}
	t.Error("five times the budget waits for readers")
}

func TestAClientThatReadsNoAnswerLeavesRoomForOthersLargeOnes(t *testing.T) {
	p := newPrinter(t, Options{Memory: 8 << 20})
	callFrom(t, p.Server, 1, getOf("/small")).expect(t, "GET", 200, "/small")
	for i := range 40 {
		callFrom(t, p.Server, 0, getOf(newLargePath(i))).status(t)
	}
	callFrom(t, p.Server, 2, getOf(newLargePath(0))).expect(t, "GET", 200, "")
}

func TestAnswersThatNobodyCouldForeseeGiveWayToAnError(t *testing.T) {
	p := newPrinter(t, Options{Memory: 4 << 20})
	for i := range 40 {
		if c := callFrom(t, p.Server, i, getOf(newLargePath(i))); c.status(t) != http.StatusOK {
			c.expect(t, "GET", http.StatusServiceUnavailable, `"may_have_run":true`)
			callFrom(t, p.Server, 100, getOf("/small")).expect(t, "GET", 200, "/small")
			return
		}
	}
	t.Error("five times the budget waits for readers")
}

// The hog's connections are each too young to count as stalled, since it keeps asking on them.
func TestAHogsConnectionsGoFirstHoweverBusyItKeepsThem(t *testing.T) {
	const check = "GET /healthz HTTP/1.1\r\nHost: shop\r\n\r\n"
	p := newPrinter(t, Options{Memory: 2 << 20})
	for i := range 2 {
		callFrom(t, p.Server, 1+i, getOf("/small")).expect(t, "GET", 200, "/small")
	}
	for range 80 { // 1.1 times the budget
		c := callFrom(t, p.Server, 0, check+"G")
		go func() {
			for answer := make([]byte, 1024); ; time.Sleep(100 * time.Millisecond) {
				if _, err := c.Read(answer); err != nil {
					return
				}
				io.WriteString(c, check[1:]+"G")
			}
		}()
	}
	buyer := 0
	await(t, "the budget has room", func() bool {
		time.Sleep(stallTime)
		buyer++
		c := callFrom(t, p.Server, 2+buyer, getOf("/small"))
		defer c.Close()
		c.expect(t, "GET", 200, "/small")
		return buyer > 5 && p.budget.held.Load() < p.budget.limit.Load()
	})
}

func TestBuyersBehindATrustedProxyAreNotOneHog(t *testing.T) {
	p := newPrinter(t, Options{Memory: 16 << 20, Proxies: Proxies{Networks: []netip.Prefix{netip.MustParsePrefix("127.9.0.1/32")}}})
	ask := func(buyer int) caller {
		return callFrom(t, p.Server, 0, fmt.Sprintf("GET /function/f/large HTTP/1.1\r\nHost: shop\r\nX-Forwarded-For: 10.0.0.%d\r\n\r\n", buyer))
	}
	for buyer := range 16 { // half of the budget, which one client could not have
		if status := ask(buyer).status(t); status != http.StatusOK {
			t.Fatalf("buyer %d got %d", buyer, status)
		}
	}
}

// A backedUp link has that many bytes waiting.
type backedUp struct {
	Peers
	bytes int
	owed  map[uint64]bool
}

func (b *backedUp) Owes(_ string, client uint64) bool { return b.owed[client] }

func (b *backedUp) Backlog(string) int { return b.bytes }

func TestAClientWhoseAnswersFillALinkIsRefusedAndNoOther(t *testing.T) {
	spec, invoked, link := manifest.NewCloned("f"), make(chan invocation), &backedUp{Peers: mesh.New(mesh.Config{}), owed: map[uint64]bool{}}
	g := New("peer", link, func(string) {}, Options{})
	g.Add(spec, puppetPool(t, spec, smallImage(t), 1, invoked), 0)
	defer close(invoked)
	const bot, buyer = "10.0.0.1:1", "10.0.0.2:1"
	meanwhile := func() {}
	go func() {
		for i := range invoked {
			meanwhile()
			i.answer()
		}
	}()
	ask := func(from string, size int) *problem {
		request := abi.AppendRequest(nil, "GET", "/"+strings.Repeat("x", size), "shop", http.Header{abi.ClientAddrHeader: {from}}, nil)
		call := handOver{origin: route.SameSite, budget: time.Minute, function: spec.Name}
		payload := append(call.appendHeader(nil), request...)
		encoded, _ := g.ExchangePeer(context.Background(), "entry", payload, nil)
		reply, _ := parseHandBack(encoded)
		link.owed[CallerOf(payload)] = from == bot // a buyer's answer has its turn at once
		return reply.problem
	}
	for _, step := range []struct {
		before, after int // what waits
		from          string
		size          int
		want          *problem
	}{
		{0, 0, bot, largeAnswer, nil},
		{40 << 20, 40 << 20, bot, largeAnswer, overShare},
		{40 << 20, 40 << 20, buyer, 10, nil},
		{0, 70 << 20, bot, largeAnswer, answerDropped},
		{70 << 20, 70 << 20, buyer, largeAnswer, nil},
		{40 << 20, 40 << 20, buyer, largeAnswer, nil},
		// One answer for each of very many clients fills a link too.
		{50 << 20, 50 << 20, buyer, largeAnswer, overShare},
		{0, 70 << 20, buyer, largeAnswer, answerDropped},
		{70 << 20, 70 << 20, "10.0.0.3:1", 10, nil},
	} {
		link.bytes, meanwhile = step.before, func() { link.bytes = step.after }
		if got := ask(step.from, step.size); got != step.want {
			t.Errorf("%+v got %+v", step, got)
		}
	}
}

func TestAtANodesOwnNameAPathNamesItsFunction(t *testing.T) {
	for _, hosts := range []Hosts{
		{Functions: map[string]string{"*.example.com": "shop"}},
		{Functions: map[string]string{"edge1.example.com": "shop"}},
		{Functions: map[string]string{"edge1.example.com": "shop"}, Domain: "example.com"},
	} {
		hosts.Own = "Edge1.example.com"
		for uri, want := range map[string]string{"/function/payments/pay": "payments /pay", "/cart": "shop /cart"} {
			if function, rest, _ := hosts.locate("edge1.example.com:7700", uri); function+" "+rest != want {
				t.Errorf("with %+v, %s goes to %s %s", hosts, uri, function, rest)
			}
		}
	}
	hosts := Hosts{Functions: map[string]string{"*.example.com": "shop"}, Own: "edge1.example.com"}
	if function, _, _ := hosts.locate("www.example.com", "/function/payments/"); function != "shop" {
		t.Errorf("at another name the path went to %s", function)
	}
}

// With one processor, what the bot is given is what the buyer has to wait for.
func TestHealthChecksFromOneAddressLeaveABuyerItsShareOfTheProcessor(t *testing.T) {
	const connections, unfair = 50, 10
	const check = "GET /healthz HTTP/1.1\r\nHost: shop\r\n\r\n"
	p := newPrinter(t, Options{Memory: 64 << 20})
	buyer := callFrom(t, p.Server, 1, getOf("/small"))
	buyer.expect(t, "GET", 200, "/small")
	defer goruntime.GOMAXPROCS(goruntime.GOMAXPROCS(1))
	var checks atomic.Int64
	var bot sync.WaitGroup
	until := time.Now().Add(time.Second)
	for range connections {
		c := callFrom(t, p.Server, 0, check)
		bot.Go(func() {
			for answer := make([]byte, 1024); time.Now().Before(until); checks.Add(1) {
				c.Read(answer)
				io.WriteString(c, check)
			}
		})
	}
	var sales int64
	for ; time.Now().Before(until); sales++ {
		io.WriteString(buyer, getOf("/small"))
		buyer.expect(t, "GET", 200, "/small")
	}
	if bot.Wait(); checks.Load() > unfair*sales {
		t.Errorf("%d health checks were answered, and %d of the buyer's requests", checks.Load(), sales)
	}
}

func TestToShedAClientThatIsHeldBackEndsItsPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		a, began := newBudget(1<<20).open(piped{near}, nil, connectionBytes), time.Now()
		time.AfterFunc(2*stallTime, func() { a.shedIfStalled(time.Now()) })
		if a.pause(ownPause); !a.wasShed() || time.Since(began) >= ownPause {
			t.Errorf("after %v it was shed: %v", time.Since(began), a.wasShed())
		}
	})
}

// A piped stream is only ever given deadlines.
type piped struct{ net.Conn }

func (piped) Await() error      { return nil }
func (piped) CloseWrite() error { return nil }

func TestSteadyReaderGetsAnAnswerThatTakesLongerThanTheWriteTimeout(t *testing.T) {
	t.Parallel()
	c := callFrom(t, newPrinter(t, Options{Memory: 4 << 20}).Server, 0, getOf("/large"))
	c.SetDeadline(time.Now().Add(5 * time.Minute))
	response, err := http.ReadResponse(c.in, nil)
	// At this pace more is left at the timeout than the kernel holds.
	for began := time.Now(); err == nil && time.Since(began) < writeTimeout+2*time.Second; time.Sleep(time.Second) {
		_, err = io.CopyN(io.Discard, response.Body, steadyRate+1<<10)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	if err != nil {
		t.Errorf("a steady reader got %v", err)
	}
}

// A client's kernel may take in more than it reads in writeTimeout, and then nothing until most of that is read.
func TestWhatAReadersKernelTakesAtOnceEarnsItsTime(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go io.Copy(io.Discard, far)
	a := &account{stream: pipeStream{near}}
	a.awaitClient(writeTimeout)
	a.beginTransfer(readingCredit, readingCredit)
	if _, err := a.Write(make([]byte, largeAnswer)); err != nil {
		t.Fatal(err)
	}
	if left, needs := time.Until(a.deadline), largeAnswer*time.Second/steadyRate; left < needs {
		t.Errorf("it has %v, and needs %v", left, needs)
	}
}

type pipeStream struct{ net.Conn }

func (pipeStream) Await() error      { return nil }
func (pipeStream) CloseWrite() error { return nil }
