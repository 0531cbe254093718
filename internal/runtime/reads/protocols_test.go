package reads

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/forktree/forktree/internal/manifest"
)

func wantVerdict(t *testing.T, name string, before, now *Record, want string) {
	t.Helper()
	fn := manifest.NewCloned("shop")
	if fn.Start.Reads = before.Accepted(nil); !fn.Start.Reads["host:1"].Answered || len(fn.Start.Reads["host:1"].Oddities) > 0 {
		t.Errorf("%s: the sound start is on record as %+v", name, fn.Start.Reads)
	}
	if said := now.WorseThan(fn); !strings.Contains(said, want) || want == "" && said != "" || len(now.Doubts(fn)) > 0 {
		t.Errorf("%s: the verdict is %q, and not %q; the doubts are %v", name, said, want, now.Doubts(fn))
	}
}

func packets(number byte, bodies ...string) (all string) {
	for i, body := range bodies {
		all += string([]byte{byte(len(body)), byte(len(body) >> 8), byte(len(body) >> 16), number + byte(i)}) + body
	}
	return all
}

func TestErrorsOfMySQLAreSeen(t *testing.T) {
	const ok, end = "\x00\x00\x00\x02\x00\x00\x00", "\xfe\x00\x00\x02\x00"
	greeting := script{"<" + packets(0, "\n8.4.0\x00")}
	asked := greeting.then(">"+packets(1, "\x0f\xa2\x00\x00user"), "<"+packets(2, "\x01\x03", ok), ">"+packets(0, "\x03SELECT"))
	rows := func(more ...string) script {
		return asked.then("<" + packets(1, append([]string{"\x01", "\x03def", end}, more...)...))
	}
	sound := rows("\x045000", end).then(">"+packets(0, "\x19\x01\x00\x00\x00"), ">"+packets(0, "\x01"), "!")
	for name, c := range map[string]struct {
		now  script
		want string
	}{
		"no rows":             {rows(end), ""},
		"a row of 16 MiB":     {rows(strings.Repeat("x", 1<<24-1), "\xff\xff\xff", end), ""},
		"a table that exists": {asked.then("<" + packets(1, "\xff\x1a\x04#42S01")), ""},
		"a missing table":     {rows(end).then(">"+packets(0, "\x03SELECT"), "<"+packets(1, "\xff\x7a\x04#42S02")), "error 1146"},
		"a timeout in rows":   {rows("\x045000", "\xff\xd0\x0b#HY000"), "error 3024"},
		"a cut in rows":       {rows("\x00").then("!"), "cut off"},
		"no connection left":  {script{"<" + packets(0, "\xff\x10\x04Too many"), "!"}, "error 1040"},
	} {
		wantVerdict(t, name, sound.play(7), c.now.play(4099), c.want)
	}

	fn := manifest.NewCloned("shop")
	encrypted := greeting.then(">"+packets(1, "\x0f\xaa\x00\x00")+"\x16\x03\x01\x00\x01h", "<"+sealed(5000), ">"+sealed(200), "<"+sealed(900))
	if fn.Start.Reads = encrypted.play(99).Accepted(nil); fn.Start.Reads["host:1"].Bytes != int64(len(sealed(900))) {
		t.Errorf("a session under TLS is on record as %+v", fn.Start.Reads)
	}
}

// A followed connection tells a conversation of its bytes, as the relay does.
type followed struct {
	net.Conn
	*Conversation
}

func (f followed) Write(data []byte) (int, error) {
	f.Sent(data)
	return f.Conn.Write(data)
}

func (f followed) Read(data []byte) (int, error) {
	n, err := f.Conn.Read(data)
	if n > 0 {
		f.Received(data[:n])
	}
	return n, err
}

func (r *Record) dial(_ context.Context, address string) (net.Conn, error) {
	c := r.Follow("host:1")
	conn, err := net.Dial("tcp", address)
	c.Accepted()
	return followed{conn, c}, err
}

func TestErrorsInPlainHTTP2AreSeen(t *testing.T) {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	host := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Long", strings.Repeat("x", 50_000))
		if r.URL.Path == "/down" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		if _, _ = w.Write(make([]byte, 100_000)); r.URL.Path == "/cut" {
			panic(http.ErrAbortHandler)
		}
	}))
	host.Config.Protocols = &protocols
	host.Start()
	defer host.Close()
	start := func(last string) *Record {
		_, r := WithRecord(t.Context())
		client := http.Client{Transport: &http.Transport{
			Protocols: &protocols, DialContext: func(ctx context.Context, _, to string) (net.Conn, error) { return r.dial(ctx, to) },
		}}
		defer client.CloseIdleConnections()
		for _, path := range []string{"/", last} {
			response, err := client.Get(host.URL + path)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		return r
	}
	for path, want := range map[string]string{"/": "", "/down": "status 503", "/cut": "cut off"} {
		wantVerdict(t, path, start("/"), start(path), want)
	}

	const settings, status200, status500 = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x88", "\x8e"
	const headers = "\x00\x00\x01\x01\x05\x00\x00\x00\x01"
	for name, begun := range map[string]script{
		"an upgrade":               {">GET / HTTP/1.1\r\n\r\n", "<HTTP/1.1 101 X\r\nUpgrade: h2c\r\n\r\n" + settings, ">" + http2.ClientPreface},
		"a host that speaks first": {"<" + settings, ">" + http2.ClientPreface + headers + "\x82"},
		"a proxy's tunnel":         {">CONNECT a:1 HTTP/1.1\r\n\r\n", "<HTTP/1.1 200 X\r\n\r\n", ">" + http2.ClientPreface + headers + "\x82"},
	} {
		wantVerdict(t, name, begun.then("<"+headers+status200).play(99), begun.then("<"+headers+status500).play(99), "status 500")
	}
}

func TestErrorsOfGRPCAreSeen(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	host := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(host, health.NewServer())
	go func() { _ = host.Serve(listener) }()
	defer host.Stop()
	start := func(service string) *Record {
		_, r := WithRecord(t.Context())
		conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithContextDialer(r.dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: service})
		return r
	}
	wantVerdict(t, "the same", start(""), start(""), "")
	wantVerdict(t, "not found", start(""), start("unknown"), "gRPC's status 5")
}
