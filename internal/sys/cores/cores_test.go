package cores

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestProcessorsFollowTheLoad(t *testing.T) {
	g := &governor{all: 32, procs: 32}
	for _, step := range []struct {
		what    string
		ticks   int
		load    float64
		waiting int
		want    int
	}{
		{"a short calm", 7, 0.2, 0, 32},
		{"a long calm", 1, 0.2, 0, 1},
		{"a steady load", 80, 0.7, 3, 1},
		{"a collection", 1, 1, 0, 1},
		{"the load again", 1, 0.85, 3, 1},
		{"a processor that stays full", 2, 1, 0, 4},
		{"four full processors", 1, 3.9, 0, 16},
		{"what that load needs", 8, 3.8, 0, 6},
		{"more than there is", 3, 31, 0, 32},
		{"no load", 8, 0, 0, 1},
		{"one burst", 1, 0.3, 50, 1},
		{"a queue that stays, on a crowded machine", 1, 0.3, 50, 4},
	} {
		for range step.ticks {
			g.observe(sample{busyTick, step.load, step.waiting})
		}
		if g.procs != step.want {
			t.Fatalf("%s left %d processors; want %d", step.what, g.procs, step.want)
		}
	}
}

// On several processors this load takes twice the time, as requests do.
func TestOneProcessorIsKeptWhileItCarriesTheLoadAndSeldomTriedOtherwise(t *testing.T) {
	for _, c := range []struct{ work, leastOnOne, mostOnOne float64 }{{0.8, 0.95, 1}, {1.2, 0, 0.02}} {
		g, ticks, onOne := &governor{all: 8, procs: 8}, int(time.Minute/busyTick), 0.0
		for range ticks {
			load := min(2*c.work, 1.65)
			if g.procs == 1 {
				load, onOne = min(c.work, 1), onOne+1/float64(ticks)
			}
			g.observe(sample{span: busyTick, load: load})
		}
		if onOne < c.leastOnOne || onOne > c.mostOnOne {
			t.Errorf("work of %v cores had one processor for %.3f of the time", c.work, onOne)
		}
	}
}

func TestThreadsThatWaitLongerThanTheyRunAreInACrowd(t *testing.T) {
	var total turnTimes
	reads := 0
	m := turnMeter{read: func() turnTimes { reads++; return total }}
	for _, step := range []struct {
		load, waits float64
		crowded     bool
		reads       int
	}{{0.05, 3, false, 0}, {0.5, 0.2, false, 2}, {0.5, 3, true, 4}, {0.5, 0.2, false, 6}, {0.05, 3, false, 6}} {
		var crowded bool
		for range 2 * calmSpell / busyTick {
			ran := step.load * float64(busyTick)
			total = turnTimes{total.ran + time.Duration(ran), total.waited + time.Duration(step.waits*ran)}
			crowded = m.crowded(sample{span: busyTick, load: step.load})
		}
		if crowded != step.crowded || reads != step.reads {
			t.Errorf("%+v: crowded is %t after %d reads", step, crowded, reads)
		}
	}
	if own := threadTurns(); own.ran == 0 {
		t.Errorf("this process's threads have %+v", own)
	}
}

func TestACrowdedMachineGetsMoreProcessorsForTheSameLoad(t *testing.T) {
	g := &governor{all: 32, procs: 1}
	for _, step := range []struct {
		crowded bool
		load    float64
		want    int
	}{{true, 0.1, 1}, {true, 0.6, 3}, {false, 0.6, 1}} {
		g.crowded = step.crowded
		if got := g.observe(sample{span: calmSpell, load: step.load}); got != step.want {
			t.Errorf("%+v left %d processors", step, got)
		}
	}
}

func TestOneSweepFollowsHeavyWork(t *testing.T) {
	g := &governor{all: 4, procs: 4}
	sweeps := func(load float64) (count int) {
		for range 10 * sweepAfter / idleTick {
			s := sample{span: idleTick, load: load}
			if g.observe(s); g.sweepDue(s) {
				count++
			}
		}
		return count
	}
	if busy, idle, later := sweeps(0.2), sweeps(0), sweeps(0); busy != 0 || idle != 1 || later != 0 {
		t.Errorf("%d sweeps while serving, %d once idle and %d later", busy, idle, later)
	}
}

func TestHoldGivesEveryProcessorAtOnce(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		Govern(ctx)
		close(done)
	}()
	awaitOne := func() {
		for runtime.GOMAXPROCS(0) != 1 {
			time.Sleep(busyTick)
		}
	}
	expectAll := func(when string) {
		if got := runtime.GOMAXPROCS(0); got != All() {
			t.Errorf("%d processors %s; want %d", got, when, All())
		}
	}
	awaitOne()
	release := Hold()
	expectAll("at the start of a hold")
	time.Sleep(3 * calmSpell)
	expectAll("during a hold")
	release()
	awaitOne()
	cancel()
	<-done
	expectAll("after the governor has stopped")
}
