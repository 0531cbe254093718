package jail

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// IPCObjects returns the kinds of System V object that exist in the cell: shm, sem or msg.
func (c *Cell) IPCObjects() (kinds []string, err error) {
	namespace, err := os.Open(c.proc("ns/ipc"))
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	done := make(chan error)
	go onOwnThread(func() {
		err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWIPC)
		for _, kind := range []string{"shm", "sem", "msg"} {
			const heading = 1
			if table, _ := os.ReadFile("/proc/sysvipc/" + kind); bytes.Count(table, []byte("\n")) > heading {
				kinds = append(kinds, kind)
			}
		}
		done <- err
	})
	err = <-done
	return kinds, err
}
