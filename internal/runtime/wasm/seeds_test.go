package wasm_test

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

// firstSeats returns what two clones draw first from the seat map's generator.
func firstSeats(t *testing.T, background string) []string {
	u := newUpstream(t)
	return u.seatsOf(t, u.subject(t, background))
}

func (u *upstream) seatsOf(t *testing.T, s subject) []string {
	for range 2 {
		get(t, s.clone(t), "/seat?url="+u.URL)
	}
	return u.takeBuyers()
}

func wantSeatsOf(t *testing.T, show string, got []string) {
	t.Helper()
	if want := fmt.Sprint(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(show))), 1).Uint64()); !slices.Equal(got, []string{want, want}) {
		t.Errorf("clones drew %s, and a server draws %s", got, want)
	}
}

func wantOtherSeats(t *testing.T, got []string) {
	t.Helper()
	if len(got) != 2 || got[0] == got[1] {
		t.Errorf("clones drew %s", got)
	}
}

func TestGeneratorWithAComputedSeedIsLeftAlone(t *testing.T) {
	wantSeatsOf(t, "the show", firstSeats(t, ""))
	for _, kind := range []string{"seed in the sample", "seed beside the host's name"} {
		t.Run(kind, func(t *testing.T) { wantSeatsOf(t, "the encore", firstSeats(t, kind)) })
	}
}

func TestGeneratorWithASeedComputedAfterACallIsLeftAlone(t *testing.T) {
	wantSeatsOf(t, "the encore", firstSeats(t, "seed after a call"))
}

func TestGeneratorOfAProgramThatCannotStartNextYearIsLeftAlone(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "seed after a licence check")
	fn.Env["UNTIL"] = time.Now().AddDate(0, 1, 0).Format(time.DateOnly)
	wantSeatsOf(t, "the encore", u.seatsOf(t, newSubject(t, fn, module)))
}

func TestGeneratorSeededFromTheDayOrTheHostIsRenewed(t *testing.T) {
	for _, kind := range []string{"seed from the day", "seed from the host", "seed from the identity", "seed from the identity in a sample"} {
		t.Run(kind, func(t *testing.T) { wantOtherSeats(t, firstSeats(t, kind)) })
	}
}

func TestGeneratorSeededFromTheProcessIDAloneIsRenewed(t *testing.T) {
	wantOtherSeats(t, firstSeats(t, "seed from the process id"))
}

func TestSeedFromTheClockAfterACallIsRenewedAndTheCallIsNotRepeated(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "seed from the day after a call")
	if calls := u.take(); len(calls) != 1 {
		t.Errorf("start-up's call was made %d times", len(calls))
	}
	wantOtherSeats(t, u.seatsOf(t, s))
}

func TestSeedFromAHostIsKeptOnlyIfEveryStartGetsIt(t *testing.T) {
	seats := func(answer func() string) []string {
		host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, answer()) }))
		defer host.Close()
		u := newUpstream(t)
		fn, module := u.function(t, "seed from an answer")
		fn.Env["URL"], fn.AllowHosts = host.URL, append(fn.AllowHosts, host.Listener.Addr().String())
		return u.seatsOf(t, newSubject(t, fn, module))
	}
	wantSeatsOf(t, "the encore", seats(func() string { return "the encore" }))
	var sequence atomic.Int32
	wantOtherSeats(t, seats(func() string { return fmt.Sprint(sequence.Add(1)) }))
}

func TestSeedsOfARefreshAreJudgedLikeThoseOfADeploy(t *testing.T) {
	seats := func(kind string) []string {
		u := newUpstream(t)
		s := u.subject(t, kind)
		contents, warm, err := wasmtest.Runtime().(runtime.Refresher).Refresh(t.Context(), s.fn, s.image, nil, func(string) {})
		if err != nil {
			t.Fatal(err)
		}
		defer warm.Close()
		u.take()
		return u.seatsOf(t, subject{s.fn, imagetest.New(t, contents)})
	}
	wantSeatsOf(t, "the show", seats("hook"))
	wantSeatsOf(t, "the encore", seats("seed in a refresh"))
	wantOtherSeats(t, seats("seed from the process id in a refresh"))
}
