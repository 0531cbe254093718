package check

import (
	"os/exec"
	"slices"
	"testing"
	"time"
)

// So a scan between two listings sees all that a listing would.
func TestEveryNewProcessIsNamedByTheNextScan(t *testing.T) {
	var n newcomers
	for range 300 {
		child := exec.Command("sleep", "60")
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		pids, err := n.since(false)
		child.Process.Kill()
		child.Wait()
		if err != nil || !slices.Contains(pids, child.Process.Pid) {
			t.Fatalf("process %d is not among %v: %v", child.Process.Pid, pids, err)
		}
		time.Sleep(listEvery / 100)
	}
}
