package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/sys/rawio"
)

// These bound what a request costs on all its way from a socket to a runtime. Those of a hop include four for counting its calls.

// A seller is a runtime whose instances answer at once, and allocate nothing.
type seller struct{ runtime.Runtime }

type sellerInstance struct{ puppetInstance }

var soldSeat = abi.AppendResponse(nil, http.StatusOK, http.Header{"Content-Type": {"application/json"}}, []byte("{\"seat\":\"7\"}\n"))

func (seller) Clone(context.Context, runtime.CloneSpec) (runtime.Instance, error) {
	life, end := context.WithCancel(context.Background())
	return sellerInstance{puppetInstance{life: life, end: end}}, nil
}

func (sellerInstance) Invoke(_ context.Context, dst, _ []byte) ([]byte, error) {
	return append(dst, soldSeat...), nil
}

func patientSpec() manifest.Function {
	spec := manifest.NewCloned("f")
	spec.Deadline = time.Hour
	return spec
}

func sellingGateway(t *testing.T) *Gateway {
	g := New("peer", mesh.New(mesh.Config{}), func(string) {}, Options{})
	g.Add(patientSpec(), poolOf(t, seller{}, patientSpec(), smallImage(t), 1), 0)
	return g
}

// orderAt returns a function that sends a small order on a kept connection, and expects that status. It allocates nothing.
func orderAt(t *testing.T, g *Gateway, status string) (order func()) {
	c, answer := call(t, serve(t, g.Handle, func(s *Server) { s.budget = g.budget }), ""), make([]byte, 4<<10)
	request := []byte("POST /function/f/order HTTP/1.1\r\nHost: shop\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
	return func() {
		c.Write(request)
		for n := 0; !bytes.HasSuffix(answer[:n], []byte("\"}\n")); {
			more, err := c.TCPConn.Read(answer[n:])
			if n += more; err != nil {
				t.Fatal(err)
			}
		}
		if string(answer[len("HTTP/1.1 "):][:len(status)]) != status {
			t.Fatalf("got %s", answer)
		}
	}
}

const countedOrders = 2000

func expectAllocations(t *testing.T, most float64, order func()) {
	if got := testing.AllocsPerRun(countedOrders, order); got > most && !detectsRaces() {
		t.Errorf("it took %v allocations, where %v are enough", got, most)
	}
}

func TestARequestCostsFewAllocations(t *testing.T) {
	expectAllocations(t, 9, orderAt(t, sellingGateway(t), "200"))
}

func TestARefusalCostsFewAllocations(t *testing.T) {
	g := sellingGateway(t)
	g.GiveUp() // which refuses as the router does, whatever the time
	expectAllocations(t, 7, orderAt(t, g, "429"))
}

func TestACallCostsFewAllocations(t *testing.T) {
	g, listener := sellingGateway(t), calls.NewListener()
	defer listener.Close()
	listener.ServeDirect((&Server{handler: g.Handle, budget: g.budget, log: slog.Default()}).serveDirect)
	call := calls.Direct{
		Caller: listener.NewCaller(manifest.Function{Name: "checkout", Calls: []string{"f"}, Timeout: time.Minute}), Callee: "f",
		Method: "POST", URI: "/order", Host: "f", Header: http.Header{"Content-Type": {"application/json"}}, Body: []byte("{}"), Take: func(int) error { return nil },
	}
	expectAllocations(t, 30, func() {
		if answer, err := call.Send(t.Context()); answer.Status != http.StatusOK {
			t.Fatalf("got %+v, %v", answer, err)
		}
	})
}

// Each end writes once, and reads twice: the message, and nothing before it waits for the next.
func TestAHopCostsFewAllocationsAndSystemCalls(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	counts, far := &countingListener{Listener: listener}, mesh.New(mesh.Config{Exchange: sellingGateway(t).ExchangePeer})
	defer far.Close()
	go func() {
		if conn, err := counts.Accept(); err == nil {
			far.Accept(rawio.Wrap(conn.(rawio.Socket)), "entry")
		}
	}()
	near := mesh.New(mesh.Config{Dial: func(context.Context, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return nil, err
		}
		return rawio.Wrap(countedSocket{conn.(*net.TCPConn), counts}), nil
	}})
	defer near.Close()
	g := New("entry", near, func(string) {}, Options{})
	g.Add(patientSpec(), emptyPool("f"), 0).SetRoutes(&route.Table{Peers: []route.Peer{{Node: "peer", Weight: 1}}})
	await(t, "the peer is connected", func() bool { return near.Usable("peer") })

	expectAllocations(t, 40, orderAt(t, g, "200"))
	const forPings = countedOrders / 2
	if reads, writes := counts.reads.Load(), counts.writes.Load(); reads > 4*countedOrders+2*forPings || writes > 2*countedOrders+forPings {
		t.Errorf("%d hops took %d reads and %d writes", countedOrders, reads, writes)
	}
}
