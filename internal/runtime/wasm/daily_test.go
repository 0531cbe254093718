package wasm_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testenv"
)

func TestDailyJobOnATickerIsRefused(t *testing.T) {
	for _, kind := range []string{"new day", "new day beside a reload", "daily", "daily post", "daily read and post", "daily sleep", "daily from a hook",
		"daily reload and post", "daily reload and post, and a seed", "in one minute"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind)
			fn.RepeatingJobs = nil
			wantWarmError(t, t.Context(), fn, module, fmt.Sprintf("repeating_jobs: [%q]", fn.AllowHosts[0]))
		})
	}
}

func TestLoopThatIsNoDailyJobNeedsNoExcuse(t *testing.T) {
	for _, kind := range []string{"daily reload", "reload on a new day", "reload of the day's shows", "daily token", "hourly post", "hourly sleep", "report when old",
		"reload of any show", "heartbeat by name", "tenth", "heartbeat", "long jitter", "detached jitter", "function",
		"reload and report", "hourly reload and report", "daily token and keys", "daily keys from a hook", "report in each 600th round", "reload on the hour",
		"reload of the weekday's shows"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind)
			fn.RepeatingJobs, fn.Grace = nil, 4*time.Second // the deploy waits for no longer ticker
			newSubject(t, fn, module)
		})
	}
}

func TestFrequentLoopThatReadsTheDateNeedsNoExcuse(t *testing.T) {
	for _, kind := range []string{"report when old by the date", "report in each fifth minute", "report in one minute of the hour", "report in each new hour"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind)
			fn.RepeatingJobs = nil
			newSubject(t, fn, module)
		})
	}
}

func TestDailyJobThatTriesAgainIsNoFrequentLoop(t *testing.T) {
	for _, kind := range []string{"daily post that is tried again", "daily post that is tried again each hour, beside a report",
		"post at a given time that is tried again"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind)
			fn.RepeatingJobs, fn.Env["AT"] = nil, time.Now().Add(10*time.Minute).Format(time.RFC3339)
			wantWarmError(t, t.Context(), fn, module, fmt.Sprintf("repeating_jobs: [%q]", fn.AllowHosts[0]))
		})
	}
}

func TestLoopThatCallsOnlyInOpeningHoursNeedsNoExcuse(t *testing.T) {
	for _, kind := range []string{"report in opening hours", "slow heartbeat and a report of each two hundred"} {
		t.Run(kind, func(t *testing.T) { checkHarmlessLoop(t, kind) })
	}
}

func checkHarmlessLoop(t *testing.T, kind string) {
	bug := testenv.KnownBug(t, "J382")
	fn, module := newUpstream(t).function(t, kind)
	fn.RepeatingJobs, fn.Env["AT"] = nil, time.Now().Add(5*time.Hour).Format(time.RFC3339)
	_, warm, err := wasmtest.Runtime().Warm(t.Context(), fn, module, nil)
	switch {
	case err == nil:
		warm.Close()
	case strings.Contains(err.Error(), "repeating_jobs"):
		bug.Errorf("%v", err)
	default:
		t.Fatal(err)
	}
}

func TestDailyTransactionIsRefusedThoughStartUpHadOne(t *testing.T) {
	r := startCallerRig(t)
	fn := r.function("DAILY", "INSERT INTO sales VALUES ('a refund')")
	fn.RepeatingJobs = nil
	if _, err := r.deploy(t, fn); err == nil || !strings.Contains(err.Error(), "repeating_jobs: [orders]") {
		t.Errorf("the deploy gives %v", err)
	}
	fn.Env["DAILY"] = "SELECT * FROM sales"
	if _, err := r.deploy(t, fn); err != nil {
		t.Errorf("a daily reload is refused: %v", err)
	}
}

func TestJobInOneMinuteBesideAHeartbeatIsRefused(t *testing.T) {
	for _, kind := range []string{"in one minute beside a heartbeat", "in three minutes of a slow heartbeat"} {
		fn, module := newUpstream(t).function(t, kind)
		fn.RepeatingJobs = nil
		wantWarmError(t, t.Context(), fn, module, fmt.Sprintf("repeating_jobs: [%q]", fn.AllowHosts[0]))
	}
}

func TestRareWriteBesideAHeartbeatNeedsNoExcuse(t *testing.T) {
	for _, kind := range []string{"heartbeat and a report after hours", "heartbeat and a report in each third hour", "heartbeat and the weekday's report",
		"heartbeat and a report of each thousand"} {
		t.Run(kind, func(t *testing.T) {
			fn, module := newUpstream(t).function(t, kind)
			fn.RepeatingJobs = nil
			newSubject(t, fn, module)
		})
	}
}
