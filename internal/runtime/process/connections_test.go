package process_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

func TestWarmUpThatCallsAnUnlistedHostIsRefused(t *testing.T) {
	refused := func(code string, change func(*provider, *manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			host := newProvider(t, underTLS, nil)
			fn, artifact := newShop(t, host, code)
			change(host, &fn)
			want := fmt.Sprintf("clone: {warmup_hosts: [%q], max_age: 1h}", fn.AllowHosts[0])
			if _, _, err := warmWithWarnings(t, fn, artifact); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %s", err, want)
			}
		}
	}
	asItIs := func(*provider, *manifest.Function) {}
	inParallel(t, map[string]func(*testing.T){
		"as it starts":   refused(`fetch("/prices")`, asItIs),
		"for the sample": refused(`route("/", lambda _: fetch("/prices") and None)`, asItIs),
		"in its hook": refused(`route("/flush", lambda _: fetch("/spans") and None)`,
			func(_ *provider, fn *manifest.Function) { fn.BeforeCheckpoint = "/flush" }),
		"in vain": refused("try: fetch('/prices')\nexcept OSError: price = 50", func(_ *provider, fn *manifest.Function) {
			fn.AllowHosts = []string{fmt.Sprint("127.0.0.1:", claimOnePort(t))}
			fn.Env["PROVIDER"] = "http://" + fn.AllowHosts[0]
		}),
	})
}

func TestOneRefusalNamesAllThatAServerNeedsAndNoTrialCloneCallsAHost(t *testing.T) {
	t.Parallel()
	queue, _ := newQueue(t)
	store, clients := newStore(t)
	fn, artifact := newShop(t, queue, clients+`job, kept = fetch("/take"), connect()
every(0.1, lambda: warming() or fetch("/refund/" + job))
import itertools, hashlib; ids = (hashlib.md5(bytes(n)).hexdigest().encode() for n in itertools.count())
Handler.do_GET = lambda self: self.wfile.write(b"HTTP/1.1 200 OK\r\nSet-Cookie: sid=%s\r\nContent-Length: 0\r\n\r\n" % next(ids))`)
	allowing(store.host)(&fn)
	_, _, err := warmWithWarnings(t, fn, artifact)
	keys := paste(t, &fn, err)
	if keys != "clone checked_connections background_hosts repeating_ids" || len(queue.heard("/refund/")) > 0 {
		t.Fatalf("the queue got the refunds %v, and the refusal is: %v", queue.heard("/refund/"), err)
	}
	if _, _, err := warmWithWarnings(t, fn, artifact); err != nil {
		t.Errorf("with those lines: %v", err)
	}
}

func TestSnapshotHoldsNoConnectionThatIsNotListed(t *testing.T) {
	refused := func(want, code string) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, fmt.Sprintf(want, store.host), store, clients+code)
		}
	}
	works := func(code, use string, changes ...func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+code, changes...)
			expect(t, s.clone(s.whole()), use+"; answer = 7", "7")
		}
	}
	const watch = `
def watch(conn, then):
    try: conn.recv(1)
    except OSError: pass
    conn.close(); then()
follow = lambda then: threading.Thread(target=watch, args=[connect(), then], daemon=True).start()
`
	inParallel(t, map[string]func(*testing.T){
		"a pool that would check it": refused("still held 1 to %s", checkingPool+`route("/", checked)`),
		"one that has been reset": refused("still held 1 to %s", `kept = connect()
def beat():
    try: kept.send(b"alive")
    except OSError: pass
every(0.03, beat)`),
		"an IPv6 socket": refused("still held 1 to %s", `kept = socket.socket(socket.AF_INET6)
kept.connect(("::ffff:127.0.0.1", dial().getpeername()[1]))`),
		"a child's": refused("still held 1 to %s", `kept = connect()
if os.fork() == 0: threading.Event().wait()
kept.close()`),
		"one that it opens again after a pause": refused("opened 1 to %s again", watch+`again = lambda: (time.sleep(0.5), follow(again))
follow(again)`),
		"a pool that is listed":         works(checkingPool, "checked(); query(pool[0])", checked),
		"a client that notices the end": works(watch+`follow(lambda: None)`, "query(connect())"),
		"closed in the hook": works(checkingPool+`route("/close", lambda _: pool.clear())`, "query(connect())",
			func(fn *manifest.Function) { fn.BeforeCheckpoint = "/close" }),
		"a listed one that the sample uses unchecked": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "Have its pool check each connection", store, clients+`kept = connect()
route("/", lambda _: query(kept))`, checked)
		},
		"a listed one that only one of four workers has": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "Have its pool check each connection", store, clients+`
server = http.server.HTTPServer(("127.0.0.1", 8080), Handler); Handler.protocol_version = "HTTP/1.0"
for _ in range(3):
    if os.fork() == 0: server.serve_forever()
# Once it is a clone, this one leaves requests to the others for as long as they take them.
kept = connect()
route("/", lambda _: None if warming() else query(kept))
import select
while True:
    select.select([server], [], [])
    if warming() or (time.sleep(0.003), select.select([server], [], [], 0))[1][0]:
        server.socket.setblocking(False); server._handle_request_noblock()`, checked)
		},
	})
}

func TestSnapshotHoldsNoCallToAHostThatIsNotListed(t *testing.T) {
	silent := func(t *testing.T) *provider {
		return newProvider(t, inTheClear, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	}
	inParallel(t, map[string]func(*testing.T){
		"one that begins just as each checkpoint does": func(t *testing.T) {
			s, _, err := deployShop(t, silent(t), `cut = False
def late():
    global cut
    while not os.path.exists("/run/dump"): time.sleep(0.003)
    with socket.socket() as conn:
        conn.setblocking(False); conn.connect_ex(("127.0.0.1", int(os.environ["PROVIDER"].split(":")[2])))
        cut = warming(); threading.Event().wait()
threading.Thread(target=late, daemon=True).start()`)
			if err == nil { // a checkpoint came before its parent's call
				expect(t, s.clone(s.whole()), "answer = cut", "False")
			} else if !strings.Contains(err.Error(), "checked_connections: [") {
				t.Fatal(err)
			}
		},
		"a long poll": func(t *testing.T) {
			expectRefusal(t, "checked_connections: [", silent(t), `every(0, lambda: fetch("/poll"))`)
		},
	})
}

// A shop may well sell without its cache.
func TestCloneStartsThoughAHostThatItsClientReconnectsToIsDown(t *testing.T) {
	t.Parallel()
	store, clients := newStore(t)
	s := mustDeployShop(t, store, clients+`every(0.3, lambda: connect().recv(1))`, checked)
	store.stop()
	expect(t, s.clone(s.whole()), "answer = 7", "7")
}

func TestServerMayCallLoopbackUnderBothItsNames(t *testing.T) {
	t.Parallel()
	store, clients := newStore(t)
	_, port, _ := net.SplitHostPort(store.host)
	s := mustDeployShop(t, store, clients, func(fn *manifest.Function) { fn.AllowHosts = []string{"localhost:" + port, "127.0.0.1:" + port} })
	expect(t, s.clone(s.whole()), `query(connect()); query(socket.create_connection(("127.0.0.1", `+port+`))); answer = 7`, "7")
}

// Without its offline queue, ioredis fails every command while it pauses before connecting again.
func TestCloneServesOnlyOnceItsClientsHaveReconnected(t *testing.T) {
	const clients = `
up = set()
def follow(pause):
    while True:
        with say(dial(), b"\x16\x03\x01 hello, in code") as session:
            up.add(pause)
            try: session.recv(1)
            except OSError: pass
        up.remove(pause)
        time.sleep(pause)
for pause in 0.2, 0.5: threading.Thread(target=follow, args=[pause], daemon=True).start()
route("/hook", lambda _: 200 if len(up) == 2 else 500)
`
	deploy := func(changes ...func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			store, code := newStore(t)
			s := mustDeployShop(t, store, code+clients, append(changes, checked)...)
			expect(t, s.clone(s.whole()), "answer = len(up)", "2")
		}
	}
	inParallel(t, map[string]func(*testing.T){"for a request": deploy(), "for its hook": deploy(withHook)})
}

// The pool of Node's pg ends its process if an idle connection breaks and nobody listens for that.
func TestServerThatDiesOfALostConnectionIsGivenTimeToCloseIt(t *testing.T) {
	const pool = `
def keep(conn, seconds):
    conn.settimeout(seconds)
    try: conn.recv(1)
    except TimeoutError: return conn.close()
    except OSError: pass
    os._exit(1)
threading.Thread(target=keep, args=[connect(), %s], daemon=True).start()
`
	inParallel(t, map[string]func(*testing.T){
		"it closes idle ones": func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+fmt.Sprintf(pool, "8"))
			expect(t, s.clone(s.whole()), "query(connect()); answer = 7", "7")
		},
		"it keeps them": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "handle the loss of an idle connection", store, clients+fmt.Sprintf(pool, "None"),
				func(fn *manifest.Function) { fn.WarmupTimeout = 30 * time.Second })
		},
	})
}

// The release before the key clone had such a snapshot's clones wait until they had made the call again.
func TestOlderSnapshotWhoseReloadWasCutIsOnlyStarted(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "")
	if s.fit().ColdOnly {
		t.Fatal("a new snapshot cannot be cloned")
	}
	s.contents.State = append([]byte(`{"Cut":[{"Target":"db:5432","Digest":"00","Effect":1}],`), s.contents.State[1:]...)
	if fit := s.fit(); fit.Err != nil || !fit.ColdOnly {
		t.Errorf("got %+v", fit)
	}
}
