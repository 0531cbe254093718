package sdk

import (
	"cmp"
	"errors"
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
	// can have no other work before its next round, and any other none until some is offered.
	// From then on its tries are sent, and under a lock too, or that work would wait behind them.
	onlyTicks map[uint64]time.Duration // how often
	refused   map[uint64]int64         // until when

	exited    []uint64      // those of onlyTicks
	holdings  holdings      // as the catch-up began
	lostRound time.Duration // how soon a loop that has exited would have gone round again, or 0
}

const halfADay = 12 * time.Hour

var jobs = jobGuard{startUp: map[writeRoute]bool{}}

func init() { host.MayWrite = jobs.mayWrite }

// beginCatchUp needs a caller that is pinned.
func (g *jobGuard) beginCatchUp() {
	if survey != nil { // a trial is to see the call
		return
	}
	g.daily, g.onlyTicks, g.refused = map[hostcall.Place]bool{}, map[uint64]time.Duration{}, map[uint64]int64{}
	g.holdings = countHoldings()
	selects := map[uint64]hostcall.Place{}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return t.Family() != 0 && !isDeadline(t) }) {
		loop, delay := loopOf(t), t.Period()
		if !t.Repeats() {
			delay = background.delays[loop]
		}
		soFar, seen := g.daily[loop]
		g.daily[loop] = (soFar || !seen) && isInterval(t) && delay > halfADay
		if !slices.ContainsFunc(t.Stack(), isSelect) {
			g.onlyTicks[t.Owner().Goroutine] = delay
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

func (g *jobGuard) endCatchUp() {
	if g.daily, g.caughtUp = nil, true; g.lostRound != 0 {
		g.goOnWithoutLoop()
	}
}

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
	triesAgain = g.isRefused(caller) && (g.onlyTicks[caller] != 0 || !goruntime.WorkOffered() && goruntime.Locks() <= g.holdings.locks)
	if !g.daily[hostcall.Place(goruntime.Family())] && !triesAgain ||
		g.startUp[writeRoute{to, verb, false}] || g.startUp[writeRoute{to, verb, true}] && mayRenewLogin(path) || host.MayRepeat(to) {
		return true, false
	}
	if !triesAgain && len(g.refused) < mostRefused {
		g.refused[caller], goruntime.ContainExit = deadlineIn(halfADay), g.containExit
	}
	return false, triesAgain
}

func (g *jobGuard) isRefused(goroutine uint64) bool {
	until, refused := g.refused[goroutine]
	return refused && goruntime.Now() < until
}

// A job that exits on that refusal would have exited on no replica. So only its goroutine ends, if the
// life can do without it. If not, the life exits after all.

// holdings are what a goroutine that ends may leave taken for ever.
type holdings struct{ locks, sessions int }

func countHoldings() holdings { return holdings{goruntime.Locks(), int(host.Sessions.Load())} }

// containExit is the goruntime.ContainExit of a life that has refused a write.
func (g *jobGuard) containExit() bool {
	goruntime.Pin()
	defer goruntime.Unpin()
	caller := goruntime.GoroutineID()
	period := g.onlyTicks[caller]
	if period == 0 || !g.isRefused(caller) {
		return false
	}
	g.exited = append(g.exited, caller)
	if g.lostRound = min(cmp.Or(g.lostRound, period), period); g.caughtUp {
		go func() {
			host.Yield() // for its deferred calls
			g.goOnWithoutLoop()
		}()
	}
	return true
}

// checkCaller keeps in the calls that such a goroutine has deferred, as its exit would have. One may commit the job.
func (g *jobGuard) checkCaller() error {
	if slices.Contains(g.exited, goruntime.GoroutineID()) {
		return errors.New("the call was not sent, since its goroutine has exited")
	}
	return nil
}

// goOnWithoutLoop has the life end when that loop would next have run, since it may reload too.
func (g *jobGuard) goOnWithoutLoop() {
	const advice = "run the job in a program of its own, have it log the error and go on, or list where it writes under repeating_jobs"
	var lack string
	if now := countHoldings(); now.locks > g.holdings.locks || now.sessions > g.holdings.sessions {
		lack = "may have left a lock taken or a transaction open"
	} else if startUp.mayBeOld() {
		lack = "may have been about to reload what start-up read"
	}
	if lack != "" {
		fmt.Fprintf(os.Stderr, "forktree: a daily job exited when its write was not sent, and %s; %s\n", lack, advice)
		os.Exit(1)
	}
	fmt.Fprintf(os.Stderr, "forktree: a daily job exited when its write was not sent, and this instance goes on without ever running it; %s\n", advice)
	time.AfterFunc(g.lostRound, retireForLostRound)
}

func retireForLostRound() { host.Retire() }
