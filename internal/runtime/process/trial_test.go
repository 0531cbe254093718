package process_test

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// deployUnruly is warmUnruly for a deploy that may warn or fail.
func deployUnruly(t *testing.T, before string, allowHosts []string, backgroundHosts ...string) (s *subject, warnings []string, err error) {
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"], fn.AllowHosts, fn.BackgroundHosts = before, allowHosts, backgroundHosts
	warmsUpWithAllHosts(&fn)
	s = &subject{t: t, Runtime: newRuntime(t), fn: fn}
	var closer io.Closer
	s.contents, closer, err = s.Warm(t.Context(), fn, artifact, func(note runtime.Note) {
		if warning := note.Text; note.Warning {
			warnings = append(warnings, warning)
		}
	})
	if err == nil {
		t.Cleanup(func() { closer.Close() })
	}
	return s, warnings, err
}

func TestDeploySaysWhatEveryCloneWouldDo(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K10")
	const prelude = `import threading, sqlite3
dial = lambda: socket.create_connection(("localhost", %d))
hourly = lambda work: threading.Timer(3600, work).start()
def send(line, body=""): dial().sendall(f"{line} HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
def ticking(work): threading.Thread(target=lambda: (time.sleep(3600), [time.sleep(1) for _ in range(8)], work())).start()
`
	for name, c := range map[string]struct {
		code, refusal, warning string
		listed, really         bool // really means that instances end with real calls
		unseen                 bool // the deploy is expected to miss it
	}{
		"a call after some jitter":  {code: `hourly(lambda: threading.Timer(3, send, ["POST /payout"]).start())`, refusal: "background_hosts: [", unseen: true},
		"a call after short sleeps": {code: `ticking(lambda: send("POST /payout"))`, refusal: "background_hosts: [", unseen: true},
		"a buffered id":             {code: `id = os.urandom(16).hex(); hourly(lambda: send("POST /views", id))`, listed: true, refusal: "the same id", unseen: true},
		"a fresh id, and a key":     {code: `hourly(lambda: send("POST /views", os.urandom(16).hex() + " 9f86d081884c7d659a2feaa0c55ad015"))`, listed: true},

		"an outbox":                {code: `hourly(lambda: dial().sendall(b"refund"))`, refusal: "background_hosts: ["},
		"one that is listed":       {code: `hourly(lambda: dial().sendall(b"refund"))`, listed: true},
		"an old connection":        {code: `old = dial()`, refusal: "checked_connections: ["},
		"a buffer sent at the end": {code: `import signal; signal.signal(signal.SIGTERM, lambda *_: (dial().sendall(b"started"), os._exit(0)))`, warning: "on SIGTERM", really: true},
		"SQLite's generator":       {code: `db = sqlite3.connect(":memory:"); sql = "select hex(randomblob(16))"`, warning: "randomblob"},
		"a reconnect":              {code: `hourly(dial)`, refusal: "background_hosts: ["},
		"a schedule that catches up": {listed: true, warning: "scheduleAtFixedRate", code: `
def tick(due):
    while True:
        due += 3600; time.sleep(max(due - time.monotonic(), 0))
        try: dial().sendall(b"reload")
        except OSError: pass
threading.Thread(target=tick, args=[time.monotonic()]).start()`},
		"a database in a file": {code: `db = sqlite3.connect("/tmp/seats.db"); db.execute("create table seats (n)"); db.close()`, warning: "/tmp/seats.db"},
		"a file that requests write": {warning: "/tmp/sold", code: `
Handler.do_GET = lambda self: (self.headers["Forktree-Sample"] and open("/tmp/sold", "w").close(), Handler.do_POST(self))`},
		"ids that repeat": {refusal: "repeating_ids", code: `
import random; ids = iter([random.getrandbits(128) for _ in range(10000)])
Handler.do_GET = lambda self: self.wfile.write(b"HTTP/1.1 200 OK\r\nSet-Cookie: sid=%032x\r\nContent-Length: 0\r\n\r\n" % next(ids))`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, host, port := upstream(t)
			var received atomic.Int64
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go func() { n, _ := io.Copy(io.Discard, conn); received.Add(n); conn.Close() }()
				}
			}()
			var listed []string
			if c.listed {
				listed = []string{host}
			}
			_, warnings, err := deployUnruly(t, fmt.Sprintf(prelude, port)+c.code, []string{host}, listed...)
			if c.unseen && err == nil {
				bug.Errorf("the deploy accepts %s", name)
			} else if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("got %v, want the refusal %q", err, c.refusal)
			}
			if said := strings.Join(warnings, "\n"); err == nil && (said != "") != (c.warning != "") || !strings.Contains(said, c.warning) {
				t.Errorf("got %q, want the warning %q", said, c.warning)
			}
			if (received.Load() > 0) != c.really {
				t.Errorf("the host was sent %d bytes", received.Load())
			}
		})
	}
}

func TestCheckpointWaitsForWorkInHand(t *testing.T) {
	t.Parallel()
	s, _, err := deployUnruly(t, `import threading
def work():
    global finisher
    end = time.monotonic() + 1
    while time.monotonic() < end: pass
    finisher = "parent" if os.path.exists(os.environ["FORKTREE_WARMUP"]) else "clone"
threading.Thread(target=work).start()`, nil)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, s.clone(s.whole()), `answer = finisher, os.path.exists(os.environ["FORKTREE_WARMUP"])`, "('parent', False)")
}
