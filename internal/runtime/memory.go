package runtime

import (
	"fmt"
	"os"
)

// PrivateBytes returns a process's resident memory that no file backs, and 0 if the
// process is gone.
func PrivateBytes(pid int) int64 {
	var size, resident, shared int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	fmt.Sscan(string(statm), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}
