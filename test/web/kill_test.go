package web

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	pb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

const firstEvent = "data: hello\n\n"

// openStreams begins one of each kind at each door. Each result waits for its stream's end, and returns nil if that was clean.
func (s *shop) openStreams(t *testing.T, doors []door) map[string]func() error {
	streams := map[string]func() error{}
	add := func(name string, body io.Reader, first string) {
		got := make([]byte, len(first))
		if _, err := io.ReadFull(body, got); string(got) != first {
			t.Fatalf("%s began with %q, %v", name, got, err)
		}
		streams[name] = func() error {
			_, err := io.ReadAll(body)
			return err
		}
	}
	for _, d := range doors {
		proxied := d == s.proxy || d == s.proxyTLS
		for _, host := range []string{inHTTP1, inH2C} {
			for _, h2 := range []bool{false, true} {
				response, err := d.client(t, h2).Get(d.url(host) + "/quiet")
				must(t, err)
				add(d.name+" "+host+" "+response.Proto, response.Body, firstEvent)
			}
			old := " HTTP/1.0\r\nHost: " + host + "\r\n\r\n"
			if !proxied {
				add(d.name+" "+host+" HTTP/1.0", d.raw(t, "GET /quiet"+old, http.StatusOK), firstEvent)
				continue
			}
			d.raw(t, "GET /quiet"+old, http.StatusNotImplemented)
			if whole, _ := io.ReadAll(d.raw(t, "GET /stream-bytes/900000"+old, http.StatusOK)); len(whole) != 900_000 {
				t.Errorf("%s got %d bytes in HTTP/1.0", d.name, len(whole))
			}
		}
		socket := d.raw(t, "GET /websocket/echo HTTP/1.1\r\nHost: "+inHTTP1+"\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", http.StatusSwitchingProtocols)
		add(d.name+" WebSocket", socket, "")
		if proxied { // HAProxy passes no reset on. To a WebSocket's client, only a closing frame is a clean end.
			streams[d.name+" WebSocket"] = func() error {
				_, err := io.ReadFull(socket, make([]byte, 1))
				return err
			}
		}
		call, err := d.grpc(t, inH2C).FullDuplexCall(t.Context())
		must(t, err)
		must(t, call.RecvMsg(new(pb.StreamingOutputCallResponse)))
		streams[d.name+" gRPC"] = func() error {
			if _, err := call.Recv(); err != io.EOF {
				return err
			}
			return nil
		}
	}
	return streams
}

// raw returns what follows the head of the answer.
func (d door) raw(t *testing.T, request string, status int) io.Reader {
	conn, err := net.Dial("tcp", d.addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	if d.tls {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	fmt.Fprint(conn, request)
	in := bufio.NewReader(conn)
	if response, err := http.ReadResponse(in, nil); err != nil || response.StatusCode != status {
		t.Fatalf("%q at %s got %v, %v", request, d.name, response, err)
	}
	return in
}

func TestNoStreamEndsCleanlyWhenItsInstanceOrANodeGoes(t *testing.T) {
	t.Parallel()
	s := openShop(t, 1)
	for _, d := range []door{s.proxy, s.proxyTLS} { // where no reset arrives, the status must tell
		for _, host := range []string{inHTTP1, inH2C} {
			s.awaitServing(t, d)
			d.raw(t, "GET /half HTTP/1.0\r\nHost: "+host+"\r\n\r\n", http.StatusBadGateway)
		}
	}
	for _, fault := range []struct {
		name  string
		doors []door
		do    func() error
	}{
		{"the instances are killed", s.doors(), func() error { return s.killInstances(t) }},
		{"the entry node is killed", []door{s.hop}, s.entry.Kill},
		{"the entry node is stopped", []door{s.hop}, func() error { return s.entry.Stop(2 * time.Minute) }},
		{"the serving node is killed", s.doors(), s.serving.Kill},
	} {
		if !s.entry.Running() {
			must(t, s.entry.Restart())
		}
		s.awaitServing(t, fault.doors...)
		streams := s.openStreams(t, fault.doors)
		must(t, fault.do())
		for name, awaitEnd := range streams {
			if awaitEnd() == nil {
				t.Errorf("when %s, %s ends cleanly", fault.name, name)
			}
		}
	}
}

func (s *shop) killInstances(t *testing.T) error {
	state, err := s.serving.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
	must(t, err)
	for _, in := range state.Instances {
		if in.Pid > 0 {
			must(t, syscall.Kill(int(in.Pid), syscall.SIGKILL))
		}
	}
	return nil
}
