package jail

import (
	"context"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// KillStrays returns once only the warden and the processes that are kept can run, or the cell is dying.
func (c *Cell) KillStrays(ctx context.Context, kept func(pid int) bool) {
	defer context.AfterFunc(ctx, func() { c.Kill(context.Cause(ctx)) })()
	for alive := true; alive && c.Err() == nil; {
		alive = false
		for _, pid := range c.PIDs() {
			if kept(pid) {
				continue
			}
			// One that has gone may have left a child, and a zombie may still have threads.
			status := read(c.Path("/proc/"+strconv.Itoa(pid)), "status")
			if !strings.Contains(status, "\nState:\tZ") || !strings.Contains(status, "\nThreads:\t1\n") {
				alive = true
				c.Signal(c.Process(pid), unix.SIGKILL)
			}
		}
		if alive {
			time.Sleep(time.Millisecond)
		}
	}
}
