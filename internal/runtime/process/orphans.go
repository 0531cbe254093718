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
	// fewZombies are borne. With more, a clone adopts no longer.
	fewZombies = 32
	// parentsZombies end a warm-up early, since a parent must go on adopting. Each clone has them too.
	parentsZombies = 128
	// maxZombies leaves a clone half of its processes and threads. So many are children of its own.
	maxZombies = warden.MaxTasks / 2
)

var errManyZombies = fmt.Errorf("over %d of the server's processes have ended and not been reaped", parentsZombies)

// stopAdopting acts once, and only that call waits for the server.
func (in *instance) stopAdopting() {
	if in.adoptsNoMore.Swap(true) {
		return
	}
	if err := criu.StopAdopting(in.cell); err != nil {
		in.cell.Kill(fmt.Errorf("leaving the server's orphans to the node: %w", err))
	}
}

// hasZombiesOver is for a deploy's samples, which could outrun the warden's readings.
func (in *instance) hasZombiesOver(most int) bool {
	pids, zombies := in.cell.PIDs(), 0
	if len(pids) <= most {
		return false
	}
	for _, pid := range pids {
		status, _ := os.ReadFile(in.cell.Path(fmt.Sprintf("/proc/%d/status", pid))) // it may just have gone
		if bytes.Contains(status, []byte("\nState:\tZ")) {
			zombies++
		}
	}
	return zombies > most
}

// limitZombies returns errManyZombies for a parent that can take no further samples.
func (in *instance) limitZombies() error {
	if isParent := in.pages == nil; isParent && in.hasZombiesOver(parentsZombies) {
		return errManyZombies
	} else if !isParent && in.hasZombiesOver(fewZombies) {
		in.stopAdopting()
	}
	return nil
}
