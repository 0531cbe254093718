package criu

import (
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// StopAdopting has a running server's first process leave further orphans to the warden, which
// reaps them. It keeps the children that it has. After an error the server must be killed.
func StopAdopting(cell *jail.Cell) error {
	pid, err := cell.OuterPID(warden.FirstServerPID)
	if err != nil {
		return nil // it has ended
	}
	return seize(pid, func(t *tracee) error {
		instruction, _, err := t.places()
		if err != nil {
			return err
		}
		return t.call(instruction, unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 0, 0)
	})
}
