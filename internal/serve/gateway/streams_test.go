package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A feed is an answer's body, which a test writes.
type feed struct {
	arrivals chan arrival
	closed   chan struct{}
	close    func()
}

func newFeed() *feed {
	f := &feed{arrivals: make(chan arrival), closed: make(chan struct{})}
	f.close = sync.OnceFunc(func() { close(f.closed) })
	return f
}

func (f *feed) Trailer() []abi.Field { return nil }
func (f *feed) Close()               { f.close() }

func (f *feed) Next() ([]byte, error) {
	select {
	case a := <-f.arrivals:
		return a.piece, a.err
	case <-f.closed:
		return nil, exchange.ErrClosed
	}
}

func (f *feed) send(piece []byte, err error) (taken bool) {
	select {
	case f.arrivals <- arrival{piece, err}:
		return true
	case <-f.closed:
		return false
	}
}

// A streamer is a server. At /echo it sends back what it gets, at /count it says how much that was, and at /feed it lets the test write.
type streamer struct {
	runtime.Runtime
	feeds chan *feed
}

func (s streamer) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	in, err := puppet{}.Clone(ctx, spec)
	return streamerInstance{in, s.feeds}, err
}

type streamerInstance struct {
	runtime.Instance
	feeds chan *feed
}

func (s streamerInstance) Exchange(_ context.Context, dst []byte, r exchange.Request) (exchange.Answer, error) {
	asked, _ := abi.ParseRequest(r.Head)
	path, length, _ := strings.Cut(asked.URI, "?length=")
	switch {
	case path == "/feed":
		status, header, body := http.StatusOK, http.Header{"Content-Type": {abi.EventStream}}, newFeed()
		if length != "" {
			header = http.Header{"Content-Length": {length}}
		}
		if r.Upgrade != "" {
			status = http.StatusSwitchingProtocols
		}
		s.feeds <- body
		return exchange.Answer{Head: abi.AppendResponse(dst, status, header, nil), Body: body}, nil
	case path == "/echo" && r.Upgrade != "":
		return exchange.Answer{Head: abi.AppendResponse(dst, http.StatusSwitchingProtocols, nil, nil), Body: r.Body}, nil
	case path == "/echo":
		return exchange.Answer{Head: abi.AppendResponse(dst, http.StatusOK, nil, asked.Body), Body: r.Body}, nil
	case path == "/count" && r.Body != nil:
		all, err := exchange.Gather(slices.Clone(r.Head), len(asked.Body), r.Body, 1<<30)
		if err != nil {
			return exchange.Answer{}, runtime.ErrBadResponse
		}
		asked, _ = abi.ParseRequest(all)
	}
	head := abi.AppendResponse(dst, http.StatusOK, nil, fmt.Appendf(nil, "%d bytes, whole: %v", len(asked.Body), r.Body == nil))
	return exchange.Answer{Head: head, Trailer: []abi.Field{{Name: "Sum", Value: "7"}, {Name: InstanceHeader, Value: "forged"}}}, nil
}

// A streamShop is a gateway on a real socket, and a streamer as the function "f", on the same node or on a peer.
type streamShop struct {
	*Server
	entry, serving *Gateway
	front          *Function
	peers          *mesh.Mesh
	feeds          chan *feed
}

func newStreamShop(t *testing.T, forwarded bool, options Options) *streamShop {
	spec, img := manifest.NewCloned("f"), smallImage(t)
	spec.Deadline, spec.Runtime, spec.Concurrency = time.Hour, manifest.RuntimeProcess, 200
	s := &streamShop{feeds: make(chan *feed, 1000)}
	pool := dispatch.New(&dispatch.Node{
		Runtime: streamer{feeds: s.feeds}, Room: dispatch.NewRoom(1), Changed: func(string) {}, Log: func(event.Event) {},
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
	}, spec.Name)
	t.Cleanup(pool.Close)
	pool.SetSource(snapshot.ID{}, &dispatch.Source{Function: spec, Whole: true})
	pool.SetRights([]quota.Parcel{{Count: 1}})
	pool.SetTarget(1)
	await(t, "the instance is ready", func() bool { return pool.Status().Ready == 1 })

	s.serving = New("peer", mesh.New(mesh.Config{}), func(string) {}, options)
	s.entry, s.front = s.serving, s.serving.Add(spec, pool, 0)
	if forwarded {
		var hangUp func()
		s.peers, hangUp = linkTo(mesh.New(mesh.Config{Exchange: s.serving.ExchangePeer}))
		t.Cleanup(func() { go hangUp() })
		s.entry = New("entry", alwaysUsable{s.peers}, func(string) {}, options)
		s.front = s.entry.Add(spec, emptyPool(spec.Name), 0)
		s.front.SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
		await(t, "the peer is connected", func() bool { return s.peers.Usable("peer") })
	}
	s.Server = serve(t, s.entry.Handle, func(server *Server) { server.budget, server.proxies = s.entry.budget, options.Proxies })
	t.Cleanup(func() {
		s.Close()
		for _, g := range []*Gateway{s.entry, s.serving} {
			await(t, "all is given back", func() bool {
				return g.streams.used() == usage{} && g.budget.held.Load() == 0 && g.budget.connections.Load() == 0
			})
		}
	})
	return s
}

// alwaysUsable keeps a busy machine from making the only peer look silent.
type alwaysUsable struct{ Peers }

func (alwaysUsable) Usable(string) bool { return true }

func (r *streamRoom) used() usage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.total
}

// A visitor is a client of a streamShop, with an address of its own.
type visitor struct {
	*streamShop
	client *http.Client
}

func (s *streamShop) visitor(t *testing.T, number byte, h2 bool) visitor {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 8, 0, number)}}
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: dialer.DialContext}
	transport.Protocols.SetHTTP1(!h2)
	transport.Protocols.SetUnencryptedHTTP2(h2)
	t.Cleanup(transport.CloseIdleConnections)
	return visitor{s, &http.Client{Transport: transport, Timeout: 2 * time.Minute}}
}

func (v visitor) post(t *testing.T, path string, body io.Reader, adjust ...func(*http.Request)) *http.Response {
	t.Helper()
	request, _ := http.NewRequest(http.MethodPost, "http://"+v.listener.Addr().String()+"/function/f"+path, body)
	for _, adjust := range adjust {
		adjust(request)
	}
	response, err := v.client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return response
}

func everyWay(t *testing.T, test func(*testing.T, visitor)) {
	for _, forwarded := range []bool{false, true} {
		for _, h2 := range []bool{false, true} {
			t.Run(fmt.Sprintf("forwarded=%v,h2=%v", forwarded, h2), func(t *testing.T) {
				test(t, newStreamShop(t, forwarded, Options{}).visitor(t, 1, h2))
			})
		}
	}
}

func expectText(t *testing.T, r io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(r, got); err != nil || string(got) != want {
		t.Fatalf("got %q, %v; want %q", got, err, want)
	}
}

func expectBody(t *testing.T, r *http.Response, status int, inBody string) {
	t.Helper()
	if got, err := io.ReadAll(r.Body); err != nil || r.StatusCode != status || !strings.Contains(string(got), inBody) {
		t.Fatalf("got %s %.300q, %v; want %d %q", r.Status, got, err, status, inBody)
	}
}

func TestLargeBodiesAndTrailersPassBothWays(t *testing.T) {
	data := make([]byte, 3<<20)
	rand.Read(data)
	everyWay(t, func(t *testing.T, v visitor) {
		for _, trailer := range []http.Header{nil, {"Sum": {"9"}, "True-Client-Ip": {"6.6.6.6"}}} {
			response := v.post(t, "/echo", bytes.NewReader(data), func(r *http.Request) {
				if trailer != nil {
					r.Trailer, r.ContentLength = trailer, -1
				}
			})
			got, err := io.ReadAll(response.Body)
			if err != nil || !bytes.Equal(got, data) || response.Trailer.Get("Sum") != trailer.Get("Sum") || len(response.Trailer) > 1 {
				t.Errorf("got %d bytes, %v, and the trailer %v", len(got), err, response.Trailer)
			}
		}
		expectBody(t, v.post(t, "/count", bytes.NewReader(data)), 200, "3145728 bytes, whole: false")
		whole := v.post(t, "/count", bytes.NewReader(data[:1<<20]))
		expectBody(t, whole, 200, "1048576 bytes, whole: true")
		if len(whole.Trailer) != 1 || whole.Trailer.Get("Sum") != "7" {
			t.Errorf("a whole answer has the trailer %v", whole.Trailer)
		}
	})
}

func TestAnUploadThatHasArrivedIsPassedOnInLargePieces(t *testing.T) {
	const size = 32 << 10 // which fits in the sockets' buffers
	text := strings.Repeat("0123456789abcdef", size/16)
	for name, request := range map[string]string{
		"stated":  fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", post, size+1, text),
		"chunked": fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", post, size, text),
	} {
		sent := make(chan struct{})
		c := call(t, serve(t, func(x *Exchange) {
			<-sent
			body, got, pieces := x.newUpload(sender{}, 1<<20), "", 0
			for ; len(got) < size; pieces++ { // the rest never comes, so a piece that waited for more would fail
				piece, err := body.Next()
				if got += string(piece); err != nil {
					break
				}
			}
			x.answer(abi.Response{Status: http.StatusOK, Body: fmt.Append(nil, got == text, pieces <= 3)})
		}), request)
		close(sent)
		t.Log(name)
		c.expect(t, "POST", http.StatusOK, "true true")
	}
}

func TestEachPieceArrivesBeforeTheNextIsSent(t *testing.T) {
	everyWay(t, func(t *testing.T, v visitor) {
		body, say := io.Pipe()
		go fmt.Fprint(say, "one")
		response := v.post(t, "/echo", body)
		expectText(t, response.Body, "one")
		fmt.Fprint(say, "two")
		expectText(t, response.Body, "two")
		say.Close()
		expectBody(t, response, 200, "")
	})
}

func TestClientThatLeavesEndsItsStream(t *testing.T) {
	everyWay(t, func(t *testing.T, v visitor) {
		v.post(t, "/feed", nil).Body.Close()
		<-(<-v.feeds).closed
	})
}

func TestFailureAfterTheHeadNeverLooksLikeTheEnd(t *testing.T) {
	everyWay(t, func(t *testing.T, v visitor) {
		for _, c := range []struct {
			path string
			fail func(*feed)
		}{
			{"/feed", func(f *feed) { f.send(nil, runtime.ErrIdle) }},
			{"/feed?length=9", func(f *feed) { f.send(nil, io.EOF) }},
			{"/feed?length=9", func(f *feed) { f.send([]byte("far too much"), nil) }},
			{"/feed", func(*feed) {
				if v.peers != nil {
					v.peers.Close()
				} else {
					v.entry.GiveUp()
				}
			}},
		} {
			response, f := v.post(t, c.path, nil), <-v.feeds
			f.send([]byte("half"), nil)
			expectText(t, response.Body, "half")
			c.fail(f)
			if rest, err := io.ReadAll(response.Body); err == nil {
				t.Errorf("%s ended cleanly, with %q", c.path, rest)
			}
		}
	})
}

const askForWebSocket = " HTTP/1.1\r\nHost: shop\r\nConnection: Upgrade\r\nUpgrade: WebSocket\r\n\r\n"

func TestBodyThatOnlyACloseEndsIsResetIfItFails(t *testing.T) {
	s := newStreamShop(t, true, Options{})
	for _, request := range []string{" HTTP/1.0\r\n\r\n", askForWebSocket} {
		for end, want := range map[error]error{io.EOF: nil, runtime.ErrIdle: syscall.ECONNRESET} {
			c, f := call(t, s.Server, "GET /function/f/feed"+request), <-s.feeds
			f.send([]byte("half"), nil)
			if _, err := http.ReadResponse(c.in, nil); err != nil {
				t.Fatal(err)
			}
			expectText(t, c.in, "half")
			f.send(nil, end)
			if _, err := io.ReadAll(c.in); !errors.Is(err, want) {
				t.Errorf("after %v, %q ended in %v", end, request, err)
			}
		}
	}
}

func TestWebSocketCarriesBytesOnlyOnceTheServerHasAgreed(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		s := newStreamShop(t, forwarded, Options{})
		c := call(t, s.Server, "GET /function/f/no"+askForWebSocket+"GET /function/f/echo"+askForWebSocket+"early")
		c.expect(t, "GET", http.StatusOK, "0 bytes")
		if got := c.expect(t, "GET", http.StatusSwitchingProtocols, "").Header; got.Get("Upgrade") != webSocket || len(got["Connection"]) != 1 {
			t.Error(got)
		}
		expectText(t, c.in, "early")
		fmt.Fprint(c, get)
		expectText(t, c.in, get)
		_ = c.CloseWrite()
		c.expectEnd(t)
	}
	call(t, newShop(t, false, Options{}).Server, "GET /function/f/"+askForWebSocket).expect(t, "GET", 501, "streaming_unsupported")
}

// The close may be seen before the function begins, or after.
func TestSmallUploadThatIsCutShortFailsAndRunsNothingInItsBody(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		s := newStreamShop(t, forwarded, Options{})
		for pause := range 10 {
			cut := call(t, s.Server, "POST /function/f/count HTTP/1.1\r\nHost: shop\r\nContent-Length: 2000000\r\n\r\n"+strings.Repeat(get, 3000))
			time.Sleep(time.Duration(pause) * 100 * time.Microsecond)
			_ = cut.CloseWrite()
			status, says := http.StatusBadRequest, `"may_have_run":true`
			if line, _ := cut.in.Peek(len("HTTP/1.1 400")); string(line) != "HTTP/1.1 400" {
				status, says = hungUp.status, `"may_have_run":false`
			}
			cut.expect(t, "POST", status, says)
			cut.expectEnd(t)
		}
	}
}

func TestUploadThatIsCutShortOrUnreadEndsItsConnection(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		s := newStreamShop(t, forwarded, Options{})
		const rest = " HTTP/1.1\r\nHost: shop\r\nContent-Length: 200000000\r\n\r\n"
		part := strings.Repeat(get, 3000)
		cut := call(t, s.Server, "POST /function/f/count"+rest+strings.Repeat(part, 200)) // no buffer holds that, so the function has begun
		_ = cut.CloseWrite()
		cut.expect(t, "POST", http.StatusBadRequest, `"may_have_run":true`)
		unread := call(t, s.Server, "POST /function/f/ignore"+rest+part)
		unread.expect(t, "POST", http.StatusOK, "whole: false")
		unread.expectEnd(t)
	}
}

func TestLimitThatAManifestSetsBoundsStreamsToo(t *testing.T) {
	everyWay(t, func(t *testing.T, v visitor) {
		spec := *v.front.spec.Load()
		spec.BodyLimitSet = true
		v.front.SetSpec(spec)
		tooMuch := make([]byte, spec.MaxBodyBytes+1)
		expectBody(t, v.post(t, "/count", io.MultiReader(bytes.NewReader(tooMuch))), 413, `"may_have_run":false`)
		expectBody(t, v.post(t, "/feed?length=2000000", nil), 502, "bad_response")
		<-v.feeds
		response := v.post(t, "/feed?length=unknown", nil)
		go flood(<-v.feeds)
		if n, err := io.Copy(io.Discard, response.Body); err == nil || n > spec.MaxBodyBytes {
			t.Errorf("got %d bytes, %v", n, err)
		}
	})
}

func flood(f *feed) {
	for piece := make([]byte, exchange.PieceBytes); f.send(piece, nil); {
	}
}

func TestOneAddressesStreamsLeaveRoomForOthersAndForItsOwnCheckouts(t *testing.T) {
	for _, h2 := range []bool{false, true} {
		s := newStreamShop(t, true, Options{Memory: 1 << 20, StreamMemory: 3 << 20})
		bot, buyer := s.visitor(t, 1, h2), s.visitor(t, 2, h2)
		asEvents := func(r *http.Request) { r.Header.Set("Accept", abi.EventStream) }
		response := bot.post(t, "/feed", nil, asEvents)
		for response.StatusCode == http.StatusOK {
			response = bot.post(t, "/feed", nil, asEvents)
		}
		expectBody(t, response, http.StatusTooManyRequests, "no room for another stream")
		expectBody(t, bot.post(t, "/buy", nil), http.StatusOK, "0 bytes")
		if response := buyer.post(t, "/feed", nil, asEvents); response.StatusCode != http.StatusOK {
			t.Errorf("another client's stream got %s", response.Status)
		}
	}
}

func TestStreamsThatNobodyReadsAreShedBeforeIdleOnes(t *testing.T) {
	for _, h2 := range []bool{false, true} {
		s := newStreamShop(t, true, Options{StreamMemory: 1 << 20})
		idle, events := s.visitor(t, 1, h2).post(t, "/feed", nil), <-s.feeds
		bot, shed := s.visitor(t, 2, h2), make(chan struct{}, 12)
		for range cap(shed) {
			bot.post(t, "/feed", nil)
		}
		for range cap(shed) {
			go func() {
				flood(<-s.feeds)
				shed <- struct{}{}
			}()
		}
		<-shed
		events.send([]byte("still here"), nil)
		expectText(t, idle.Body, "still here")
	}
}

func TestReaderThatStopsIsCutOffAtTheIdleLimit(t *testing.T) {
	everyWay(t, func(t *testing.T, v visitor) {
		spec := *v.front.spec.Load()
		spec.IdleTimeout = time.Second
		v.front.SetSpec(spec)
		t.Parallel()
		v.post(t, "/feed", nil)
		flood(<-v.feeds)
	})
}

func TestDrainGivesStreamsTheirGrace(t *testing.T) {
	everyWay(t, func(t *testing.T, v visitor) {
		open := func(grace time.Duration) (*http.Response, *feed) {
			spec := *v.front.spec.Load()
			spec.StreamGrace = grace
			v.front.SetSpec(spec)
			return v.post(t, "/feed", nil), <-v.feeds
		}
		patient, events := open(time.Hour)
		brief, _ := open(time.Millisecond)
		v.entry.SetDraining(true)
		var drain sync.WaitGroup
		drain.Go(func() { v.Drain(t.Context()) })
		if _, err := io.ReadAll(brief.Body); err == nil {
			t.Error("a stream that outlasted its grace ended cleanly")
		}
		events.send([]byte("the end"), nil)
		events.send(nil, io.EOF)
		expectBody(t, patient, 200, "the end")
		drain.Wait()
	})
}

// FuzzUpload wants a streamed body to end cleanly only if net/http reads the same from those bytes.
func FuzzUpload(f *testing.F) {
	f.Add("Transfer-Encoding: chunked\r\nTrailer: Sum\r\n\r\n2\r\nhi\r\n0\r\nSum: 1\r\n\r\n")
	f.Add("Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n")
	f.Add("Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n")
	f.Add("Content-Length: 3\r\n\r\nhi")
	f.Fuzz(func(t *testing.T, raw string) {
		x := exchangeOn(&recording{sent: strings.NewReader(post + raw)}, newBudget(DefaultMemory))
		defer x.release()
		if x.readHeader() != nil || !x.bodyUnread {
			return
		}
		u, got := x.newUpload(sender{}, 1<<20), ""
		piece, err := u.Next()
		for ; err == nil; piece, err = u.Next() {
			got += string(piece)
		}
		if other, unreadable := http.ReadRequest(bufio.NewReader(strings.NewReader(post + raw))); err == io.EOF && unreadable == nil {
			if want, err := io.ReadAll(other.Body); got != string(want) || errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("got %q, and net/http got %q, %v", got, want, err)
			}
		}
	})
}

// The clock is the test's.
func TestSteadyUploadMayTakeAnyTimeButATrickleMayNot(t *testing.T) {
	for _, size := range []int{900_000, 3_000_000} {
		for perSecond, want := range map[int]*problem{2 * slowestUpload: nil, slowestUpload / 8: tooSlow} {
			synctest.Test(t, func(t *testing.T) {
				g, spec := New("entry", mesh.New(mesh.Config{}), nil, Options{}), manifest.New("f")
				defer time.Sleep(time.Second)
				defer g.peers.(*mesh.Mesh).Close()
				spec.Runtime = manifest.RuntimeProcess
				buyer, conn := net.Pipe()
				defer conn.Close()
				go func() {
					_, err := fmt.Fprintf(buyer, "%sContent-Length: %d\r\n\r\n%s", post, size, make([]byte, 2*exchange.PieceBytes))
					for ; err == nil; _, err = buyer.Write(make([]byte, perSecond/2)) {
						time.Sleep(time.Second / 2)
					}
				}()
				x := exchangeOn(conn, g.budget)
				defer x.endStream()
				_ = x.readHeader()
				got := x.encode("/", "shop", sender{}, testID, &spec)
				if got == nil && g.Add(spec, nil, 0).expectsStreamRoom(x, "/") && x.upload != nil {
					_, err := exchange.Gather(make([]byte, 4), 0, x.upload, int64(size))
					got = problemOfBody(err)
				}
				if got != want {
					t.Errorf("%d bytes at %d a second got %+v", size, perSecond, got)
				}
			})
		}
	}
}
