package sdk

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// A catch-up gives a daily loop a round that a new replica would not have, since it may be a reload. A deploy
// refuses it if it is a job, but cannot see what it will do after tomorrow's answers. So in that round it
// may write only as start-up did.

type writeRoute struct{ to, verb string }

type jobGuard struct {
	startUp  map[writeRoute]bool
	caughtUp bool
	daily    map[hostcall.Place]bool // whether each loop is, during a catch-up

	// A job may try again after the catch-up. A goroutine that waits for nothing
	// but its timer can have no other work before its next round.
	onlyTicks map[uint64]bool
	refused   map[uint64]int64 // until when
}

const halfADay = 12 * time.Hour

var jobs = jobGuard{startUp: map[writeRoute]bool{}}

func init() { host.MayWrite = jobs.mayWrite }

// beginCatchUp needs a caller that is pinned.
func (g *jobGuard) beginCatchUp() {
	if survey != nil { // a trial is to see the call
		return
	}
	g.daily, g.onlyTicks, g.refused = map[hostcall.Place]bool{}, map[uint64]bool{}, map[uint64]int64{}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return t.Family() != 0 && !isDeadline(t) }) {
		loop, delay := loopOf(t), t.Period()
		if !t.Repeats() {
			delay = background.delays[loop]
		}
		soFar, seen := g.daily[loop]
		g.daily[loop] = (soFar || !seen) && isInterval(t) && delay > halfADay
		g.onlyTicks[t.Owner().Goroutine] = !slices.ContainsFunc(t.Stack(), isSelect)
	}
}

func isSelect(address uintptr) bool { return runtime.FuncForPC(address-1).Name() == "runtime.selectgo" }

func (g *jobGuard) endCatchUp() { g.daily, g.caughtUp = nil, true }

// mayWrite prints a refusal before it returns, since the program may exit on it. It avoids package log, which may make a call.
func (g *jobGuard) mayWrite(to, verb string) error {
	allowed, triesAgain := g.judge(to, verb)
	if allowed {
		return nil
	}
	err := fmt.Errorf("a daily job's %s to %s was not sent, since every new instance would repeat it; run the job in a program of its own, "+
		"or list that under repeating_jobs if it may run at any time and any number of times", verb, to)
	if !triesAgain {
		fmt.Fprintln(os.Stderr, "forktree:", err)
	}
	return err
}

func (g *jobGuard) judge(to, verb string) (allowed, triesAgain bool) {
	const mostRoutes = 1024
	goruntime.Pin()
	defer goruntime.Unpin()
	route := writeRoute{to, verb}
	if g.daily == nil && !g.caughtUp && len(g.startUp) < mostRoutes {
		g.startUp[route] = true
	}
	caller := goruntime.GoroutineID()
	until, triesAgain := g.refused[caller]
	triesAgain = triesAgain && goruntime.Now() < until
	if !g.daily[hostcall.Place(goruntime.Family())] && !triesAgain || g.startUp[route] || host.MayRepeat(to) {
		return true, false
	}
	if !triesAgain && g.onlyTicks[caller] {
		g.refused[caller] = deadlineIn(halfADay)
	}
	return false, triesAgain
}
