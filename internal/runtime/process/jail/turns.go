package jail

import (
	"strconv"

	"github.com/forktree/forktree/internal/sys/turns"
)

// GiveShortTurns is turns.Shorten for each of the server's threads, which must be stopped.
func (c *Cell) GiveShortTurns() {
	left := len(c.PIDs())
	for pid := range c.outerPIDs {
		for _, name := range list("/proc/" + strconv.Itoa(pid) + "/task") {
			if thread, err := strconv.Atoi(name); err == nil {
				turns.Shorten(thread)
			}
		}
		if left--; left == 0 {
			return // without asking each thread for its children
		}
	}
}
