package voter

import (
	"os"
	"os/signal"
	"syscall"
)

// yieldSignal asks the child to hand the leadership to another member, which
// spares the cluster the wait for an election.
const yieldSignal = syscall.SIGUSR1

// Yield reports whether this member leads others, and if so asks it not to.
func (v *Voter) Yield() bool {
	c := v.child.Load()
	return len(v.names) > 1 && c.status().Leader == v.id && c.process.Signal(yieldSignal) == nil
}

// yieldWhenAsked runs in the child.
func (m *member) yieldWhenAsked() {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, yieldSignal)
	for range asked {
		_ = m.server.TryTransferLeadershipOnShutdown() // the node sees who leads, and asks again
	}
}
