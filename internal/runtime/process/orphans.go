package process

import (
	"bytes"
	"fmt"
	"os"

	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// A server's first process adopts orphans, so that a checkpoint has its daemons. But most servers
// never reap them, and one that leaves an orphan for each request would soon have no tasks left.
const (
	// fewZombies are borne. With more, the server adopts no longer.
	fewZombies = 32
	// maxZombies leaves a clone half of its processes and threads. So many are children of its own.
	maxZombies = warden.MaxTasks / 2
)

// stopAdopting acts once, and only that call waits for the server.
func (in *instance) stopAdopting() {
	if in.adoptsNoMore.Swap(true) {
		return
	}
	if err := criu.StopAdopting(in.cell); err != nil {
		in.cell.Kill(fmt.Errorf("leaving the server's orphans to the node: %w", err))
	}
}

// limitZombies is for a warm-up, which could outrun the warden's readings.
func (in *instance) limitZombies() {
	pids, zombies := in.cell.PIDs(), 0
	if len(pids) <= fewZombies {
		return
	}
	for _, pid := range pids {
		status, _ := os.ReadFile(in.cell.Path(fmt.Sprintf("/proc/%d/status", pid))) // it may just have gone
		if bytes.Contains(status, []byte("\nState:\tZ")) {
			zombies++
		}
	}
	if zombies > fewZombies {
		in.stopAdopting()
	}
}
