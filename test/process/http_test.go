package process_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// likeTheGuest gives the Python server those paths of wasmtest.Unruly that are asked for here.
const likeTheGuest = `from urllib.parse import parse_qsl
def serve(self):
    path, _, query = self.path.partition("?")
    query = dict(parse_qsl(query))
    self.send_response(200)
    if path == "/stream":
        self.send_header("Content-Type", query["type"])
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        for _ in range(int(query["n"])):
            self.wfile.write(b"5\r\npiece\r\n")
            time.sleep(0.001)
        return self.wfile.write(b"0\r\n\r\n")
    body = {"/forge": str(self.headers), "/bytes": "x" * int(query.get("n", 0))}.get(path, f"GET {self.headers['Host']} {self.path}")
    self.send_header("Content-Length", len(body))
    self.end_headers()
    if self.command != "HEAD":
        self.wfile.write(body.encode())
Handler.do_GET = Handler.do_HEAD = Handler.do_POST = serve`

// mostEvents are read of an event stream, before its client leaves.
const mostEvents = 20

// ask returns an answer as text. header holds names and values in turn.
func ask(t *testing.T, gateway, method, host, uri string, header ...string) (answer, instance string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, gateway+uri, nil)
	request.Host = host
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var wanted io.Reader = response.Body
	if abi.IsEventStream(response.Header.Get("Content-Type")) {
		wanted = io.LimitReader(wanted, int64(mostEvents*len("piece")))
	}
	body, err := io.ReadAll(wanted)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("%d length=%d %s", response.StatusCode, response.ContentLength, body), response.Header.Get("Forktree-Instance")
}

func TestBothRuntimesHaveTheirOwnHostsAndKeepTheHTTPContract(t *testing.T) {
	t.Run("wasm", func(t *testing.T) {
		t.Parallel()
		fn, module := wasmtest.Unruly(t)
		checkHTTPContract(t, fn, module)
	})
	t.Run("process", func(t *testing.T) {
		t.Parallel()
		fn, artifact := processtest.Unruly(t)
		fn.Env["BEFORE"] = likeTheGuest
		checkHTTPContract(t, fn, artifact)
	})
}

func checkHTTPContract(t *testing.T, fn manifest.Function, artifact []byte) {
	fn.Name, fn.Hosts = "shop", []string{"shop.example.com"}
	fn.Quota, fn.Min = 1, 1 // so one of the gateways hands its requests over
	fn.Deadline, fn.Timeout = time.Minute, time.Minute
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	await := func(host, want string) {
		for _, gateway := range cluster.Gateways() {
			clustertest.Eventually(t, func() error {
				if answer, _ := ask(t, gateway, "GET", host, "/cart?seat=7"); !strings.Contains(answer, want) {
					return fmt.Errorf("%s answers %s", host, answer)
				}
				return nil
			})
		}
	}
	await("shop.example.com", "GET shop.example.com /cart?seat=7")
	await("shop.localhost:8080", "GET shop.localhost:8080 /cart?seat=7")

	noWebSocket := []string{"200 "} // from a server that ignores the offer
	if fn.Runtime == manifest.RuntimeWasm {
		noWebSocket = []string{`"status":501,"code":"streaming_unsupported"`, `"may_have_run":false`}
	}
	instances := map[string]bool{}
	for _, gateway := range cluster.Gateways() {
		for _, c := range []struct {
			method, uri  string
			header, want []string
		}{
			{"GET", "/forge", []string{"X-Forwarded-Proto", "https"}, []string{
				`Forwarded: for=127.0.0.1;host="shop.localhost";proto=http`, "X-Forwarded-For: 127.0.0.1", "X-Forwarded-Host: shop.localhost", "X-Forwarded-Proto: http",
			}},
			{"HEAD", "/bytes?n=70000", nil, []string{"200 length=70000 "}},
			{"GET", "/stream?type=text/plain&n=3", nil, []string{"200 ", " piecepiecepiece"}},
			{"GET", "/forge", []string{"Connection", "Upgrade, HTTP2-Settings", "Upgrade", "h2c", "HTTP2-Settings", "h2c"}, []string{"200 "}},
			{"GET", "/", []string{"Connection", "Upgrade", "Upgrade", "WebSocket"}, noWebSocket},
			{"GET", "/", []string{"Accept", "text/event-stream"}, []string{"200 "}},
			{"GET", "/stream?type=text/event-stream&n=1000000", nil, []string{"200 length=-1 " + strings.Repeat("piece", mostEvents)}},
			{"GET", "/", []string{"Accept", "text/event-stream, application/json"}, []string{"200 "}},
		} {
			answer, instance := ask(t, gateway, c.method, "shop.localhost", c.uri, c.header...)
			for _, want := range c.want {
				if !strings.Contains(answer, want) || strings.Contains(answer, "h2c") || strings.Contains(answer, "https") {
					t.Errorf("%s %s %v got %s; want %s", c.method, c.uri, c.header, answer, want)
				}
			}
			instances[instance] = true
		}
	}
	if delete(instances, ""); len(instances) != 1 {
		t.Errorf("a stream cost an instance: the answers came from %v", instances)
	}

	rival := fn
	rival.Name = "rival"
	if _, err := cluster.Client().Deploy(t.Context(), rival, artifact, nil); err == nil || !strings.Contains(err.Error(), "belongs to the function shop") {
		t.Errorf("a second function claimed the host: %v", err)
	}
	fn.Hosts = []string{"*.shop.example.com"}
	clustertest.Deploy(t, cluster, fn, artifact)
	await("Eu.shop.example.com.", "GET Eu.shop.example.com. /cart?seat=7")
	await("shop.example.com", "not_found")
}
