package process_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// newStore returns a host that answers as PostgreSQL and Redis do to whatever comes, and code for its clients.
func newStore(t *testing.T) (store *provider, clients string) {
	listener, host, port := upstream(t)
	listener.SetDeadline(time.Time{})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				message := make([]byte, 999)
				for n, err := conn.Read(message); err == nil; n, err = conn.Read(message) {
					switch {
					case message[0] == '*':
						conn.Write([]byte("+OK\r\n"))
					case n == 8:
						conn.Write([]byte("S"))
					default:
						conn.Write([]byte("Z\x00\x00\x00\x05I"))
					}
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
command = lambda name: say(dial(), b"*2\r\n$%%d\r\n%%s\r\n$5\r\nprice\r\n" %% (len(name), name))
`, port)
}

const checkingPool = `
pool = [connect()]
def checked(*_):
    try: query(pool[0])
    except OSError: pool[0] = connect()
`

func TestConnectionThatACloneWouldUseUncheckedIsRefused(t *testing.T) {
	works := func(code string, change func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+checkingPool+code, change)
			in := s.clone(s.whole())
			ask(t, in, s.fn.SampleRequest())
			expect(t, in, "query(pool[0] if pool else connect()); answer = 7", "7")
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"the sample does not use it": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "checked_connections: [", store, clients+checkingPool)
		},
		"a hook leaves it alone": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "checked_connections: [", store, clients+checkingPool, withHook)
		},
		"the pool checks it":           works(`route("/", checked)`, func(*manifest.Function) {}),
		"the hook replaces it":         works(`route("/hook", checked)`, withHook),
		"closed before the checkpoint": works(`route("/close", lambda _: pool.clear())`, func(fn *manifest.Function) { fn.BeforeCheckpoint = "/close" }),
	})
}

// ioredis opens its connection again after a pause that it draws, and many a server says QUIT as it ends.
func TestClientThatOnlyReconnectsOrQuitsUnderTLSNeedsNoExcuse(t *testing.T) {
	const client = `
def follow():
    global session
    while True:
        with say(dial(), b"\x16\x03\x01 hello, in code") as session:
            try: session.recv(1)
            except OSError: pass
        time.sleep(pause)
def last_words(text): at_the_end(lambda: (globals().update(pause=9), session.sendall(b"\x17\x03\x03\0" + bytes([len(text) + 17] * (len(text) + 18))), time.sleep(0.4)))
pause = 0; threading.Thread(target=follow, daemon=True).start()
`
	deploy := func(code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			_, _, err := deployShop(t, store, clients+client+code, func(fn *manifest.Function) { fn.BackgroundHosts = nil })
			if !strings.Contains(fmt.Sprint(err), refusal) {
				t.Errorf("got %v, want %s", err, refusal)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"after a pause":   deploy(`pause = 0.7`, "<nil>"),
		"QUIT":            deploy(`last_words("*1\r\n$4\r\nquit\r\n")`, "<nil>"),
		"another command": deploy(`last_words("*2\r\n$3\r\nDEL\r\n$1\r\na\r\n")`, "repeating_jobs: ["),
	})
}

func TestBareConnectionBesideACheckingPoolIsRefused(t *testing.T) {
	// This pool hands out the connection that came back last, so that only requests which overlap reach the others.
	const stack = `
pool = [connect() for _ in range(4)]
def borrow(_):
    conn = pool.pop()
    try: query(conn)
    except OSError: conn = connect()
    pool.append(conn)
route("/", borrow)
`
	works := func(code, use string, change func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+code, change)
			expect(t, s.clone(s.whole()), use+"; answer = 7", "7")
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"from start-up on": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "checked_connections: [", store, clients+checkingPool+`route("/", checked); bare = connect()`)
		},
		"opened in the hook":        works(checkingPool+`route("/", checked); route("/hook", lambda _: globals().update(bare=connect()))`, "query(bare)", withHook),
		"a pool's idle connections": works(stack, "borrow(0)", func(fn *manifest.Function) { fn.Concurrency = 4 }),
		"a pool that takes turns":   works(strings.Replace(stack, "pop()", "pop(0)", 1), "borrow(0)", func(*manifest.Function) {}),
		"a worker that gets no sample": works(checkingPool+`route("/", checked)
if os.fork() == 0:
    pool[0].close(); own, port = connect(), socket.create_server(("127.0.0.1", 8081))
    threading.Event().wait()`, "checked()", func(*manifest.Function) {}),
	})
}

func TestBareConnectionBesideOneThatTheHookReplacesIsRefused(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J141")
	store, clients := newStore(t)
	s, _, err := deployShop(t, store, clients+checkingPool+`route("/hook", checked); bare = connect()`, withHook)
	if err == nil && ask(t, s.clone(s.whole()), python("query(bare); answer = 7")) != "7" {
		bug.Errorf("the deploy passed, and a clone's first use of the bare connection fails")
	}
}

func TestServerMayCallLoopbackUnderBothItsNames(t *testing.T) {
	t.Parallel()
	store, clients := newStore(t)
	_, port, _ := net.SplitHostPort(store.host)
	s := mustDeployShop(t, store, clients, func(fn *manifest.Function) { fn.AllowHosts = []string{"localhost:" + port, "127.0.0.1:" + port} })
	expect(t, s.clone(s.whole()), `query(connect()); query(socket.create_connection(("127.0.0.1", `+port+`))); answer = 7`, "7")
}

// leadingGo leaves no copy of its statement on the heap, as happens once the collector has run.
const leadingGo = `package main

import (
	"net"
	"net/http"
	"os"
)

func main() {
	session, _ := net.Dial("tcp", os.Args[1])
	for _, message := range []string{"\x00\x00\x00\x08\x04\xd2\x16\x2f", "\x16\x03\x01 hello, in code", "\x17\x03\x03select pg_try_advisory_lock(1)"} {
		session.Write([]byte(message[:min(len(message), 12)]))
		session.Read(make([]byte, 99))
	}
	go func() { session.Read(make([]byte, 1)); session.Close() }()
	http.ListenAndServe("127.0.0.1:8080", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
}`

func TestLockThatTLSHidesIsRefused(t *testing.T) {
	const leader = `
def lead(*_):
    global session
    session, statement = connect_with_tls(), "select pg_try_advisory_lock(1)"
`
	inParallel(t, map[string]func(*testing.T){
		"taken at start-up": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "takes an advisory lock", store, clients+leader+"lead()")
		},
		"with TLS from the first byte": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "takes an advisory lock", store, clients+leader+`import ssl
context, hello = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO(); context.set_alpn_protocols(["postgresql"])
try: context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
except ssl.SSLWantReadError: hello = hello.read()
connect_with_tls = lambda: say(dial(), hello)
def checked(*_):
    global session
    try: say(session, b"\x17\x03\x03 is it alive?")
    except OSError: session = connect_with_tls()
lead(); route("/", checked)`)
		},
		"a constant of a compiled program": func(t *testing.T) {
			store, _ := newStore(t)
			_, err := deploySource(t, "main.go", leadingGo, "CGO_ENABLED=0 go build -o server main.go", []string{"./server", store.host}, func(fn *manifest.Function) { fn.AllowHosts = []string{store.host} })
			if !strings.Contains(fmt.Sprint(err), "takes an advisory lock") {
				t.Errorf("got %v", err)
			}
		},
		"taken in the hook": func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+leader+`route("/hook", lead)`, withHook)
			expect(t, s.clone(s.whole()), `say(session, b"\x17\x03\x03 is it alive?"); answer = "alive"`, "alive")
		},
	})
}

func TestCacheThatFollowsMessagesIsReloaded(t *testing.T) {
	const cache = `
def load(*_):
    global changes, loaded
    changes = command(b"SUBSCRIBE"); command(b"GET").close(); loaded = not os.path.exists(os.environ["FORKTREE_WARMUP"])
load()
`
	deploy := func(refusal, code string, changes ...func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			if refusal != "" {
				expectRefusal(t, refusal, store, clients+code, changes...)
				return
			}
			s := mustDeployShop(t, store, clients+code, changes...)
			expect(t, s.clone(s.whole()), "answer = loaded", "True")
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"never":                    deploy("misses every notification", cache),
		"not by a hook that idles": deploy("misses every notification", cache, withHook),
		"by the hook":              deploy("", cache+`route("/hook", load)`, withHook),
		"nor under TLS": deploy("misses every notification", `
def follow():
    while True:
        with connect_with_tls() as session: statement = "LISTEN prices"; session.recv(1)
threading.Thread(target=follow, daemon=True).start()`, withHook),
		"a server that has no data": deploy("", `loaded = True; threading.Thread(target=lambda: command(b"SUBSCRIBE").recv(1)).start()`),
	})
}

func TestReloadThatTLSHidesCannotFailUnseen(t *testing.T) {
	const prices = `
def load(*_):
    global price
    price = fetch("/price")
load(); every(3600, load)
`
	inParallel(t, map[string]func(*testing.T){
		"a timer alone": func(t *testing.T) {
			expectRefusal(t, "stale_hosts: [", newProvider(t, underTLS, nil), prices)
		},
		"a hook that hides its failure": func(t *testing.T) {
			expectRefusal(t, "stale_hosts: [", newProvider(t, underTLS, nil), prices+`
def quietly(_):
    try: load()
    except OSError: pass
route("/hook", quietly)`, withHook)
		},
		"a hook that reports it": func(t *testing.T) {
			var price atomic.Int64
			price.Store(50)
			s := mustDeployShop(t, newProvider(t, underTLS, func(w http.ResponseWriter, _ *http.Request) {
				if price.Load() == 0 {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
				fmt.Fprint(w, price.Load())
			}), prices+`route("/hook", load)`, withHook)
			price.Store(80)
			expect(t, s.clone(s.whole()), "answer = price", "80")
			price.Store(0)
			if _, err := s.startAfter(0); !strings.Contains(fmt.Sprint(err), "hook failed") {
				t.Errorf("got %v", err)
			}
		},
	})
}
