package gateway

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

// detectsRaces reports whether this build's pools drop things at random, and its stacks are larger.
func detectsRaces() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// A countingListener counts the system calls that read and write its connections.
type countingListener struct {
	net.Listener
	reads, writes atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countedSocket{conn.(*net.TCPConn), l}, nil
}

type countedSocket struct {
	*net.TCPConn
	counts *countingListener
}

func (s countedSocket) SyscallConn() (syscall.RawConn, error) {
	raw, err := s.TCPConn.SyscallConn()
	return countedRawConn{raw, s.counts}, err
}

type countedRawConn struct {
	syscall.RawConn
	counts *countingListener
}

func (c countedRawConn) Read(try func(uintptr) bool) error {
	return c.RawConn.Read(func(fd uintptr) bool { c.counts.reads.Add(1); return try(fd) })
}

func (c countedRawConn) Write(try func(uintptr) bool) error {
	return c.RawConn.Write(func(fd uintptr) bool { c.counts.writes.Add(1); return try(fd) })
}

// keptClient returns a function that sends a small order and reads its answer, and allocates nothing.
func keptClient(t *testing.T, s *Server, h2 bool) (order func()) {
	c, answer := call(t, s, ""), make([]byte, 4<<10)
	request := []byte(post + "Content-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
	var head int
	if h2 {
		var frames bytes.Buffer
		f := &framer{Framer: http2.NewFramer(c, nil)}
		io.WriteString(c, http2.ClientPreface)
		f.WriteSettings()
		f.WriteWindowUpdate(0, 1<<30)
		f.Framer = http2.NewFramer(&frames, nil)
		f.head(1, postBlock+literal("content-type", "application/json")+literal("content-length", "2"), false)
		head = frames.Len()
		f.WriteData(1, true, []byte("{}"))
		request = frames.Bytes()
	}
	stream := uint32(1)
	return func() {
		if h2 {
			binary.BigEndian.PutUint32(request[5:], stream)
			binary.BigEndian.PutUint32(request[head+5:], stream)
			stream += 2
		}
		c.Write(request)
		for n := 0; !bytes.Contains(answer[:n], []byte("\"}\n")); {
			more, err := c.TCPConn.Read(answer[n:])
			if n += more; err != nil {
				t.Fatal(err)
			}
		}
	}
}

// Two reads are one that finds nothing, before the wait, and one that finds the request.
func TestAKeptRequestCostsFewAllocationsAndSystemCalls(t *testing.T) {
	spec, sold := bodiesUpTo(1<<20), abi.Response{Status: http.StatusOK, Header: []abi.Field{{Name: "Content-Type", Value: "application/json"}}, Body: []byte("{\"seat\":\"7\"}\n")}
	for name, c := range map[string]struct {
		h2, refused bool
		allocations float64
	}{"HTTP/1.1": {false, false, 3}, "a refusal": {false, true, 6}, "HTTP/2": {true, false, 33}} {
		handler := func(x *Exchange) {
			if x.encode(x.uri, x.host, sender{address: x.peer}, testID, spec); c.refused {
				overloaded.write(x, testID)
			} else {
				x.answer(sold, testID)
			}
		}
		const orders = 500
		counts := new(countingListener)
		order := keptClient(t, serve(t, handler, func(s *Server) { counts.Listener, s.listener = s.listener, counts }), c.h2)
		for range orders {
			order()
		}
		if reads, writes := counts.reads.Load(), counts.writes.Load(); reads > orders*5/2 || writes > orders+3 {
			t.Errorf("%s: %d requests took %d reads and %d writes", name, orders, reads, writes)
		}
		if got := testing.AllocsPerRun(orders, keptClient(t, serve(t, handler), c.h2)); got > c.allocations && !detectsRaces() {
			t.Errorf("%s: a request took %v allocations, where %v are enough", name, got, c.allocations)
		}
	}
}

func TestAnIdleBrowserCostsLessThanItIsCharged(t *testing.T) {
	const browsers = 400
	s := serveTLS(t)
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc + stats.StackInuse)
	}
	var before int64
	for i := range 2 * browsers {
		if i == browsers {
			before = live()
		}
		socket, err := net.Dial("tcp", s.listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		conn := tls.Client(socket, offering(0))
		io.WriteString(conn, http2.ClientPreface)
		f := &framer{Framer: h2frames.NewFramer(conn, conn, h2frames.NewDecoder(), 1<<10)}
		f.WriteSettings()
		f.head(1, getBlock, true)
		f.verdict()
	}
	const charge = connectionBytes + smallTLSBytes + h2Bytes
	await(t, "all are idle", func() bool { return s.budget.held.Load() == 2*browsers*charge })
	if each := (live() - before) / browsers; each > 20<<10 && !detectsRaces() {
		t.Errorf("each takes %d bytes, and is charged %d", each, charge)
	}
}

func TestAProblemIsJSONWhateverItsRequestsID(t *testing.T) {
	for _, id := range []string{"7", `"`, `\`, "<\n\u2028>"} {
		var got struct {
			Status     int
			Detail     string
			MayHaveRun bool   `json:"may_have_run"`
			ID         string `json:"request_id"`
		}
		if err := json.Unmarshal(timedOut.document(id), &got); err != nil || got.ID != id || got.Detail != timedOut.detail || got.Status != timedOut.status || !got.MayHaveRun {
			t.Errorf("with %q it is %+v, %v", id, got, err)
		}
	}
}
