package process_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
)

// paste adds the lines of a refusal to a manifest, as its author would, and returns their keys.
func paste(t *testing.T, fn *manifest.Function, refusal error) string {
	t.Helper()
	text, keys := "name: shop\nruntime: process\ncommand: [shop]\nport: 8080\nready: /\n", []string(nil)
	for line := range strings.Lines(fmt.Sprint(refusal)) {
		if line, ok := strings.CutPrefix(line, "    "); ok {
			key, _, _ := strings.Cut(line, ":")
			text, keys = text+line, append(keys, key)
		}
	}
	lines, err := manifest.Parse("", []byte(text))
	if err != nil || len(keys) == 0 {
		t.Fatalf("the deploy ended with %v, whose lines give %v", refusal, err)
	}
	if lines.Cloned() {
		fn.Clone = lines.Clone
	}
	fn.BackgroundHosts = append(fn.BackgroundHosts, lines.BackgroundHosts...)
	fn.CheckedConnections = append(fn.CheckedConnections, lines.CheckedConnections...)
	fn.RepeatingIDs = append(fn.RepeatingIDs, lines.RepeatingIDs...)
	return strings.Join(keys, " ")
}

// cloneAfterOneRefusal returns the keys that the deploy asked for, if any.
func cloneAfterOneRefusal(t *testing.T, fn manifest.Function, artifact []byte) (s *subject, keys string) {
	t.Helper()
	s, _, err := warmWithWarnings(t, fn, artifact)
	if err != nil {
		keys = paste(t, &fn, err)
		s, _, err = warmWithWarnings(t, fn, artifact)
	}
	if err != nil {
		t.Fatalf("with the lines for %s: %v", keys, err)
	}
	return s, keys
}

// A contractCase is a program that clones once got wrong, or that a deploy refused for nothing.
type contractCase struct {
	// program returns it, with begin defined for what must happen once in each instance, and its host.
	program func(t *testing.T) (*provider, string)
	change  func(*manifest.Function)
	// isRight starts instances, and reports whether they and their host show what normal replicas do.
	isRight func(t *testing.T, host *provider, start func() runtime.Instance) bool

	refusal string // the keys that a deploy with `clone: true` asks for
	breaks  bool   // with those lines it breaks the contract, until the after_clone hook calls begin
}

func (c contractCase) run(t *testing.T) {
	shop := func(t *testing.T, ending string) (*provider, manifest.Function, []byte) {
		host, code := c.program(t)
		fn, artifact := newShop(t, host, resumed+code+"\n"+ending)
		if c.change != nil {
			c.change(&fn)
		}
		return host, fn, artifact
	}
	cloning := func(s *subject) func() runtime.Instance { return func() runtime.Instance { return s.clone(s.whole()) } }
	ways := map[string]func(*testing.T){
		"replicas": func(t *testing.T) {
			host, fn, artifact := shop(t, "begin()")
			fn.Clone = manifest.Cloning{}
			if !c.isRight(t, host, replicasOf(t, fn, artifact)) {
				t.Error("they are wrong")
			}
		},
		"clones": func(t *testing.T) {
			host, fn, artifact := shop(t, "begin()")
			s, keys := cloneAfterOneRefusal(t, fn, artifact)
			if right := c.isRight(t, host, cloning(s)); keys != c.refusal || right == c.breaks {
				t.Errorf("the deploy asked for %q, want %q; with that they are right: %v", keys, c.refusal, right)
			}
		},
	}
	if c.breaks {
		ways["by the recipe"] = func(t *testing.T) {
			host, fn, artifact := shop(t, `route("/hook", lambda _: begin() and None)`)
			withHook(&fn)
			if s, _ := cloneAfterOneRefusal(t, fn, artifact); !c.isRight(t, host, cloning(s)) {
				t.Error("they are wrong")
			}
		}
	}
	inParallel(t, ways)
}

// replicasOf returns what starts one.
func replicasOf(t *testing.T, fn manifest.Function, artifact []byte) func() runtime.Instance {
	r := newRuntime(t)
	contents, closer, err := r.Package(t.Context(), fn, artifact, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closer.Close() })
	return func() runtime.Instance {
		in, err := r.Start(t.Context(), runtime.CloneSpec{ID: "replica", Function: fn, Image: imagetest.New(t, contents)})
		if err != nil {
			t.Fatal(err)
		}
		return in
	}
}

// resumed stands for a timer that is not due in the parent, and is in each clone.
const resumed = `def after_the_warm_up(work):
    def wait():
        while warming(): time.sleep(0.05)
        work()
    thread = threading.Thread(target=wait, daemon=True); thread.start()
    return thread
`

func withStore(code string) func(*testing.T) (*provider, string) {
	return func(t *testing.T) (*provider, string) {
		store, clients := newStore(t)
		return store, clients + code
	}
}

func withProvider(start func(*httptest.Server), code string) func(*testing.T) (*provider, string) {
	return func(t *testing.T) (*provider, string) {
		var calls atomic.Int64
		return newProvider(t, start, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, calls.Add(1)) }), code
	}
}

func answers(code, want string) func(*testing.T, *provider, func() runtime.Instance) bool {
	return func(t *testing.T, _ *provider, start func() runtime.Instance) bool {
		return ask(t, start(), python(code)) == want
	}
}

// sendsNoRepeats has two instances run code, and looks at what their host has had at a path.
func sendsNoRepeats(code, path string) func(*testing.T, *provider, func() runtime.Instance) bool {
	return func(t *testing.T, host *provider, start func() runtime.Instance) bool {
		for range 2 {
			expect(t, start(), code, "")
		}
		return len(host.heard(path)) >= 2 && !hasRepeats(host.heard(path))
	}
}

// dailyJob notes the date as it begins, and runs its job once that has changed. Its host has the calendar.
func dailyJob(start func(*httptest.Server), job string) contractCase {
	return contractCase{
		program: func(t *testing.T) (host *provider, code string) {
			host = newProvider(t, start, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, host.day.Load()) })
			return host, job + `
def begin():
    global nightly
    day = fetch("/date"); nightly = after_the_warm_up(lambda: fetch("/date") == day or job())`
		},
		isRight: func(t *testing.T, host *provider, start func() runtime.Instance) bool {
			host.day.Add(1)
			expect(t, start(), "nightly.join()", "")
			return len(host.heard("/mail")) == 0
		},
		refusal: "clone background_hosts", breaks: true,
	}
}

// The names are those of the journal's pages.
func TestProgramsThatMisledTheOldChecks(t *testing.T) {
	t.Parallel()
	const reconnects, inTheBackground = "clone checked_connections", "clone background_hosts"
	const starts = "answer = 7"
	const psycopg = `import psycopg2
connect = lambda: psycopg2.connect(os.environ["DATABASE"]).cursor()
`
	needPackages(t, "python3-psycopg2")
	_, connected := encryptedPostgres(t)
	alone := func(code string) func(*testing.T) (*provider, string) {
		return func(*testing.T) (*provider, string) { return nil, code }
	}
	cases := map[string]contractCase{
		"J140 a job that looks like a reload": {
			program: withProvider(underTLS, `def begin():
    global worker
    job = fetch("/take", "one")
    worker = after_the_warm_up(lambda: fetch("/order?id=" + job).isdigit() and fetch("/refund/" + job, "now"))`),
			isRight: sendsNoRepeats("worker.join()", "/refund/"), refusal: inTheBackground, breaks: true,
		},
		"J141 a bare connection beside a pool": {
			program: withStore(checkingPool + `route("/", checked)
def begin(): globals().update(bare=connect())`),
			isRight: answers("query(bare); answer = 7", "7"), refusal: reconnects, breaks: true,
		},
		"J631 a child that shares a connection": {
			program: withStore(checkingPool + `route("/", checked)
mine, its = socket.socketpair()
if os.fork() == 0:
    while order := its.recv(1):
        try:
            if order == b"c": pool[0] = connect()
            query(pool[0]); its.send(b"+")
        except OSError: its.send(b"-")
delegate = lambda order: mine.send(order) and mine.recv(1).decode()
def begin(): assert delegate(b"?" if warming() else b"c") == "+"`),
			isRight: answers(`answer = delegate(b"?")`, "+"), refusal: reconnects, breaks: true,
		},
		"J730 a bare http.client": {
			program: withProvider(underTLS, `import http.client
def call(): kept.request("POST", "/", "seat"); return kept.getresponse().read().isdigit()
def begin():
    global kept
    kept = http.client.HTTPSConnection(os.environ["PROVIDER"].split("//")[1], context=ssl._create_unverified_context()); call()`),
			isRight: answers("try: answer = call()\nexcept Exception: pass", "True"), refusal: reconnects, breaks: true,
		},
		"J630 a setting on a pooled connection": {
			program: alone(psycopg + `pool = [connect()]
def run(statement):
    try: pool[0].execute(statement)
    except psycopg2.Error: pool[0] = connect(); pool[0].execute(statement)
    return pool[0].description and pool[0].fetchone()[0]
def begin(): run("set time zone 'Asia/Tokyo'; commit")`),
			change: connected, isRight: answers(`answer = run("show time zone")`, "Asia/Tokyo"), refusal: reconnects, breaks: true,
		},
		"J142 a daily job under TLS": dailyJob(underTLS, `login = lambda: fetch("/token", "shop"); login()
job = lambda: fetch("/mail", login())`),
		"J391 a daily job that retries after hours": dailyJob(inTheClear, `def job():
    while True:
        try: return fetch("/mail", "all")
        except OSError: time.sleep(7200)`),
		"J390 a reload that fails in a clone": {
			program: withProvider(inTheClear, `def begin(): globals().update(price=int(fetch("/price")))
cut = socket.create_connection(os.environ["PROVIDER"].split("//")[1].split(":"))
def reload():
    global price
    try: cut.sendall(b"GET /price HTTP/1.1\r\nHost: a\r\n\r\n"); price = int(cut.recv(999).split()[-1])
    except (OSError, IndexError): pass
after_the_warm_up(reload)`),
			isRight: func(t *testing.T, host *provider, start func() runtime.Instance) bool {
				return answers(fmt.Sprint("answer = price > ", len(host.heard("/"))), "True")(t, host, start)
			},
			refusal: reconnects, breaks: true,
		},
		"J70 an owner that a library makes": {
			program: withProvider(inTheClear, `source = "import uuid; owner = str(uuid.uuid4())"
library = compile(source, "/app/site-packages/store/client.py", "exec")
def begin(): exec(library, globals())`),
			isRight: sendsNoRepeats(`fetch("/lock/" + owner)`, "/lock/"), breaks: true,
		},
		"J632 a scheduler that only logs": {
			program: withStore(`loaded = compile("", "/app/node-cron/src/scheduler.js", "exec")
def begin(): connect_with_tls().close()`),
			isRight: answers(starts, "7"), refusal: "clone",
		},
		"J650 a released lock in a global": {
			program: withProvider(inTheClear, `exec(compile("""import uuid
class Lock:
    def __init__(self): self.value = str(uuid.uuid4())
    def release(self): self.expiration = 0
""", "/app/site-packages/redlock.py", "exec"))
def begin(): globals().update(migration=Lock()); migration.release()`),
			isRight: answers("answer = migration.expiration", "0"),
		},
		"J454 a client that only pings": {
			program: withStore(`def follow():
    global session
    while True:
        try:
            with connect_with_tls() as session:
                session.settimeout(3600); up.set()
                while True:
                    try: session.recv(1); break
                    except TimeoutError: say(session, b"ping")
        except OSError: time.sleep(0.05)
up = threading.Event()
def begin(): threading.Thread(target=follow, daemon=True).start(); up.wait()`),
			isRight: answers("answer = bool(session.getpeername())", "True"), refusal: reconnects + " background_hosts",
		},
		"J900 workers with ids in their paths": {
			program: withProvider(inTheClear, `import uuid
def look():
    fetch("/stock/%s" % uuid.uuid4())
    if not warming(): looked.set()
looked = threading.Event()
def begin(): look(); [every(0.7, look) for _ in range(3)]`),
			isRight: sendsNoRepeats("looked.wait()", "/stock/"), refusal: inTheBackground,
		},
		"J476 a timer that only connects": {
			program: alone(psycopg + `def check(): connect().connection.close()
def begin(): check(); every(300, check)`),
			change: connected, isRight: answers("check(); "+starts, "7"), refusal: inTheBackground,
		},
	}
	for name, c := range cases {
		t.Run(name, c.run)
	}
}
