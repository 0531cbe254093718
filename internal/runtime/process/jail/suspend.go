package jail

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Suspend sends SIGSTOP, and waits within the limit until none of the process's threads runs or sleeps.
func (c *Cell) Suspend(p Process, limit time.Duration) {
	c.Signal(p, unix.SIGSTOP)
	threads := c.Path(fmt.Sprintf("/proc/%d/task/", p.PID))
	goesOn := func(thread string) bool {
		_, state, _ := strings.Cut(read(threads+thread, "status"), "\nState:\t")
		return strings.IndexAny(state, "RSD") == 0
	}
	for until := time.Now().Add(limit); slices.ContainsFunc(list(threads), goesOn) && time.Now().Before(until); {
		time.Sleep(100 * time.Microsecond)
	}
}
