package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A holder is a server that holds random state which no agent knows of. A POST to /hook makes that anew.
type holder struct {
	file, source, build string
	command             []string

	want    string // each instance's answer to /draw, or "" if no two may give the same
	refusal string // the name for shared_generators, if a deploy with `clone: true` is refused
	hooked  bool   // its clones are right only with the hook
}

func pythonHolder(start, draw string) holder {
	const server = `import ctypes, http.server, os, time
libc = ctypes.CDLL(None)
def start():
    global state
    state = %s
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/hook": start()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(str(%s).encode() if self.path == "/draw" else b"")
    do_POST = do_GET
    def log_message(*_): pass
start()
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`
	return holder{file: "app.py", source: fmt.Sprintf(server, start, draw), command: []string{"python3", "app.py"}}
}

func compiledHolder(variables, hook, draw string) holder {
	source := fmt.Sprintf(compiledServer, variables, `if (strstr(request, "/hook")) `+hook, draw)
	return holder{file: "server.cc", source: source, build: buildCompiled, command: []string{"./server"}, refusal: "server"}
}

func holders() map[string]holder {
	hooked := func(h holder) holder {
		h.hooked = true
		return h
	}
	const bundle = fractions + `require('http').createServer((q, r) => {
  if (q.url === '/hook') BUFFER = null;
  const id = String(draw());
  r.end(q.url === '/draw' ? id : '');
}).listen(8080);`
	const twister = "std::mt19937 live(std::random_device{}()), saved = live; auto drawn = live()"
	ids := compiledHolder(twister, "saved.seed(std::random_device{}())", "std::to_string(saved())")
	replay := compiledHolder(twister, "", `std::mt19937(saved)() == drawn ? "same" : "other"`)
	replay.want = "same"
	page := pythonHolder(`"_INBOX." + "a" * 22 + ".*"`, "len(state)")
	page.want, page.refusal = "31", "nats-inbox"
	// The linker keeps every exported method of a program that calls methods by their names, as templates do.
	consumer := holder{file: "main.go", command: []string{"./server"}, want: "id polled\n", refusal: "kafka-producer",
		source: fmt.Sprintf(drawingGo, `"reflect"; "github.com/twmb/franz-go/pkg/kgo"`,
			`reflect.ValueOf(&kgo.Client{}).MethodByName(fmt.Sprint("Poll")).Call(nil)[0]`),
		build: `go mod init github.com/twmb/franz-go; mkdir -p pkg/kgo; printf '%s\n' 'package kgo' 'type Client struct{ sent int }' \
			'func (*Client) Poll() string { return "polled" }' 'func (c *Client) Produce() { c.produce() }' \
			//go:noinline 'func (c *Client) produce() { c.sent++ }' >pkg/kgo/kgo.go; CGO_ENABLED=0 go build -buildvcs=false -o server`}
	return map[string]holder{
		"fractions that a bundle drew ahead": hooked(holder{file: "app.js", source: bundle, command: []string{"node", "app.js"}}),
		"a state for rand_r": hooked(pythonHolder("ctypes.byref(ctypes.c_uint(time.time_ns() % (1 << 31)))",
			"(libc.rand_r(state), libc.rand_r(state))")),
		"a twister for ids":                hooked(ids),
		"a twister for a replay":           replay,
		"an unknown client's id":           hooked(pythonHolder("os.urandom(16)", "state.hex()")),
		"an inbox's subject as mere data":  page,
		"a consumer that links a producer": consumer,
	}
}

// load returns the manifest with `clone: true`, and the artifact.
func (h holder) load(t *testing.T) (manifest.Function, []byte) {
	testenv.Tool(t, "g++")
	testenv.Tool(t, "node")
	fn, _ := processtest.Unruly(t)
	fn.Build, fn.Command, fn.MemoryLimitBytes, fn.WarmupRequests = h.build, h.command, 512<<20, 2
	fn.AllowHosts = []string{"localhost:9092"} // it calls none
	folder := t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, h.file), []byte(h.source), 0o644); err != nil {
		t.Fatal(err)
	}
	return fn, must(process.Build(t.Context(), folder, fn))
}

func (h holder) check(t *testing.T, first, second runtime.Instance) {
	t.Helper()
	a, b := ask(t, first, drawPath), ask(t, second, drawPath)
	if h.want == "" && (a == b || a == "") || h.want != "" && (a != h.want || b != h.want) {
		t.Errorf("two instances answered %q and %q", a, b)
	}
}

func TestReplicasShareNoRandomState(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for name, h := range holders() {
		cases[name] = func(t *testing.T) {
			fn, artifact := h.load(t)
			fn.Clone = manifest.Cloning{}
			s := &subject{t: t, Runtime: newRuntime(t), fn: fn}
			contents, closer, err := s.Package(t.Context(), fn, artifact, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer closer.Close()
			s.contents = contents
			spec := runtime.CloneSpec{ID: "replica", Function: fn, Image: s.whole()}
			h.check(t, must(s.Start(t.Context(), spec)), must(s.Start(t.Context(), spec)))
		}
	}
	inParallel(t, cases)
}

func TestClonesThatFollowTheContractShareNoRandomState(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for name, h := range holders() {
		cases[name] = func(t *testing.T) {
			fn, artifact := h.load(t)
			if h.refusal != "" {
				_, _, err := warmWithWarnings(t, fn, artifact)
				if !strings.Contains(fmt.Sprint(err), "shared_generators: ["+h.refusal+"]") {
					t.Errorf("with nothing declared, the deploy ended with %v", err)
				}
				fn.SharedGenerators = []string{h.refusal}
			}
			if h.hooked {
				fn.AfterClone = "/hook"
			}
			s := warm(t, fn, artifact)
			h.check(t, s.clone(s.whole()), s.clone(s.whole()))
		}
	}
	inParallel(t, cases)
}
