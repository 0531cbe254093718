package calls_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func buildServer(t *testing.T, dir string) (manifest.Function, []byte) {
	fn, err := manifest.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	artifact, err := process.Build(t.Context(), dir, fn)
	if err != nil {
		t.Fatal(err)
	}
	return fn, artifact
}

func frontFolder(t *testing.T) string {
	dir := t.TempDir()
	build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", filepath.Join(dir, "server"), "./testdata/front")
	if said, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	if err := os.CopyFS(dir, os.DirFS("testdata/front")); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestCallsMayBeStreamsAndGRPC(t *testing.T) {
	t.Parallel()
	s := newShop(t, "node", []int{2})
	deploy := func(fn manifest.Function, artifact []byte) {
		fn.Deadline, fn.Timeout, fn.Quota, fn.Min, fn.Clone = 30*time.Second, time.Minute, 1, 0, manifest.Cloning{}
		fn.Private, fn.KeepsReplica = fn.Name != "front", false
		clustertest.Deploy(t, s.Cluster, fn, artifact)
		s.place(fn.Name, map[bool]string{false: "s0-n0", true: "s0-n1"}[fn.Private])
	}
	deploy(buildServer(t, processtest.InventoryFolder(t)))
	deploy(processtest.WaitingRoom(t))
	deploy(buildServer(t, frontFolder(t)))

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	open := func(method, path string, header http.Header, body io.Reader) io.ReadCloser {
		t.Helper()
		request, _ := http.NewRequestWithContext(ctx, method, s.Node("s0-n0").GatewayURL()+"/function/front"+path, body)
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return response.Body
	}
	expectLine := func(what string, from io.Reader, want string) {
		t.Helper()
		if got, _ := bufio.NewReader(from).ReadString('\n'); strings.TrimSpace(got) != want {
			t.Errorf("%s: got %q, want %q", what, got, want)
		}
	}
	expectLine("gRPC", open("GET", "/grpc", nil, nil), "[7 1 100000]")
	expectLine("a path that gateways answer for balancers", open("GET", "/healthz", nil, nil), "ok")
	expectLine("an upload", open("POST", "/upload", nil, strings.NewReader(strings.Repeat("x", 900_000))), "900000")
	if size, err := io.Copy(io.Discard, open("GET", "/download?size=20000000", nil, nil)); size != 20_000_000 || err != nil {
		t.Errorf("a download ended after %d bytes: %v", size, err)
	}

	var events io.Reader
	for range 300 { // more than the connections that an instance with no streams may have
		events = open("GET", "/events", nil, nil)
	}
	open("GET", "/announce?news=doors", nil, nil)
	expectLine("an event", events, "data: doors")

	upgrade := http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Key": {"a2V5"}}
	socket, ok := open("GET", "/ws", upgrade, nil).(io.ReadWriteCloser)
	if !ok {
		t.Fatal("the WebSocket was refused")
	}
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if _, err := io.WriteString(socket, "hello\n"); err != nil {
		t.Fatal(err)
	}
	expectLine("a WebSocket", socket, "hello")
}
