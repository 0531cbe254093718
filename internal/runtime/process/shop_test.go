package process_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A provider is a host that the unruly server calls, and that remembers each call.
type provider struct {
	url, host string
	stop      func() error // has a store refuse new connections
	day       atomic.Int64 // for a test that turns the calendar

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
warming = lambda: os.path.exists(os.environ["FORKTREE_WARMUP"])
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

// newShop returns the unruly server with code after shopPrelude. Unless p is nil, the manifest allows it, and says no more.
func newShop(t *testing.T, p *provider, code string) (manifest.Function, []byte) {
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"], fn.Ready, fn.Concurrency, fn.Grace = shopPrelude+code, "/ready", 1, manifest.MaxGrace
	if p != nil {
		fn.Env["PROVIDER"], fn.AllowHosts = p.url, []string{p.host}
	}
	return fn, artifact
}

// deployShop deploys that, and lets it call p at any time.
func deployShop(t *testing.T, p *provider, code string, changes ...func(*manifest.Function)) (s *subject, warnings string, err error) {
	fn, artifact := newShop(t, p, code)
	fn.BackgroundHosts = fn.AllowHosts
	for _, change := range changes {
		change(&fn)
	}
	warmsUpWithAllHosts(&fn)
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

// newStore returns a host that answers whatever comes, and code for its clients.
func newStore(t *testing.T) (store *provider, clients string) {
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				message := make([]byte, 999)
				for n, err := conn.Read(message); err == nil; n, err = conn.Read(message) {
					conn.Write(message[:min(n, 9)])
				}
			}()
		}
	}()
	return &provider{host: host, stop: listener.Close}, fmt.Sprintf(`
dial = lambda: socket.create_connection(("localhost", %d))
def say(conn, data):
    conn.sendall(data)
    if not conn.recv(99): raise OSError()
    return conn
connect = lambda: say(dial(), b"\0\0\0\x09\0\x03\0\0\0")
connect_with_tls = lambda: say(say(dial(), b"\0\0\0\x08\x04\xd2\x16\x2f"), b"\x16\x03\x01 hello, in code")
query = lambda conn: say(conn, b"Q\0\0\0\x0dselect 7\0") and None
`, port)
}

const checkingPool = `
pool = [connect()]
def checked(*_):
    try: query(pool[0])
    except OSError: pool[0] = connect()
`

func allowing(host string) func(*manifest.Function) {
	return func(fn *manifest.Function) { fn.AllowHosts = append(fn.AllowHosts, host) }
}

// checked lists all of a server's hosts under checked_connections.
func checked(fn *manifest.Function) { fn.CheckedConnections = fn.AllowHosts }

func claimOnePort(t *testing.T) int {
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	return ports[0]
}

// encryptedPostgres also returns what connects a function to it.
func encryptedPostgres(t *testing.T) (*database.Server, func(*manifest.Function)) {
	testenv.Need(t, database.Installed(), database.Needs)
	testenv.Tool(t, "openssl")
	port := claimOnePort(t)
	db := must(database.StartOnPort(t.Context(), "CREATE ROLE shop LOGIN PASSWORD 'word'", port))
	t.Cleanup(db.Stop)
	const certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -keyout server.key -out server.crt"
	must(db.Exec(t.Context(), "COPY (SELECT WHERE false) TO PROGRAM '"+certify+"'"))
	must(db.Exec(t.Context(), "ALTER SYSTEM SET ssl = on"))
	must(db.Exec(t.Context(), "SELECT pg_reload_conf()"))
	for setting := ""; setting != "on" && poll.Sleep(t.Context(), 20*time.Millisecond); {
		if err := db.QueryRow(t.Context(), "SHOW ssl").Scan(&setting); err != nil {
			t.Fatal(err)
		}
	}
	return db, func(fn *manifest.Function) {
		fn.AllowHosts = []string{fmt.Sprint("localhost:", port)}
		fn.Env["DATABASE"] = "postgresql://" + fn.AllowHosts[0] + "/postgres?user=shop&password=word&sslmode=require"
		fn.Env["PGPASSWORD"] = "word" // Active Record does not take it from there
	}
}

func inBackground(fn *manifest.Function) { fn.BackgroundHosts = fn.AllowHosts }

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for until := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("still waiting for", what)
		}
	}
}

func hasRepeats(values []string) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(values)))) < len(values)
}
