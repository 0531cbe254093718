package process_test

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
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
	const prelude = `import threading, sqlite3
dial = lambda: socket.create_connection(("localhost", %d))
hourly = lambda work: threading.Timer(3600, work).start()
`
	for name, c := range map[string]struct {
		code, refusal, warning string
		listed, really         bool // really means that instances end with real calls
	}{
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
			if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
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
