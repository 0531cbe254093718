package runtime

import (
	"strconv"

	"github.com/forktree/forktree/internal/sys/statm"
)

// PrivateBytes returns a process's resident memory that no file backs, and 0 if the
// process is gone.
func PrivateBytes(pid int) int64 {
	gauge, err := statm.Open(strconv.Itoa(pid))
	if err != nil {
		return 0
	}
	defer gauge.Close()
	return gauge.PrivateBytes()
}
