package process_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// A provider is a host that the unruly server calls, and that remembers each call.
type provider struct {
	url, host string
	stop      func() error // has a store refuse new connections

	mu    sync.Mutex
	calls []string // each path, and its body after a space
}

func newProvider(t *testing.T, start func(*httptest.Server), answer func(w http.ResponseWriter, r *http.Request)) *provider {
	p := &provider{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		p.mu.Lock()
		p.calls = append(p.calls, strings.TrimSpace(r.URL.Path+" "+string(body)))
		p.mu.Unlock()
		if answer != nil {
			answer(w, r)
		}
	}))
	start(server)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	p.url, p.host = server.URL, server.Listener.Addr().String()
	return p
}

// These start a provider without TLS, and with it.
var inTheClear, underTLS = (*httptest.Server).Start, (*httptest.Server).StartTLS

// heard returns what followed prefix in each call that began with it.
func (p *provider) heard(prefix string) (rests []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, call := range p.calls {
		if rest, ok := strings.CutPrefix(call, prefix); ok {
			rests = append(rests, rest)
		}
	}
	slices.Sort(rests)
	return rests
}

// shopPrelude lets the unruly server call its provider, and run work at the usual moments.
const shopPrelude = `import signal, ssl, threading, urllib.request
def fetch(path, body=None):
    return urllib.request.urlopen(os.environ["PROVIDER"] + path, body and body.encode(), context=ssl._create_unverified_context()).read().decode()
def every(seconds, work):
    def loop():
        while True:
            time.sleep(seconds)
            try: work()
            except OSError: pass
    threading.Thread(target=loop, daemon=True).start()
def at_the_end(work):
    def end(*_):
        try: work()
        finally: os._exit(0)
    signal.signal(signal.SIGTERM, end)
def route(path, work):
    def handle(self, others=Handler.do_GET):
        if self.path != path or path == "/" and not self.headers["Forktree-Sample"]: return others(self)
        try: status = work(self) or 200
        except OSError: status = 500
        self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: 0\r\n\r\n" % status)
    Handler.do_GET = Handler.do_POST = handle
`

// deployShop deploys the unruly server with code after shopPrelude. Unless p is nil,
// the server may call it at any time.
func deployShop(t *testing.T, p *provider, code string, changes ...func(*manifest.Function)) (s *subject, warnings string, err error) {
	fn, artifact := processtest.Unruly(t)
	if fn.Env["BEFORE"] = shopPrelude + code; p != nil {
		fn.Env["PROVIDER"], fn.AllowHosts, fn.BackgroundHosts = p.url, []string{p.host}, []string{p.host}
	}
	fn.Ready, fn.Concurrency, fn.Grace = "/ready", 1, manifest.MaxGrace
	for _, change := range changes {
		change(&fn)
	}
	return warmWithWarnings(t, fn, artifact)
}

func mustDeployShop(t *testing.T, p *provider, code string, changes ...func(*manifest.Function)) *subject {
	t.Helper()
	s, _, err := deployShop(t, p, code, changes...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func expectRefusal(t *testing.T, want string, p *provider, code string, changes ...func(*manifest.Function)) {
	t.Helper()
	if _, _, err := deployShop(t, p, code, changes...); !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("got %v, want the refusal %q", err, want)
	}
}

func withHook(fn *manifest.Function) { fn.AfterClone = "/hook" }

// startAfter starts a clone once a timer of that period is overdue.
func (s *subject) startAfter(period time.Duration) (runtime.Instance, error) {
	time.Sleep(period)
	return s.Clone(s.t.Context(), runtime.CloneSpec{ID: "clone", Function: s.fn, Image: s.whole()})
}

func stopAndWait(in runtime.Instance) {
	in.Stop()
	<-in.Gone()
}
