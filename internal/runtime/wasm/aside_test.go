package wasm_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testenv"
)

// A backOffice is the host of the programs in unruly/aside.go.
type backOffice struct {
	serial, sold, registered atomic.Int32
	metricsAreDown           atomic.Bool
}

func (b *backOffice) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch path := r.URL.Path; {
	case path == "/token":
		fmt.Fprintf(w, `{"access_token":"%d"}`, b.serial.Add(1))
	case path == "/count", path == "/stock":
		fmt.Fprint(w, b.serial.Add(1))
	case path == "/workers":
		fmt.Fprint(w, make([]int, b.serial.Add(1)))
	case path == "/show":
		fmt.Fprint(w, "the encore")
	case path == "/sell":
		fmt.Fprint(w, b.sold.Add(1))
	case path == "/ok" && b.metricsAreDown.Load(), path == "/once" && b.registered.Add(1) > 1:
		w.WriteHeader(http.StatusServiceUnavailable)
	default:
		fmt.Fprint(w, "ok")
	}
}

func (u *upstream) deployAside(t *testing.T, kind string, excused bool) (subject, *backOffice) {
	office := &backOffice{}
	host := httptest.NewServer(office)
	t.Cleanup(host.Close)
	fn, module := u.function(t, "")
	fn.Env["ASIDE"], fn.Env["URL"], fn.AllowHosts = kind, host.URL, append(fn.AllowHosts, host.Listener.Addr().String())
	if excused {
		fn.StaleHosts = fn.AllowHosts[1:]
	}
	s := newSubject(t, fn, module)
	office.sold.Store(0)
	return s, office
}

func TestCallsBesideARequestThatReloadNoCacheFailNoRequest(t *testing.T) {
	for kind, excused := range map[string]bool{
		"token ahead of time": false, "metrics": false, "log": false, "sale and then a reload": false,
		"counter": true, "sale beside a read": true,
	} {
		t.Run(kind, func(t *testing.T) {
			s, office := newUpstream(t).deployAside(t, kind, excused)
			office.metricsAreDown.Store(true)
			get(t, s.clone(t), "/aside")
		})
	}
}

func TestSaleThatTheSampleMadeTooIsNotRunAgain(t *testing.T) {
	s, office := newUpstream(t).deployAside(t, "sale and then a reload", false)
	s.fn.Idempotent = true
	if get(t, s.clone(t), "/aside"); office.sold.Load() != 1 {
		t.Errorf("one request sold %d", office.sold.Load())
	}
}

func TestSaleInAQueryIsNotReportedAsFailed(t *testing.T) {
	r := startCallerRig(t)
	_, err := r.server.Exec(t.Context(), "CREATE FUNCTION sell(text) RETURNS int LANGUAGE sql AS 'INSERT INTO sales VALUES ($1) RETURNING 1'")
	if err != nil {
		t.Fatal(err)
	}
	clone, err := r.deploy(t, r.function("CACHE", "sql"))
	if err != nil {
		t.Fatal(err)
	}
	instance, err := clone()
	if err != nil {
		t.Fatal(err)
	}
	get(t, instance, "/?sell=1&reload=1")
}

func TestRequestThatOvertakesTheFirstReloadIsAnswered(t *testing.T) {
	bug := testenv.KnownBug(t, "J350")
	s, price, _ := cachedPrice(t, "cache")
	price.Store(200)
	if _, err := wasmtest.Get(s.clone(t), "/quote?reload=1"); err != nil {
		bug.Errorf("a server would have answered: %v", err)
	}
}

func TestOrderThatIsQueuedBesideTheFirstReloadIsSoldOnce(t *testing.T) {
	s, office := newUpstream(t).deployAside(t, "order under a lock beside a reload", false)
	clone := s.clone(t)
	_, _ = wasmtest.Get(clone, "/aside") // it may fail
	if stop(t, clone); office.sold.Load() != 1 {
		t.Errorf("one request sold %d", office.sold.Load())
	}
}

func wantSeatsOfASmallSeed(t *testing.T, got []string) {
	t.Helper()
	if want := fmt.Sprint(rand.NewPCG(42, 1).Uint64()); !slices.Equal(got, []string{want, want}) {
		t.Errorf("clones drew %s, and a server draws %s", got, want)
	}
}

func TestSmallSeedOfAProgramThatStartsOnlyOnceIsLeftAlone(t *testing.T) {
	u := newUpstream(t)
	s, _ := u.deployAside(t, "seed after a registration", false)
	wantSeatsOfASmallSeed(t, u.seatsOf(t, s))
}

func seatsBeside(t *testing.T, kind string) []string {
	u := newUpstream(t)
	s, _ := u.deployAside(t, kind, false)
	return u.seatsOf(t, s)
}

func TestLargeSeedOfAProgramThatStartsOnlyOnceIsLeftAlone(t *testing.T) {
	bug := testenv.KnownBug(t, "J112")
	for _, got := range [][]string{seatsBeside(t, "large seed after a registration"), seatsBeside(t, "seed from a constant answer"),
		seatsAfterARefresh(t, "large seed after a refresh's write")} {
		if got[0] != got[1] {
			bug.Errorf("clones drew %s", got)
		}
	}
}

func TestSeedFromAnAnswerToAProgramThatStartsOnlyOnceIsRenewed(t *testing.T) {
	for _, kind := range []string{"seed from a serial number", "seed from a token", "seed from a header", "seed from an answer's length"} {
		t.Run(kind, func(t *testing.T) { wantOtherSeats(t, seatsBeside(t, kind)) })
	}
}

func TestSeedFromAQueryOfAProgramThatStartsOnlyOnceIsRenewed(t *testing.T) {
	r := startCallerRig(t)
	clone, err := r.deploy(t, r.function("SEED", "1"))
	var drawn [2]string
	for i := 0; i < len(drawn) && err == nil; i++ {
		var instance runtime.Instance
		if instance, err = clone(); err == nil {
			drawn[i] = get(t, instance, "/draw")
		}
	}
	if err != nil || drawn[0] == drawn[1] {
		t.Errorf("clones drew %s, and the error is %v", drawn, err)
	}
}

// seatsAfterARefresh also checks that the hook's write is made once.
func seatsAfterARefresh(t *testing.T, kind string) []string {
	u := newUpstream(t)
	s, office := u.deployAside(t, kind, false)
	contents, warm, err := wasmtest.Runtime().(runtime.Refresher).Refresh(t.Context(), s.fn, s.image, nil, func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	defer warm.Close()
	if n := office.sold.Load(); n != 1 {
		t.Errorf("the hook's write was made %d times", n)
	}
	return u.seatsOf(t, subject{s.fn, imagetest.New(t, contents)})
}

func TestRefreshThatWritesIsRunOnce(t *testing.T) {
	wantSeatsOfASmallSeed(t, seatsAfterARefresh(t, "seed after a refresh's write"))
}
