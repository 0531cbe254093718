package node

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/sys/cores"
)

// lockDir creates the node's folder, and keeps a second node out of it.
func lockDir(dir string) (unlock func() error, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another node is using %s; give each node a folder of its own", dir)
	}
	return lock.Close, nil
}

// measureCores follows the machine's idle cores and the instances' processor time, for as long as the loop looks at the node.
// It has a goroutine of its own, since a file of /proc can keep its reader waiting.
func (l *loop) measureCores() {
	for {
		idle := l.machine.Idle(time.Now())
		l.idleCores.Store(&idle)
		for _, f := range *l.visited.Load() {
			f.pool.Measure(cores.TreeClock)
		}
		time.Sleep(pool.MeasureEvery)
		select {
		case <-l.observed:
		case <-l.catalog.Done():
			return
		}
	}
}

// neighbours counts the other members that share the named one's cores.
func neighbours(members []catalog.Member, self string) int {
	machine, onEach := "", map[string]int{}
	for _, m := range members {
		if m.Name == self {
			machine = m.Machine
		} else if m.Machine != "" && !m.Draining {
			onEach[m.Machine]++
		}
	}
	return onEach[machine]
}
