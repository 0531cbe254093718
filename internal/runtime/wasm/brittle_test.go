package wasm_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestLoopThatDoesNotGetThroughATrialHidesNoSchedule(t *testing.T) {
	for _, kind := range []string{"heartbeat that exits", "heartbeat that panics", "hook that exits", "reload that insists", "stepping"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind+" beside midnight")
			fn.Grace = time.Second
			wantWarmError(t, t.Context(), fn, module, "main.atMidnight runs jobs by the time of day")
		})
	}
}

func TestDailyJobThatDoesNotGetThroughATrialIsRefused(t *testing.T) {
	for _, kind := range []string{"nightly job that exits", "nightly job that panics", "nightly job behind the lock of a loop that exits"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind)
			fn.Grace = time.Second
			wantWarmError(t, t.Context(), fn, module, "main.nightly runs jobs by the time of day")
		})
	}
}

func TestLoopThatDoesNotGetThroughATrialNeedsNoExcuse(t *testing.T) {
	for _, kind := range []string{"heartbeat that exits", "hook that exits", "stepping", "opening beside a heartbeat that exits"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind)
			fn.RepeatingJobs, fn.Grace = nil, time.Second
			get(t, newSubject(t, fn, module).clone(t), "/")
		})
	}
}

func TestOnlyATrialOutlivesAnExit(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "hook that exits")
	u.Close()
	if _, err := wasmtest.Runtime().Clone(t.Context(), s.spec()); err == nil {
		t.Error("the clone started")
	}
}

func TestLoopsThatNoTrialCanShowNeedAnExcuse(t *testing.T) {
	fn, module := newUpstream(t).function(t, "report that insists")
	fn.RepeatingJobs = nil
	wantWarmError(t, t.Context(), fn, module, fmt.Sprintf("repeating_jobs: [%q]", fn.AllowHosts[0]))
}
