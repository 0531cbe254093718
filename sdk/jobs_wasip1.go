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

// A writeRoute has no path, since a reload's may change. But a login vouches only for what may renew it.
type writeRoute struct {
	to, verb string
	isLogin  bool
}

type jobGuard struct {
	startUp  map[writeRoute]bool
	caughtUp bool
	daily    map[hostcall.Place]bool // whether each loop is, during a catch-up

	// A job may try again after the catch-up. A goroutine that waits for nothing but its timer
	// can have no other work unless a request resets that, and any other none until some is offered.
	// From then on its tries are sent, and under a lock too, or that work would wait behind them.
	onlyTicks map[uint64]bool
	refused   map[uint64]int64 // until when

	locks int // that were taken as the catch-up began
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
	g.locks = goruntime.Locks()
	selects := map[uint64]hostcall.Place{}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return t.Family() != 0 && !isDeadline(t) }) {
		loop, delay := loopOf(t), t.Period()
		if !t.Repeats() {
			delay = background.delays[loop]
		}
		soFar, seen := g.daily[loop]
		g.daily[loop] = (soFar || !seen) && isInterval(t) && delay > halfADay
		if !slices.ContainsFunc(t.Stack(), isSelect) {
			g.onlyTicks[t.Owner().Goroutine] = true
		} else {
			selects[t.Owner().Goroutine] = loop
		}
	}
	for goroutine, loop := range selects {
		if g.daily[loop] {
			goruntime.WatchSelect(goroutine)
		}
	}
}

func isSelect(address uintptr) bool { return runtime.FuncForPC(address-1).Name() == "runtime.selectgo" }

func (g *jobGuard) endCatchUp() { g.daily, g.caughtUp = nil, true }

// mayWrite prints a refusal before it returns, since the program may exit on it. It avoids package log, which may make a call.
func (g *jobGuard) mayWrite(to, verb, path string) error {
	allowed, triesAgain := g.judge(to, verb, path)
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

func (g *jobGuard) judge(to, verb, path string) (allowed, triesAgain bool) {
	const mostRoutes, mostRefused = 1024, 1 << 16
	goruntime.Pin()
	defer goruntime.Unpin()
	if g.daily == nil && !g.caughtUp && len(g.startUp) < mostRoutes {
		g.startUp[writeRoute{to, verb, isLogin(path)}] = true
	}
	caller := goruntime.GoroutineID()
	triesAgain = g.isRefused(caller) && !goruntime.TimerMoved && (g.onlyTicks[caller] || !goruntime.WorkOffered() && goruntime.Locks() <= g.locks)
	if !g.daily[hostcall.Place(goruntime.Family())] && !triesAgain ||
		g.startUp[writeRoute{to, verb, false}] || g.startUp[writeRoute{to, verb, true}] && mayRenewLogin(path) || host.MayRepeat(to) {
		return true, false
	}
	if !triesAgain && len(g.refused) < mostRefused {
		g.refused[caller] = deadlineIn(halfADay)
	}
	return false, triesAgain
}

func (g *jobGuard) isRefused(goroutine uint64) bool {
	until, refused := g.refused[goroutine]
	return refused && goruntime.Now() < until
}
