// Package cores fits the number of processors that Go schedules on to the work
// that the process has.
//
// Whenever a goroutine becomes ready and a processor is idle, Go wakes a thread
// to look for more work. A node that sleeps between requests pays that several
// times for each, and it is more than the request costs. With one processor
// there is nobody to wake. So the process runs on as few as carry its load, and
// on all of them while bulk work holds them.
package cores

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The load is looked at every busyTick, or every idleTick while it is under
	// idleLoad cores.
	busyTick, idleTick = 25 * time.Millisecond, 100 * time.Millisecond
	idleLoad           = 0.03
)

var all = runtime.GOMAXPROCS(0)

// All is how many processors the process may use, whatever it uses now.
func All() int { return all }

var process struct {
	sync.Mutex
	holds    int
	governor *governor // nil unless Govern is running
}

// Hold gives the process all its processors, at once, until release is called.
func Hold() (release func()) {
	process.Lock()
	defer process.Unlock()
	process.holds++
	if process.governor != nil {
		runtime.GOMAXPROCS(process.governor.widen())
	}
	return sync.OnceFunc(func() {
		process.Lock()
		defer process.Unlock()
		process.holds--
	})
}

// Govern sets GOMAXPROCS until ctx ends. If it is already running, it returns.
//
// It also gives back the garbage of heavy work once the process is idle, since an
// idle process allocates too little to cause a collection.
func Govern(ctx context.Context) {
	g := &governor{all: all, procs: all}
	process.Lock()
	if process.governor != nil {
		process.Unlock()
		return
	}
	process.governor = g
	process.Unlock()

	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	at, used := time.Now(), processorTime()
	turns := turnMeter{read: threadTurns}
	for pause := busyTick; ctx.Err() == nil; {
		time.Sleep(pause)
		metrics.Read(runnable)
		span, spent := time.Since(at), processorTime()-used
		at, used = at.Add(span), used+spent
		s := sample{span: span, load: float64(spent) / float64(span), waiting: int(runnable[0].Value.Uint64())}
		crowded := turns.crowded(s)

		process.Lock()
		g.crowded = crowded
		if before := g.procs; process.holds == 0 && g.observe(s) != before {
			runtime.GOMAXPROCS(g.procs)
		}
		sweep := g.sweepDue(s)
		process.Unlock()
		if sweep {
			go debug.FreeOSMemory()
		}
		if pause = busyTick; s.load < idleLoad {
			pause = idleTick
		}
	}

	process.Lock()
	defer process.Unlock()
	process.governor = nil
	runtime.GOMAXPROCS(all)
}

func processorTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // this clock always exists
	return time.Duration(now.Nano())
}
