// Package host reads what the machine under a real run has, and what each kind
// of process uses of it.
package host

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Machine is what a run has to work with.
type Machine struct{ Cores, MemoryMB int }

// ThisMachine allows for a container's limits.
func ThisMachine() Machine {
	var info unix.Sysinfo_t
	unix.Sysinfo(&info)
	memory := uint64(info.Totalram) * uint64(info.Unit)
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(path)
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			memory = min(memory, limit)
		}
	}
	return Machine{Cores: runtime.GOMAXPROCS(0), MemoryMB: int(memory >> 20)}
}

func (m Machine) String() string {
	return fmt.Sprintf("%d cores, %.0f GB of memory", m.Cores, float64(m.MemoryMB)/1024)
}
