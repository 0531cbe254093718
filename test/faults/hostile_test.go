package faults_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// send opens a connection and writes to it, without minding whether all is read.
func send(t *testing.T, addr, raw string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(90 * time.Second))
	go io.WriteString(conn, raw)
	return conn
}

func receive(t *testing.T, conn net.Conn) (*http.Response, string) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	body, _ := io.ReadAll(response.Body)
	return response, string(body)
}

func expect(t *testing.T, what string, conn net.Conn, status int, code string) {
	t.Helper()
	response, body := receive(t, conn)
	var problem struct {
		Code       string
		MayHaveRun bool `json:"may_have_run"`
	}
	json.Unmarshal([]byte(body), &problem)
	if response.StatusCode != status || code != "" && (problem.Code != code || problem.MayHaveRun || response.Header.Get("Forktree-Request-Id") == "") {
		t.Errorf("%s got %s %v %s; want %d %s", what, response.Status, response.Header, body, status, code)
	}
}

const post = "POST /function/checkout/ HTTP/1.1\r\nHost: shop\r\n"

// hostileRequests have no code where the request is not yet known to be HTTP.
var hostileRequests = []struct {
	what, raw string
	status    int
	code      string
}{
	{"an unknown function", "GET /function/nothing/ HTTP/1.1\r\nHost: shop\r\n\r\n", 404, "unknown_function"},
	{"a path that climbs out", "GET /function/../healthz HTTP/1.1\r\nHost: shop\r\n\r\n", 404, "unknown_function"},
	{"another path", "GET /debug/pprof/ HTTP/1.1\r\nHost: shop\r\n\r\n", 404, "not_found"},
	{"a huge declared body", post + "Content-Length: 99999999999\r\n\r\n", 413, "request_too_large"},
	{"a huge chunked body", post + "Transfer-Encoding: chunked\r\n\r\n10001\r\n" + strings.Repeat("x", 0x10001) + "\r\n0\r\n\r\n", 413, "request_too_large"},
	{"a broken chunk", post + "Transfer-Encoding: chunked\r\n\r\nzz\r\n", 400, "bad_request"},
	{"too many headers", post + strings.Repeat("A: b\r\n", 2000) + "\r\n", 431, "too_many_headers"},
	{"a huge header", post + "A: " + strings.Repeat("b", 64<<10) + "\r\n\r\n", 431, ""},
	{"two lengths", post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nxx", 400, ""},
	{"a negative length", post + "Content-Length: -1\r\n\r\n", 400, ""},
	{"bytes that are not HTTP", "\x16\x03\x01\x00\xff\x00\r\n\r\n", 400, ""},
}

func TestHostileClientsGetTheRightStatusAndHoldNothingUp(t *testing.T) {
	unruly, module := wasmtest.Unruly(t)
	tr := start(t, fleet(2),
		// With two instances, slow clients that held one each would soon be noticed.
		trial.Function{Name: checkout, Quota: 2, Adjust: func(fn *manifest.Function) { fn.MaxBodyBytes = 64 << 10 }},
		trial.Function{Name: "unruly", Quota: 2, Module: module, Unrecorded: true, Adjust: func(fn *manifest.Function) { fn.Sample = unruly.Sample }})
	tr.Deploy(checkout)
	tr.Deploy("unruly")
	node := tr.Nodes[0]
	buyers := tr.Offer(checkout, 25, node.Name)

	var slowBodies, slowHeaders []net.Conn
	for range 100 {
		slowBodies = append(slowBodies, send(t, node.GatewayAddr, post+"Content-Length: 60000\r\n\r\n{"))
		slowHeaders = append(slowHeaders, send(t, node.GatewayAddr, post+"A"))
		send(t, node.PeerAddr, "\x16\x03\x01")
		send(t, node.ControlAddr, "POST /")
	}
	for range 10 { // these never read their answers
		send(t, node.GatewayAddr, strings.Repeat("GET /function/unruly/bytes?n=900000 HTTP/1.1\r\nHost: shop\r\n\r\n", 20))
	}
	for _, r := range hostileRequests {
		expect(t, r.what, send(t, node.GatewayAddr, r.raw), r.status, r.code)
	}
	response, seen := receive(t, send(t, node.GatewayAddr, "GET /function/unruly/forge HTTP/1.1\r\nHost: shop\r\nKept: yes\r\n"+
		"Forktree-Sample: forged\r\nforktree-request-id: forged\r\nFORKTREE-Instance: forged\r\n\r\n"))
	if !strings.Contains(seen, "Kept: yes") || strings.Contains(seen+fmt.Sprint(response.Header), "forged") {
		t.Errorf("the function saw\n%s\nand the client %v", seen, response.Header)
	}
	buyers.AwaitGood(50)

	for i := range slowBodies {
		expect(t, "a body that never comes", slowBodies[i], 408, "request_timeout")
		if _, err := io.ReadAll(slowHeaders[i]); err != nil {
			t.Fatalf("a header that never ends should be hung up on: %v", err)
		}
	}
	tr.Scale(trial.Hold(checkout, 2), node.Name)
	buyers.StopLossless()
}

func TestProductionNodeHasNoFaultHook(t *testing.T) {
	cluster := local.Config{Sites: []int{2}, Customize: func(spec *local.NodeSpec) {
		spec.Env = []string{labnode.CrashAtVariable + "=" + publish.StepWarmed}
	}}
	tr := start(t, cluster, trial.Function{Name: checkout, Quota: 2})
	tr.Deploy(checkout) // a lab node would die of this
	tr.Offer(checkout, 20).AwaitGood(5)

	out, err := exec.Command(clustertest.Binary(t), "node", new(labnode.Settings).Flag()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "unknown flag") {
		t.Errorf("`forktree node` took the lab's flag: %v\n%s", err, out)
	}

	// Hooks are fields of a struct, so only code can set them. The command's own
	// code must neither name them nor reach any that does.
	list := exec.Command("go", "list", "-deps", "./cmd/forktree")
	list.Dir = clustertest.Root(t)
	if out, err = list.Output(); err != nil || strings.Contains(string(out), "/internal/lab") {
		t.Errorf("the product imports the lab: %v\n%s", err, out)
	}
	search := exec.Command("grep", "-rlw", "Hooks", "--include=*.go", "--exclude=*_test.go", "cmd", "internal/cli", "internal/control", "internal/serve")
	search.Dir = list.Dir
	if out, _ = search.CombinedOutput(); len(out) > 0 {
		t.Errorf("code that takes flags or requests names the hooks:\n%s", out)
	}
}
