package sdk

import (
	"fmt"
	"log"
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
}

var jobs = jobGuard{startUp: map[writeRoute]bool{}}

func init() { host.MayWrite = jobs.mayWrite }

// beginCatchUp needs a caller that is pinned.
func (g *jobGuard) beginCatchUp() {
	const halfADay = 12 * time.Hour
	if survey != nil { // a trial is to see the call
		return
	}
	g.daily = map[hostcall.Place]bool{}
	for _, t := range timersWhere(func(t *goruntime.Timer) bool { return t.Family() != 0 && !isDeadline(t) }) {
		loop, delay := loopOf(t), t.Period()
		if !t.Repeats() {
			delay = background.delays[loop]
		}
		soFar, seen := g.daily[loop]
		g.daily[loop] = (soFar || !seen) && isInterval(t) && delay > halfADay
	}
}

func (g *jobGuard) endCatchUp() { g.daily, g.caughtUp = nil, true }

func (g *jobGuard) mayWrite(to, verb string) error {
	const mostRoutes = 1024
	goruntime.Pin()
	defer goruntime.Unpin()
	route := writeRoute{to, verb}
	if g.daily == nil && !g.caughtUp && len(g.startUp) < mostRoutes {
		g.startUp[route] = true
	}
	if !g.daily[hostcall.Place(goruntime.Family())] || g.startUp[route] || host.MayRepeat(to) {
		return nil
	}
	err := fmt.Errorf("a daily job's %s to %s was not sent, since every new instance would repeat it; run the job in a program of its own, "+
		"or list that under repeating_jobs if it may run at any time and any number of times", verb, to)
	go log.Print("forktree: ", err)
	return err
}
