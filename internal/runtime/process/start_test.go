package process_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
)

// newQueue hands out a new job at /take, for as long as it flows.
func newQueue(t *testing.T) (queue *provider, taken *atomic.Int64) {
	taken = new(atomic.Int64)
	return newProvider(t, inTheClear, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/take" {
			fmt.Fprint(w, taken.Add(1))
		}
	}), taken
}

// consumer defines consume, which holds each job for a minute, or until SIGTERM.
const consumer = `
ending = threading.Event()
def work():
    while not ending.is_set():
        job = fetch("/take", "one")
        ending.wait(60)
        fetch("/refund/" + job, "now")
def consume(*_):
    global worker
    worker = threading.Thread(target=work); worker.start()
at_the_end(lambda: (ending.set(), worker.join()))
`

func expectEachJobDoneOnce(t *testing.T, queue *provider, taken *atomic.Int64) {
	t.Helper()
	var want []string
	for job := range taken.Load() {
		want = append(want, fmt.Sprint(job+1, " now"))
	}
	if slices.Sort(want); len(want) == 0 || !slices.Equal(queue.heard("/refund/"), want) {
		t.Errorf("%d jobs were taken, and these were done: %q", len(want), queue.heard("/refund/"))
	}
}

func TestWhateverTookAJobFinishesIt(t *testing.T) {
	t.Parallel()
	t.Run("trial clones, and one whose start fails", func(t *testing.T) {
		t.Parallel()
		queue, taken := newQueue(t)
		s := mustDeployShop(t, queue, consumer+`route("/hook", lambda r: consume() or r.headers["Forktree-Instance"] == "clone" and 500)`, withHook)
		if _, err := s.startAfter(0); err == nil {
			t.Fatal("the clone started")
		}
		expectEachJobDoneOnce(t, queue, taken)
	})
	t.Run("a parent whose sample fails", func(t *testing.T) {
		t.Parallel()
		queue, taken := newQueue(t)
		expectRefusal(t, "answered with 500", queue, consumer+`consume(); route("/", lambda _: 500)`)
		expectEachJobDoneOnce(t, queue, taken)
	})
}

func TestCloneStartsThoughItsHookBeginsALongPoll(t *testing.T) {
	t.Parallel()
	feed := newProvider(t, inTheClear, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/poll" {
			<-r.Context().Done()
		}
	})
	s, warnings, err := deployShop(t, feed, `route("/hook", lambda _: threading.Thread(target=fetch, args=["/poll"]).start())`, withHook)
	if err != nil || !strings.Contains(warnings, "Every clone will take that long to serve") {
		t.Fatalf("got %v, and the warnings %q", err, warnings)
	}
	expect(t, s.clone(s.whole()), "answer = 1", "1")
}

// A server is not ready while it waits to reconnect, or takes the snapshot's age for lag.
func TestCloneServesOnlyOnceItSaysThatItIsReady(t *testing.T) {
	t.Parallel()
	s, warnings, err := deployShop(t, nil, `
ticked, lag = time.monotonic(), 0
def tick():
    global ticked, lag
    ticked, lag = time.monotonic(), time.monotonic() - ticked - 1
every(1, tick)
route("/ready", lambda _: lag > 2 and 503)`)
	if err != nil || warnings != "" {
		t.Fatal(err, warnings)
	}
	in, err := s.startAfter(4 * time.Second)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, in, "answer = lag > 2", "False")
}

func TestServerThatShedsItsSampleForTheSnapshotsAgeIsToldWhatToDo(t *testing.T) {
	const shedding = `
born, lagging = time.monotonic(), True
route("/", lambda _: lagging and time.monotonic() - born > %d and not os.path.exists(os.environ["FORKTREE_WARMUP"]) and 503)
route("/hook", lambda _: globals().update(lagging=False))`
	const advice = "reset that measure in the after_clone hook"
	inParallel(t, map[string]func(*testing.T){
		"at once": func(t *testing.T) { expectRefusal(t, advice, nil, fmt.Sprintf(shedding, 0)) },
		"after a day": func(t *testing.T) {
			if _, warnings, err := deployShop(t, nil, fmt.Sprintf(shedding, 86400)); err != nil || !strings.Contains(warnings, advice) {
				t.Errorf("got %v, and the warnings %q", err, warnings)
			}
		},
		"after the advice": func(t *testing.T) { mustDeployShop(t, nil, fmt.Sprintf(shedding, 0), withHook) },
	})
}

func TestDeployWarnsOfAnOldCloneThatIsNeverReady(t *testing.T) {
	t.Parallel()
	_, warnings, err := deployShop(t, nil, `born = time.monotonic(); route("/ready", lambda _: time.monotonic() - born > 86400 and 503)`)
	if err != nil || !strings.Contains(warnings, "stayed out of service") {
		t.Errorf("got %v, and the warnings %q", err, warnings)
	}
}

func TestHookLeavesTheCheckOfHeldFilesOn(t *testing.T) {
	t.Parallel()
	expectRefusal(t, "inode number clones cannot be given", nil, `import sqlite3
sqlite3.connect("/tmp/seats.db").execute("create table seats (n)").connection.close()
os.mkdir("/tmp/newer"); os.rename("/tmp/seats.db", "/tmp/newer/seats.db")
db = sqlite3.connect("/tmp/newer/seats.db", isolation_level=None); db.execute("insert into seats values (1)")`,
		withHook, func(fn *manifest.Function) { fn.Command = []string{"sh", "-c", "/usr/bin/python3 server.py; true"} })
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
