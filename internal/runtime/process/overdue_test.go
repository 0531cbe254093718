package process_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// cloneAsANodeDoes waits until the timers of these tests are overdue.
func (s *subject) cloneAsANodeDoes() (runtime.Instance, error) {
	time.Sleep(500 * time.Millisecond)
	return s.Clone(s.t.Context(), runtime.CloneSpec{ID: "clone", Function: s.fn, Image: s.whole(), MustDeclare: true})
}

func TestCloneRunsNoJobThatTheDeployDidNotSee(t *testing.T) {
	t.Parallel()
	bank := newProvider(t, inTheClear, nil)
	// The secret stands for the date, which no trial can move.
	fn, artifact := newShop(t, bank, `paid = []
def payout():
    if open("/run/secrets/day").read() == "2" and not paid: paid.append(1); fetch("/pay")
every(0.5, payout)
route("/hook", lambda _: fetch("/register") and None)`)
	fn.Secrets, fn.AfterClone = []string{"day"}, "/hook"
	calendar := newVault(map[string]string{"day": "1"})
	s := &subject{t: t, Runtime: process.New(process.Config{Secrets: calendar}), fn: fn}
	defer s.Close()
	contents, closer, err := s.Warm(t.Context(), fn, artifact, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	s.contents = contents
	early, err := s.cloneAsANodeDoes()
	if err != nil {
		t.Fatalf("a clone whose hook alone calls the host: %v", err)
	}
	stopAndWait(early)
	calendar.set("day", "2")
	if _, err := s.cloneAsANodeDoes(); !errors.Is(err, runtime.ErrUndeclaredCall) || len(bank.heard("/pay")) > 0 {
		t.Fatalf("a clone paid %d times, and its start gave %v", len(bank.heard("/pay")), err)
	}

	bug := testenv.KnownBug(t, "K10")
	s.fn.BackgroundHosts = s.fn.AllowHosts
	must(s.cloneAsANodeDoes())
	must(s.cloneAsANodeDoes())
	if paid := len(bank.heard("/pay")); paid > 1 {
		bug.Errorf("with its host under background_hosts, the job ran %d times", paid)
	}
}

func TestCloneWithNoMaxAgeDoesNotServeAfterAFailedReload(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	prices := newProvider(t, inTheClear, func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, 100)
	})
	s := mustDeployShop(t, prices, `fetch("/price"); every(0.5, lambda: warming() or fetch("/price"))`)
	must(s.cloneAsANodeDoes()).Kill()
	down.Store(true)
	bug := testenv.KnownBug(t, "K11")
	if _, err := s.cloneAsANodeDoes(); err == nil {
		bug.Errorf("it serves the snapshot's price")
	}
}
