package process_test

import (
	"bufio"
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

// deployWithCutReload deploys a server with a long poll, and a reload whose timer also ends just as each checkpoint begins.
func deployWithCutReload(t *testing.T, period time.Duration, more ...string) (s *subject, price *atomic.Int64, err error) {
	price = new(atomic.Int64)
	feed := newProvider(t, inTheClear, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/poll" || r.URL.RawQuery == "slow" || r.Header.Get("Slow") != "" {
			<-r.Context().Done()
		}
		fmt.Fprint(w, price.Load())
	})
	s, _, err = deployShop(t, feed, fmt.Sprintf(`import http.client
price, due, cut = fetch("/price"), threading.Event(), False
slow = dict(url="/price?slow")
def watch():
    while not os.path.exists("/run/dump"): time.sleep(0.003)
    due.set()
def reload():
    global price, cut
    while True:
        late = due.wait(%v) and os.path.exists(os.environ["FORKTREE_WARMUP"]); due.clear()
        try:
            conn = http.client.HTTPConnection(os.environ["PROVIDER"].split("//")[1]); conn.connect()
            conn.request("GET", **(slow if late and os.path.exists(os.environ["FORKTREE_WARMUP"]) else dict(url="/price")))
            cut = cut or late and os.path.exists(os.environ["FORKTREE_WARMUP"])
            price = conn.getresponse().read().decode()
        except Exception: pass
for work in watch, reload: threading.Thread(target=work, daemon=True).start()
every(0.01, lambda: fetch("/poll"))
%s`, period.Seconds(), strings.Join(more, "\n")))
	if err != nil && !strings.Contains(err.Error(), "between coming to rest and its checkpoint") {
		t.Fatal(err)
	}
	return s, price, err
}

// The deploy may pass only if one checkpoint has come before the call.
func TestRareReloadThatEveryCheckpointCutsIsRefused(t *testing.T) {
	t.Parallel()
	if s, _, err := deployWithCutReload(t, time.Hour); err == nil {
		expect(t, s.clone(s.whole()), "answer = cut", "False")
	} else {
		t.Log(err)
	}
}

func TestFrequentReloadThatTheCheckpointCutsGivesNoOldData(t *testing.T) {
	t.Parallel()
	const period = 9 * time.Second
	s, price, err := deployWithCutReload(t, period)
	if err != nil {
		t.Log(err)
		return
	}
	price.Store(1)
	if got := ask(t, must(s.startAfter(period)), python("answer = price")); got != "1" {
		t.Errorf("a clone has the price %q, a whole period after it changed", got)
	}
}

// This server keeps an idle connection, as a pool does, and each checkpoint finds its reload connected and yet to speak.
func TestReloadThatEveryCheckpointFindsConnectingGivesNoOldData(t *testing.T) {
	t.Parallel()
	var price atomic.Int64
	feed := newProvider(t, inTheClear, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, price.Load()) })
	s, _, err := deployShop(t, feed, `import http.client
def connect(): conn = http.client.HTTPConnection(os.environ["PROVIDER"].split("//")[1]); conn.connect(); return conn
price, late = fetch("/price"), False
def reload():
    global price, late
    while not os.path.exists("/run/dump"): time.sleep(0.003)
    conn = connect(); late = os.path.exists(os.environ["FORKTREE_WARMUP"])
    while os.path.exists(os.environ["FORKTREE_WARMUP"]): time.sleep(0.01)
    try: conn.request("GET", "/price"); price = conn.getresponse().read().decode()
    except Exception: pass
threading.Thread(target=reload, daemon=True).start()
every(0.01, lambda: connect().sock.recv(1))`)
	// The deploy may pass only if one checkpoint has come before the call.
	if price.Store(1); err == nil {
		expect(t, s.clone(s.whole()), `answer = late and price == "0"`, "False")
	} else if !strings.Contains(err.Error(), "between coming to rest and its checkpoint") {
		t.Error(err)
	}
}

func TestCutReloadWithItsUsualURLBesideALikeCallGivesNoOldData(t *testing.T) {
	t.Parallel()
	s, price, err := deployWithCutReload(t, 9*time.Second, `slow = dict(url="/price", headers={"Slow": "yes"}); every(1, lambda: fetch("/price?of=another"))`)
	if price.Store(1); err == nil {
		expect(t, s.clone(s.whole()), `answer = cut and price == "0"`, "False")
	}
}

// The call that is cut has a query which no earlier one had, as a cursor is.
func TestCutReloadBesideALikeCallGivesNoOldData(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J390")
	s, price, err := deployWithCutReload(t, 9*time.Second, `every(1, lambda: fetch("/price?of=another"))`)
	if price.Store(1); err == nil && ask(t, s.clone(s.whole()), python(`answer = cut and price == "0"`)) == "True" {
		bug.Errorf("a clone has the deploy's price")
	}
}

// The workers pause together, so the server seems to rest, and each checkpoint finds them in their next calls.
func deployBusyWorkers(t *testing.T, changes ...func(*manifest.Function)) error {
	_, _, err := deployShop(t, newProvider(t, inTheClear, func(http.ResponseWriter, *http.Request) { time.Sleep(700 * time.Millisecond) }), `import uuid
together = threading.Barrier(3)
def work():
    while True:
        try: fetch("/stock/%s" % uuid.uuid4())
        except OSError: pass
        together.wait()
        for _ in range(40): os.path.exists("/run/dump") or threading.Event().wait(0.005)
for _ in range(3): threading.Thread(target=work, daemon=True).start()`, changes...)
	return err
}

// repeating_jobs excuses no call that the checkpoint cuts.
func TestBusyWorkersWithIDsInTheirPathsDeploy(t *testing.T) {
	t.Parallel()
	if err := deployBusyWorkers(t, func(fn *manifest.Function) { fn.RepeatingJobs = fn.AllowHosts }); err != nil {
		t.Fatal(err)
	}
}

// It shows by chance, as the checkpoint finds the workers. Only that is excused: one deploy must pass.
func TestBusyWorkersWithIDsInTheirPathsNeedNoExcuse(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J900")
	const tries = 24 // if chance refuses 7 in 10, it refuses all in under 1 of 5,000 runs
	for range tries {
		err := deployBusyWorkers(t)
		if err == nil {
			return
		} else if !strings.Contains(err.Error(), "repeating_jobs: [") {
			t.Fatal(err)
		}
		bug.Errorf("the deploy was refused: %v", err)
	}
	t.Errorf("all %d deploys were refused, which is no chance", tries)
}

func TestLongPollThatHasLoadedNothingHoldsNoCloneUp(t *testing.T) {
	t.Parallel()
	queue := newProvider(t, inTheClear, func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
		case <-time.After(7 * time.Second):
		}
	})
	s := mustDeployShop(t, queue, `polls = 0
def listen():
    global polls
    while True:
        polls += not os.path.exists(os.environ["FORKTREE_WARMUP"])
        try: fetch("/news")
        except OSError: time.sleep(0 if os.path.exists(os.environ["FORKTREE_WARMUP"]) else 15)
threading.Thread(target=listen, daemon=True).start()`)
	expect(t, s.clone(s.whole()), "answer = polls", "0")
}

// newPriceStore speaks Redis's protocol. It answers only commands that end in "pass1" or "price", and both with the price.
func newPriceStore(t *testing.T, price *atomic.Int64) *provider {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				for lines := bufio.NewScanner(conn); lines.Scan(); {
					if word := lines.Text(); word == "pass1" || word == "price" {
						fmt.Fprintf(conn, "+%d\r\n", price.Load())
					}
				}
			}()
		}
	}()
	return &provider{url: listener.Addr().String(), host: listener.Addr().String()}
}

const sayToRedis = `connect = lambda: socket.create_connection(os.environ["PROVIDER"].split(":"))
def say(conn, name, word): conn.sendall(f"*2\r\n${len(name)}\r\n{name}\r\n$5\r\n{word}\r\n".encode()); return conn.recv(99)[1:].strip().decode()
`

func TestReloadThatEveryCheckpointFindsLoggingInGivesNoOldData(t *testing.T) {
	t.Parallel()
	var price atomic.Int64
	s, _, err := deployShop(t, newPriceStore(t, &price), sayToRedis+`def load(word):
    global price, cut
    with connect() as conn:
        cut = cut or word == "pass2" and os.path.exists(os.environ["FORKTREE_WARMUP"])
        price = say(conn, "AUTH", word) and say(conn, "GET", "price") or price
cut, due = False, threading.Event(); load("pass1")
def watch():
    while not os.path.exists("/run/dump"): time.sleep(0.003)
    due.set()
def reload():
    while True:
        late = due.wait(8) and os.path.exists(os.environ["FORKTREE_WARMUP"]); due.clear()
        try: load("pass2" if late else "pass1")
        except OSError: pass
for work in watch, reload: threading.Thread(target=work, daemon=True).start()
def poll():
    with connect() as conn: say(conn, "GET", "polls")
def polls():
    while True:
        try: poll()
        except OSError: time.sleep(0 if os.path.exists(os.environ["FORKTREE_WARMUP"]) else 3600)
threading.Thread(target=polls, daemon=True).start()`)
	// The deploy may pass only if one checkpoint has come before the call.
	if price.Store(1); err == nil {
		expect(t, s.clone(s.whole()), `answer = cut and price == "0"`, "False")
	} else if t.Log(err); !strings.Contains(err.Error(), "between coming to rest and its checkpoint") {
		t.Error(err)
	}
}

// The host takes as long over this load as over a long poll, and start-up does not wait for it.
func TestSlowReloadThatTheCheckpointCutsGivesNoOldData(t *testing.T) {
	t.Parallel()
	var price atomic.Int64
	feed := newProvider(t, inTheClear, func(w http.ResponseWriter, _ *http.Request) {
		now := price.Load()
		time.Sleep(4200 * time.Millisecond)
		fmt.Fprint(w, now)
	})
	s := mustDeployShop(t, feed, `price, asked = None, False
def reload():
    global price, asked
    while True:
        asked = not os.path.exists(os.environ["FORKTREE_WARMUP"])
        try: price = fetch("/price")
        except OSError: time.sleep(0 if os.path.exists(os.environ["FORKTREE_WARMUP"]) else 1)
threading.Thread(target=reload, daemon=True).start()`)
	price.Store(1)
	expect(t, s.clone(s.whole()), `answer = price == "0" and not asked`, "False")
}

// deployBusyWithCutLogin deploys a server that logs in every second. Each checkpoint finds its rare reload between connecting and reading.
func deployBusyWithCutLogin(t *testing.T, start, pause string) (stale bool) {
	var price atomic.Int64
	s, _, err := deployShop(t, newPriceStore(t, &price), sayToRedis+fmt.Sprintf(`warming = lambda: os.path.exists(os.environ["FORKTREE_WARMUP"])
price, cut = None, False
def load(pause=lambda conn: None):
    global price
    with connect() as conn: pause(conn); price = say(conn, "AUTH", "pass1") and say(conn, "GET", "price") or price
def beat():
    with connect() as conn: say(conn, "AUTH", "pass1")
def pause(conn):
    global cut
    cut = warming(); %s
    while warming(): time.sleep(0.01)
def reload():
    while not os.path.exists("/run/dump"): time.sleep(0.003)
    load(pause)
%s
every(1, beat); threading.Thread(target=reload, daemon=True).start()`, pause, start))
	// The deploy may pass only if one checkpoint has come before the call.
	if price.Store(1); err == nil {
		return ask(t, s.clone(s.whole()), python(`answer = cut and price == "0"`)) != "False"
	} else if t.Log(err); !strings.Contains(err.Error(), "between coming to rest and its checkpoint") {
		t.Error(err)
	}
	return false
}

const loginThatHangs = `cut and say(conn, "AUTH", "pass2")`

func TestBusyServersRareReloadThatIsCutBeforeItAsksGivesNoOldData(t *testing.T) {
	cutAt := func(pause string) func(*testing.T) {
		return func(t *testing.T) {
			if deployBusyWithCutLogin(t, "load()", pause) {
				t.Error("a clone has the deploy's price")
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){"connected": cutAt("pass"), "logging in": cutAt(loginThatHangs)})
}

func TestCutLoginOfAReloadThatStartUpDidNotMakeGivesNoOldData(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J390")
	if deployBusyWithCutLogin(t, `route("/", lambda _: None if price else load())`, loginThatHangs) {
		bug.Errorf("a clone has the deploy's price")
	}
}
