package web

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func (d door) grpc(t testing.TB, host string) pb.TestServiceClient {
	security := insecure.NewCredentials()
	if d.tls {
		security = credentials.NewTLS(&tls.Config{InsecureSkipVerify: true})
	}
	conn, err := grpc.NewClient(d.addr, grpc.WithAuthority(host), grpc.WithTransportCredentials(security), grpc.WithNoProxy())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return pb.NewTestServiceClient(conn)
}

func callGRPC(t *testing.T, d door) {
	ctx, client, sizes := t.Context(), d.grpc(t, inH2C), []int{0, 9, 3_000_000, 1}
	payload := func(size int) *pb.Payload { return &pb.Payload{Body: []byte(largeText[:size])} }
	expect := func(size int) func(interface{ GetPayload() *pb.Payload }, error) {
		return func(got interface{ GetPayload() *pb.Payload }, err error) {
			t.Helper()
			if err != nil || len(got.GetPayload().GetBody()) != size {
				t.Fatalf("got %d bytes, %v; want %d", len(got.GetPayload().GetBody()), err, size)
			}
		}
	}
	expectEnd := func(_ any, err error) {
		t.Helper()
		if err != io.EOF {
			t.Errorf("the stream ended in %v", err)
		}
	}

	upward, err := client.StreamingInputCall(ctx)
	must(t, err)
	both, err := client.FullDuplexCall(ctx)
	must(t, err)
	expect(len("hello"))(both.Recv())
	var asked pb.StreamingOutputCallRequest
	for _, size := range sizes {
		expect(size)(client.UnaryCall(ctx, &pb.SimpleRequest{Payload: payload(size)}))
		must(t, upward.Send(&pb.StreamingInputCallRequest{Payload: payload(size)}))
		must(t, both.Send(&pb.StreamingOutputCallRequest{Payload: payload(size)}))
		expect(size)(both.Recv())
		asked.ResponseParameters = append(asked.ResponseParameters, &pb.ResponseParameters{Size: int32(size)})
	}
	must(t, both.CloseSend())
	expectEnd(both.Recv())
	if total, err := upward.CloseAndRecv(); total.GetAggregatedPayloadSize() != 3_000_010 {
		t.Errorf("the server got %v, %v", total, err)
	}
	downward, err := client.StreamingOutputCall(ctx, &asked)
	must(t, err)
	for _, size := range sizes {
		expect(size)(downward.Recv())
	}
	expectEnd(downward.Recv())

	_, err = client.UnaryCall(ctx, &pb.SimpleRequest{ResponseStatus: &pb.EchoStatus{Code: int32(codes.OutOfRange), Message: "sold out"}})
	if got := status.Convert(err); got.Code() != codes.OutOfRange || got.Message() != "sold out" {
		t.Errorf("the server's own error became %v", err)
	}
	_, err = d.grpc(t, "missing.localhost").UnaryCall(ctx, &pb.SimpleRequest{})
	if got := status.Convert(err); got.Code() != codes.Unimplemented || !strings.HasPrefix(got.Message(), "unknown_function") {
		t.Errorf("the platform's error became %v", err)
	}
}

func run(t *testing.T, want, tool string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), testenv.Tool(t, tool), args...)
	command.Stdin = strings.NewReader(largeText)
	if out, err := command.CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
		t.Errorf("%s %v: %v\n%.1000s\nwant %.100s", tool, args, err, out, want)
	}
}

func useCurl(t *testing.T, d door) {
	for version, flag := range map[string]string{"1.1": "--http1.1", "2": "--http2-prior-knowledge"} {
		curl := func(want, path string, args ...string) {
			run(t, want, "curl", append(args, flag, "-ksS", "--noproxy", "*", "--connect-to", "::"+d.addr, d.url(inHTTP1)+path)...)
		}
		curl("200 3000000 in "+version, "/zeros?n=3000000", "-o", os.DevNull, "-w", "%{http_code} %{size_download} in %{http_version}")
		curl(largeText, "/put", "-T", "-", "-H", "Content-Type: text/plain")
		curl(largeText, "/post", "--data-binary", "@-", "-H", "Content-Type: text/plain")
		curl("teapot!418", "/status/418", "--data-binary", "@-", "-w", "%{http_code}")
		curl(`"id":2`, "/sse?count=3&duration=50ms", "-N")
		if version == "2" {
			curl("ok 30000000", "/early", "--data-binary", "@"+writeFile(t, make([]byte, 30e6)), "-m", "120", "-w", " %{size_upload}")
		}
	}
}

// expectHints wants a server's 103 in HTTP/2 alone.
func expectHints(t *testing.T, d door) {
	for _, host := range []string{inHTTP1, inH2C} {
		for h2, want := range map[bool]string{false: "seats", true: "103 map[Link:[</seats.css>; rel=preload; as=style]] seats"} {
			var got strings.Builder
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, header textproto.MIMEHeader) error {
				fmt.Fprintf(&got, "%d %v ", status, header)
				return nil
			}})
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, d.url(host)+"/hints", nil)
			response, err := d.client(t, h2).Do(request)
			must(t, err)
			_, err = io.Copy(&got, response.Body)
			if response.Body.Close(); err != nil || got.String() != want {
				t.Errorf("%s, in HTTP/2 %t: got %q, %v", host, h2, &got, err)
			}
		}
	}
}

func useH2load(t *testing.T, d door) {
	for _, host := range []string{inHTTP1, inH2C} {
		run(t, "status codes: 1000 2xx", "h2load", "-n1000", "-c4", "-m8", "--connect-to="+d.addr, d.url(host)+"/get")
	}
}

// inBrowser gives what a page learns from an event stream, a WebSocket, a download and an upload.
const inBrowser = `Promise.all([
	performance.getEntriesByType("navigation")[0].nextHopProtocol,
	new Promise((done, fail) => Object.assign(new EventSource("/quiet"), {onmessage: e => done(e.data), onerror: fail})),
	new Promise(done => {
		const socket = new WebSocket(location.origin.replace("http", "ws") + "/websocket/echo");
		socket.onopen = () => socket.send("ping");
		socket.onclose = () => done("closed");
		socket.onmessage = echo => {
			socket.onclose = e => done(echo.data + " " + e.code);
			socket.close(1000);
		};
	}),
	fetch("/zeros?n=3000000").then(r => r.blob()).then(b => b.size),
	fetch("/post", {method: "POST", body: "x".repeat(2000000)}).then(r => r.json()).then(seen => seen.data.length),
]).then(all => all.join(", "))`

func useChromium(t *testing.T, d door) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testenv.Tool(t, "chromium")), chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(3*time.Minute),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND"))...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	must(t, chromedp.Do(ctx, chromedp.Navigate(d.url(inHTTP1)+"/html")))
	want := map[bool]string{false: "http/1.1", true: "h2"}[d.tls] + ", hello, ping 1000, 3000000, 2000000"
	if got, err := chromedp.Run(ctx, chromedp.Evaluate[string](inBrowser, chromedp.EvalAwaitPromise)); got != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}
