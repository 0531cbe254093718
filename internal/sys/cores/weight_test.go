package cores

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLightenRaisesNiceness(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	before, _ := unix.Getpriority(unix.PRIO_PROCESS, child.Process.Pid)
	Lighten(child.Process.Pid, 16)
	if after, err := unix.Getpriority(unix.PRIO_PROCESS, child.Process.Pid); err != nil || after != max(before-12, 1) {
		t.Errorf("its niceness went from %d to %d: %v", 20-before, 20-after, err)
	}
}
