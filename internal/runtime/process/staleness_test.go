package process_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
)

func TestDeployRefusesWhatClonesWouldGetWrong(t *testing.T) {
	t.Parallel()
	const prelude = `import threading
dial = lambda: socket.create_connection(("localhost", %d))
def ask(conn, data): conn.sendall(data); conn.recv(99)
def load(): ask(dial(), b"GET /price HTTP/1.1\r\nHost: a\r\n\r\n")
def session(*statements):
    conn = dial(); ask(conn, b"\0\0\0\x09\0\x03\0\0\0")
    for text in statements: ask(conn, b"Q" + (len(text) + 5).to_bytes(4, "big") + text + b"\0")
    return conn
def watch(conn): threading.Thread(target=lambda: (conn.recv(1), conn.close())).start()
def kept(retry):
    def reload():
        try: ask(conn, b"GET /price HTTP/1.1\r\nHost: a\r\n\r\n")
        except OSError: retry()
    load(); conn = dial(); threading.Timer(3600, reload).start()
def at_the_end(line, token):
    import signal; signal.signal(signal.SIGTERM, lambda *_: (dial().sendall(f"{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token()}\r\n\r\n".encode()), os._exit(0)))
`
	for name, c := range map[string]struct{ code, refusal, warning string }{
		"a leader":              {code: `db = session(b"select pg_try_advisory_lock(7)")`, refusal: "advisory lock"},
		"a migration":           {code: `db = session(b"SELECT pg_advisory_lock(7)", b"SELECT pg_advisory_unlock(7)", b"select pg_advisory_xact_lock(7)"); watch(db)`},
		"a listener":            {code: `db = session(b"listen price")`, refusal: "misses every notification"},
		"one that reads again":  {code: `watch(session(b"listen price")); threading.Timer(3600, session, [b"listen price", b"select c from price"]).start()`, warning: "misses every notification"},
		"a reload after jitter": {code: `load(); threading.Timer(3600, lambda: threading.Timer(3, load).start()).start()`, refusal: "only some time after"},
		"a dead connection":     {code: `kept(lambda: None)`, refusal: "did not make the call again"},
		"one with a retry":      {code: `kept(load)`},
		"a logout":              {code: `token = os.urandom(16).hex(); at_the_end("POST /logout", lambda: token)`, refusal: "looks like a logout"},
		"one of its own":        {code: `at_the_end("POST /logout", lambda: os.urandom(16).hex())`},
		"a flush with a token":  {code: `token = os.urandom(16).hex(); at_the_end("POST /views", lambda: token)`, warning: "the same credential"},
		"a scheduler":           {code: `load(); loaded = compile("", "/app/apscheduler/schedulers/base.py", "exec")`, refusal: "APScheduler"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, host, port := upstream(t)
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go func() {
						defer conn.Close()
						for _, err := conn.Read(make([]byte, 999)); err == nil; _, err = conn.Read(make([]byte, 999)) {
							conn.Write([]byte("ok"))
						}
					}()
				}
			}()
			_, warnings, err := deployUnruly(t, fmt.Sprintf(prelude, port)+c.code, []string{host}, host)
			if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("got %v, want the refusal %q", err, c.refusal)
			}
			if said := strings.Join(warnings, "\n"); !strings.Contains(said, c.warning) {
				t.Errorf("got %q, want the warning %q", said, c.warning)
			}
		})
	}
}

func TestCloneWhoseReloadFailsDoesNotStart(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	var status atomic.Int64
	status.Store(http.StatusOK)
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if status.Load() == http.StatusPartialContent {
			w.(http.Flusher).Flush()
			time.Sleep(100 * time.Millisecond) // longer than a finished host's silence
			panic(http.ErrAbortHandler)
		}
		if status.Load() == 0 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(int(status.Load()))
	}))
	s, _, err := deployUnruly(t, fmt.Sprintf(`import threading, urllib.request
def reload():
    while True:
        time.sleep(2)
        try: urllib.request.urlopen("http://localhost:%d/price").read()
        except Exception: pass
threading.Thread(target=reload).start()`, port), []string{host}, host)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * time.Second) // so that the reload is overdue
	start := func(want string) {
		t.Helper()
		in, err := s.Clone(t.Context(), runtime.CloneSpec{ID: "clone", Function: s.fn, Image: s.whole()})
		if err == nil {
			in.Kill()
		}
		if (err != nil) != (want != "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	for code, want := range map[int64]string{200: "", 404: "", 500: "answered with 500", 429: "answered with 429", 0: "got no answer", 206: "only a part"} {
		status.Store(code)
		start(want)
	}
	listener.Close()
	start("could not connect")
}

func TestCloneWaitsForTheRefreshThatItsSampleStarts(t *testing.T) {
	t.Parallel()
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	var price atomic.Int64
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(200 * time.Millisecond)
		fmt.Fprint(w, price.Load())
	}))
	s, _, err := deployUnruly(t, fmt.Sprintf(`import threading, urllib.request
def refresh():
    global price
    price = int(urllib.request.urlopen("http://localhost:%d/price").read())
Handler.do_GET = lambda self: (threading.Thread(target=refresh).start(), Handler.do_POST(self))`, port), []string{host})
	if err != nil {
		t.Fatal(err)
	}
	price.Store(7)
	in := s.clone(s.whole())
	ask(t, in, s.fn.SampleRequest())
	if err := in.(runtime.Settler).Settle(t.Context()); err != nil {
		t.Fatal(err)
	}
	expect(t, in, "answer = price", "7")
}
