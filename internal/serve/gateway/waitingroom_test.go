package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
)

// A boxOffice is a gateway on a real socket, with one connection to it.
type boxOffice struct {
	testing.TB
	front  *Function
	conn   net.Conn
	buffer []byte
}

func newBoxOffice(t testing.TB, settings manifest.WaitingRoom) *boxOffice {
	spec := manifest.NewCloned("f")
	spec.WaitingRoom, spec.Deadline, spec.Timeout = settings, 50*time.Millisecond, time.Hour
	spec.WaitingRoom.Idle = time.Hour
	g := New("node", mesh.New(mesh.Config{}), func(string) {}, Options{})
	pool := poolOf(t, seller{}, spec, smallImage(t), 1)
	b := &boxOffice{TB: t, front: g.Add(spec, pool, 0), buffer: make([]byte, 64<<10)}
	b.front.SetRoutes(&route.Table{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, err := NewServer(listener, g.Handle, g.budget, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	s.Serve()
	t.Cleanup(s.Close)
	if b.conn, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.conn.Close() })
	return b
}

func orderWith(fields ...string) []byte {
	return []byte("POST /function/f/order HTTP/1.1\r\nHost: shop\r\nContent-Length: 2\r\n" + strings.Join(append(fields, ""), "\r\n") + "\r\n{}")
}

// exchange allocates nothing.
func (b *boxOffice) exchange(request []byte) []byte {
	b.conn.Write(request)
	n := 0
	for !bytes.HasSuffix(b.buffer[:n], []byte("\"}\n")) && !bytes.HasSuffix(b.buffer[:n], []byte(">\n")) {
		more, err := b.conn.Read(b.buffer[n:])
		if n += more; err != nil {
			b.Fatal(err)
		}
	}
	return b.buffer[:n]
}

// order returns the answer, and a field with the cookie that it gave.
func (b *boxOffice) order(fields ...string) (_ *http.Response, body, cookie string) {
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(b.exchange(orderWith(fields...)))), nil)
	if err != nil {
		b.Fatal(err)
	}
	text, _ := io.ReadAll(response.Body)
	pair, _, _ := strings.Cut(response.Header.Get("Set-Cookie"), ";")
	return response, string(text), "Cookie: " + pair
}

var notYet = manifest.WaitingRoom{On: true, Opens: time.Now().Add(24 * time.Hour)}

func TestWaitingBuyerKeepsTheConnectionAndThePlace(t *testing.T) {
	b := newBoxOffice(t, notYet)
	first, body, cookie := b.order()
	want := "; HttpOnly; Path=/function/f; Max-Age=1860"
	if first.StatusCode != http.StatusTooManyRequests || !strings.Contains(body, `"may_have_run":false`) || !strings.HasSuffix(first.Header.Get("Set-Cookie"), want) {
		t.Errorf("a newcomer gets %v %s", first, body)
	}
	if _, body, _ = b.order(cookie, "Accept: text/html"); !strings.Contains(body, "Your wait is about 24 hours.") || strings.Contains(body, "{{") {
		t.Errorf("a browser gets %s", body)
	}
	b.order(cookie + "A")
	if room, requests := b.front.RoomCounters(), b.front.Counters(); room.Queued != 2 || room.Polls != 3 || requests != (Counters{}) {
		t.Errorf("after a place, a poll and a forgery: %+v, %+v", room, requests)
	}
}

func TestPreflightDoesNotWait(t *testing.T) {
	answer := newBoxOffice(t, notYet).exchange([]byte("OPTIONS /function/f/order HTTP/1.1\r\nHost: shop\r\nAccess-Control-Request-Method: POST\r\n\r\n"))
	if !bytes.HasPrefix(answer, []byte("HTTP/1.1 200")) || bytes.Contains(answer, []byte(roomCookie)) {
		t.Errorf("got %s", answer)
	}
}

func TestOrderThatPosesAsAPreflightWaits(t *testing.T) {
	for _, body := range []string{"Content-Length: 2\r\n\r\n42", "Transfer-Encoding: chunked\r\n\r\n2\r\n42\r\n0\r\n\r\n"} {
		answer := newBoxOffice(t, notYet).exchange([]byte("OPTIONS /function/f/order HTTP/1.1\r\nHost: shop\r\nAccess-Control-Request-Method: POST\r\n" + body))
		if !bytes.HasPrefix(answer, []byte("HTTP/1.1 429")) {
			t.Errorf("got %s", answer)
		}
	}
}

func TestRefusedNewcomerDrawsAPlace(t *testing.T) {
	b := newBoxOffice(t, manifest.WaitingRoom{On: true})
	b.front.gateway.GiveUp() // which refuses as the router does
	if response, _, cookie := b.order(); response.Header.Get(RoomHeader) != "waiting" || !strings.Contains(cookie, roomCookie) {
		t.Errorf("got %v", response)
	}
	if c := b.front.Counters(); c.Entered != 1 || c.Refused != 1 {
		t.Errorf("the planner is told of %+v", c)
	}
}

func TestBuyerWhoIsInIsHeldAndShutsTheDoor(t *testing.T) {
	b := newBoxOffice(t, manifest.WaitingRoom{On: true})
	_, _, pass := b.order()
	pool := b.front.pool
	pool.SetRights(nil)
	pool.SetTarget(0)
	await(t, "the instance is gone", func() bool { return pool.Status().Live == 0 })
	b.conn.Write(orderWith(pass))
	time.Sleep(10 * b.front.spec.Load().Deadline)

	newcomer := *b
	newcomer.buffer = make([]byte, len(b.buffer))
	var err error
	if newcomer.conn, err = net.Dial("tcp", b.conn.RemoteAddr().String()); err != nil {
		t.Fatal(err)
	}
	defer newcomer.conn.Close()
	await(t, "a newcomer waits without having been tried", func() bool {
		before := b.front.Counters().Entered
		response, _, _ := newcomer.order()
		return response.Header.Get(RoomHeader) == "waiting" && b.front.Counters().Entered == before
	})

	pool.SetRights([]quota.Parcel{{Count: 1}})
	pool.SetTarget(1)
	if answer := b.exchange(nil); !bytes.HasPrefix(answer, []byte("HTTP/1.1 200")) {
		t.Errorf("once there is an instance, the buyer gets %s", answer)
	}
}

// BenchmarkWaitingRoom times requests on a kept connection, the client's system calls included, in turn with their like at a
// function that has no room. The instance answers at once, and a refusal asks no router. A flood's is not even encoded.
func BenchmarkWaitingRoom(b *testing.B) {
	on := manifest.WaitingRoom{On: true}
	for _, c := range []struct {
		name, field    string
		settings       manifest.WaitingRoom
		forgets, flood bool
	}{
		{name: "no room"},
		{name: "with a pass", settings: on},
		{name: "getting a pass", settings: on, forgets: true},
		{name: "poll", settings: notYet},
		{name: "poll beside a flood's refusal", settings: notYet, flood: true},
		{name: "poll for the page", settings: notYet, field: "Accept: text/html"},
		{name: "drawing a place", settings: notYet, forgets: true},
	} {
		b.Run(c.name, func(b *testing.B) {
			offices := [2]*boxOffice{newBoxOffice(b, c.settings), newBoxOffice(b, manifest.WaitingRoom{})}
			first, _, cookie := offices[0].order()
			if c.flood {
				offices[1].front.door.shutUntil.Store(math.MaxInt64)
			} else if first.StatusCode != http.StatusOK {
				offices[1].front.gateway.GiveUp()
			}
			if c.forgets || !c.settings.On {
				cookie = "Cookie: session=0123456789abcdef"
			}
			request, took := orderWith(cookie, cmp.Or(c.field, "Accept: */*")), [2]time.Duration{}
			const batch = 20
			for b.Loop() {
				for i, office := range offices {
					began := time.Now()
					for range batch {
						office.exchange(request)
					}
					took[i] += time.Since(began)
				}
			}
			b.ReportMetric(float64(took[0])/float64(batch*b.N), "ns/op")
			b.ReportMetric(float64(took[0])/float64(took[1]), "times-no-room")
		})
	}
}
