package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// An invocation is a request that has reached a puppet, and waits for the test.
type invocation struct {
	ctx     context.Context
	request abi.Request
	finish  chan<- func() error
}

func (i invocation) answer() { i.finish <- func() error { return nil } }

// A puppet is a runtime whose instances do what the test says.
type puppet struct {
	runtime.Runtime
	invoked chan invocation
}

func (p puppet) Clone(_ context.Context, _ runtime.CloneSpec) (runtime.Instance, error) {
	life, end := context.WithCancel(context.Background())
	return puppetInstance{invoked: p.invoked, life: life, end: end}, nil
}

type puppetInstance struct {
	runtime.Instance
	invoked chan invocation
	life    context.Context
	end     func()
}

func (p puppetInstance) Invoke(ctx context.Context, dst, encoded []byte) ([]byte, error) {
	request, _ := abi.ParseRequest(encoded)
	if abi.RequestField(encoded, []byte(abi.SampleHeader)) == nil {
		finish := make(chan func() error, 1)
		p.invoked <- invocation{ctx, request, finish}
		if err := (<-finish)(); err != nil {
			return nil, err
		}
	}
	return abi.AppendResponse(dst, http.StatusOK, nil, []byte(request.URI)), nil
}

func (p puppetInstance) Retiring() <-chan struct{} { return nil }
func (p puppetInstance) Stop()                     { p.end() }
func (p puppetInstance) Kill()                     { p.end() }
func (p puppetInstance) Gone() <-chan struct{}     { return p.life.Done() }
func (p puppetInstance) CutOff() string            { return "" }
func (p puppetInstance) PID() int                  { return 0 }

func smallImage(t testing.TB) *image.Image {
	contents, _ := imagetest.Synthetic(1, 1<<20, 0)
	return imagetest.New(t, contents)
}

func puppetPool(t *testing.T, spec manifest.Function, img *image.Image, instances int, invoked chan invocation) *dispatch.Pool {
	return poolOf(t, puppet{invoked: invoked}, spec, img, instances)
}

func poolOf(t testing.TB, runs runtime.Runtime, spec manifest.Function, img *image.Image, instances int) *dispatch.Pool {
	pool := dispatch.New(&dispatch.Node{
		Runtime: runs, Room: dispatch.NewRoom(instances), Changed: func(string) {}, Log: func(event.Event) {},
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
	}, spec.Name)
	t.Cleanup(pool.Close)
	pool.SetSource(snapshot.ID{}, &dispatch.Source{Function: spec, Whole: true})
	pool.SetRights([]quota.Parcel{{Count: instances}})
	pool.SetTarget(instances)
	await(t, "the instances are ready", func() bool { return pool.Status().Ready == instances })
	return pool
}

// A shop is a gateway on a real socket, and one instance of the idempotent function
// "f", either on the same node or on a peer.
type shop struct {
	*Server
	front   *Function
	pool    *dispatch.Pool // that has the instance
	peers   *mesh.Mesh
	invoked chan invocation
}

func newShop(t *testing.T, forwarded bool, options Options) shop {
	spec := manifest.NewCloned("f")
	spec.Deadline, spec.Idempotent = time.Hour, true
	s := shop{invoked: make(chan invocation, 8)}
	s.pool = puppetPool(t, spec, smallImage(t), 1, s.invoked)

	g := New("peer", mesh.New(mesh.Config{}), func(string) {}, options)
	s.front = g.Add(spec, s.pool, 0)
	if forwarded {
		var hangUp func()
		s.peers, hangUp = linkTo(mesh.New(mesh.Config{Exchange: g.ExchangePeer}))
		t.Cleanup(func() { go hangUp() })
		g = New("entry", s.peers, func(string) {}, options)
		s.front = g.Add(spec, emptyPool(spec.Name), 0)
		s.front.SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
		await(t, "the peer is connected", func() bool { return s.peers.Usable("peer") })
	}
	s.Server = serve(t, g.Handle, func(s *Server) { s.budget, s.proxies = g.budget, options.Proxies })
	return s
}

// emptyPool is that of a node which only forwards.
func emptyPool(function string) *dispatch.Pool {
	return dispatch.New(&dispatch.Node{Room: dispatch.NewRoom(0), Log: func(event.Event) {}}, function)
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (s shop) next(t *testing.T, uri string) invocation {
	t.Helper()
	await(t, uri+" reaches the instance", func() bool { return len(s.invoked) > 0 })
	i := <-s.invoked
	if i.request.URI != uri {
		t.Fatalf("the instance was given %s; want %s", i.request.URI, uri)
	}
	return i
}

func (i invocation) awaitHangUp(t *testing.T) {
	t.Helper()
	await(t, "the instance hears of the hang-up", func() bool { return i.ctx.Err() != nil })
}

func getOf(path string) string { return "GET /function/f" + path + " HTTP/1.1\r\nHost: shop\r\n\r\n" }

func hereAndForwarded(t *testing.T, test func(*testing.T, shop)) {
	for name, forwarded := range map[string]bool{"here": false, "forwarded": true} {
		t.Run(name, func(t *testing.T) { test(t, newShop(t, forwarded, Options{})) })
	}
}

func TestAHangUpReachesItsOwnRequestAndNoOther(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, s shop) {
		for name, hangUp := range map[string]func(caller){
			"close": func(c caller) { c.Close() },
			"reset": func(c caller) { c.SetLinger(0); c.Close() },
		} {
			over := call(t, s.Server, getOf("/over"))
			s.next(t, "/over").answer()
			over.expect(t, "GET", 200, "/over")

			c := call(t, s.Server, getOf("/"+name))
			running := s.next(t, "/"+name)
			hangUp(over)
			await(t, "the first client is forgotten", func() bool { return s.connections() == 1 })
			if running.ctx.Err() != nil {
				t.Fatal("another client's hang-up cancelled the request")
			}
			hangUp(c)
			running.awaitHangUp(t)
			running.finish <- func() error { return runtime.ErrBadResponse } // which would otherwise be retried
			await(t, "the request ends", func() bool { return s.connections() == 0 })
		}
	})
}

func (s *Server) connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.clients)
}

func TestAQueuedRequestWhoseClientHangsUpNeverRuns(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, s shop) {
		call(t, s.Server, getOf("/first"))
		first := s.next(t, "/first")
		c := call(t, s.Server, getOf("/abandoned"))
		await(t, "it is queued", func() bool { return s.pool.Status().Queued == 1 })
		c.CloseWrite()
		c.expect(t, "GET", statusClientClosed, `"may_have_run":false`)
		if queued := s.pool.Status().Queued; queued != 0 {
			t.Errorf("%d requests are still queued", queued)
		}
		first.answer()
		call(t, s.Server, getOf("/next"))
		s.next(t, "/next").answer()
	})
}

func TestAHalfCloseCancelsOnlyTheLastRequestWhichIsStillAnswered(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, s shop) {
		c := call(t, s.Server, getOf("/1")+getOf("/2"))
		first := s.next(t, "/1")
		io.WriteString(c, getOf("/3"))
		c.CloseWrite()
		first.answer()
		second := s.next(t, "/2")
		time.Sleep(50 * time.Millisecond) // a wrong cancellation would have come
		if second.ctx.Err() != nil {
			t.Error("a request with another behind it was cancelled")
		}
		second.answer()
		last := s.next(t, "/3")
		last.awaitHangUp(t)
		last.answer()
		for _, uri := range []string{"/1", "/2", "/3"} {
			c.expect(t, "GET", 200, uri)
		}
	})
}

func TestTheLossOfTheEntryNodeCancelsWhatItForwarded(t *testing.T) {
	s := newShop(t, true, Options{})
	call(t, s.Server, getOf("/"))
	running := s.next(t, "/")
	s.peers.Close()
	running.awaitHangUp(t)
	running.answer()
}

// The closing alert lies unread in the socket, as a pipelined request would.
func TestAHangUpIsSeenThroughTLS(t *testing.T) {
	s := newShop(t, false, Options{})
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	secure := serve(t, s.handler, func(s *Server) { s.tls = donor.TLS.Clone() })
	conn := tls.Client(call(t, secure, "").TCPConn, &tls.Config{InsecureSkipVerify: true})
	io.WriteString(conn, getOf("/1"))
	s.next(t, "/1").answer()
	caller{in: bufio.NewReader(conn)}.expect(t, "GET", 200, "/1")
	io.WriteString(conn, getOf("/2"))
	running := s.next(t, "/2")
	conn.Close()
	running.awaitHangUp(t)
	running.answer()
}
