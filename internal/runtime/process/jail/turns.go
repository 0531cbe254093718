package jail

import (
	"strconv"

	"github.com/forktree/forktree/internal/sys/cores"
)

// GiveShortTurns is cores.GiveShortTurns for each of the server's threads.
func (c *Cell) GiveShortTurns() {
	for pids := children(c.cmd.Process.Pid); len(pids) > 0; pids = append(pids[1:], children(pids[0])...) {
		for _, name := range list("/proc/" + strconv.Itoa(pids[0]) + "/task") {
			if thread, err := strconv.Atoi(name); err == nil {
				cores.GiveShortTurns(thread)
			}
		}
	}
}
