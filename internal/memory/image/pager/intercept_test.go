package pager

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const callerVariable = "FORKTREE_TEST_INTERCEPTED_CALLER"

// callInBursts makes intercepted calls from several threads, and none between the bursts, so that one that is overlooked waits for ever.
func callInBursts(t *testing.T) {
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end) && !t.Failed(); {
		var burst sync.WaitGroup
		for range 8 {
			burst.Go(func() {
				if err := unix.PtraceDetach(1); err != unix.ESRCH {
					t.Errorf("the call was not let through: %v", err)
				}
			})
		}
		burst.Wait()
	}
}

// signalEveryThread does what Go's scheduler does to threads that run long, but without a pause.
func signalEveryThread(ctx context.Context) {
	for ctx.Err() == nil {
		threads, _ := os.ReadDir("/proc/self/task")
		for range 100 {
			for _, thread := range threads {
				if id, err := strconv.Atoi(thread.Name()); err == nil {
					_ = unix.Tgkill(os.Getpid(), id, unix.SIGURG) // it may have ended
				}
			}
		}
	}
}

func TestInterceptedCallsAreAnsweredThoughTheNodeGetsSignals(t *testing.T) {
	if os.Getenv(callerVariable) != "" {
		callInBursts(t)
		return
	}
	p, err := New(nil, func(err error) { t.Errorf("the pager gave up: %v", err) })
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	caller := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	caller.Env, caller.Stdout = append(os.Environ(), callerVariable+"=1"), t.Output()
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread and its filter end with this goroutine
		err := Intercept(int(p.Anchor().Fd()))
		if err == nil {
			err = caller.Start()
		}
		started <- err
	}()
	if err := <-started; err != nil {
		t.Fatal(err)
	}
	go signalEveryThread(ctx)
	if err := caller.Wait(); err != nil {
		t.Errorf("the caller failed, or was left waiting: %v", err)
	}
}
