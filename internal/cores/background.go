package cores

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// backgroundNice makes a background thread weigh a third of an ordinary one.
// Any less, and a crowded machine would hold back the very transfers that bring
// it relief, and leave a collection waiting long for these threads to stop.
const backgroundNice = 5

// backgroundThreads is enough to take in an image at 10 Gbit/s.
var backgroundThreads = min(all, 4)

type job struct {
	do   func()
	done chan struct{}
}

// backgroundJobs starts the threads. They never end, as a thread cannot regain
// its priority, and its end would kill any process that it had once started
// with Pdeathsig.
var backgroundJobs = sync.OnceValue(func() chan<- job {
	jobs := make(chan job, 64) // so that a thread finds its next job without sleeping
	for range backgroundThreads {
		go func() {
			runtime.LockOSThread()
			lowerPriority()
			for j := range jobs {
				j.do()
				close(j.done)
			}
		}()
	}
	return jobs
})

// lowerPriority needs no privilege. If it fails, the number of threads still
// bounds the harm. A batch thread never takes a core from another on waking.
func lowerPriority() {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(attr.Nice+backgroundNice, 19)}, 0)
	}
}

// Background runs do on one of a few threads that yield to requests, and waits
// for it. The work should be short and must not block. Call it during a Hold,
// which provides these threads with processors of their own: one that the kernel
// has set aside keeps its processor, and no other goroutine can run there.
func Background(do func()) {
	j := job{do, make(chan struct{})}
	backgroundJobs() <- j
	<-j.done
}
