package process_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testenv"
)

// deployWithCutReload deploys a server with a long poll, and a reload whose timer also ends just as each checkpoint begins.
func deployWithCutReload(t *testing.T, period time.Duration, more ...string) (s *subject, price *atomic.Int64, err error) {
	price = new(atomic.Int64)
	feed := newProvider(t, inTheClear, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/poll" || r.URL.RawQuery == "slow" {
			<-r.Context().Done()
		}
		fmt.Fprint(w, price.Load())
	})
	s, _, err = deployShop(t, feed, fmt.Sprintf(`import http.client
price, due, cut = fetch("/price"), threading.Event(), False
def watch():
    while not os.path.exists("/run/dump"): time.sleep(0.003)
    due.set()
def reload():
    global price, cut
    while True:
        late = due.wait(%v) and os.path.exists(os.environ["FORKTREE_WARMUP"]); due.clear()
        try:
            conn = http.client.HTTPConnection(os.environ["PROVIDER"].split("//")[1]); conn.connect()
            conn.request("GET", "/price?slow" if late and os.path.exists(os.environ["FORKTREE_WARMUP"]) else "/price")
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

func TestCutReloadBesideALikeCallGivesNoOldData(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J390")
	s, price, err := deployWithCutReload(t, 9*time.Second, `every(1, lambda: fetch("/price?of=another"))`)
	if price.Store(1); err == nil && ask(t, s.clone(s.whole()), python(`answer = cut and price == "0"`)) == "True" {
		bug.Errorf("a clone has the deploy's price")
	}
}
