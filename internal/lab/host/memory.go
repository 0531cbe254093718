package host

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// HeldBytes is a process's anonymous memory, and all pages of the memory files
// that it has open, whether or not it maps them. A node keeps images in such
// files, and their compressed copies in anonymous memory.
func HeldBytes(pid int) (int64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	var kib int64
	_, anonymous, _ := strings.Cut(string(status), "RssAnon:")
	if _, err := fmt.Sscan(anonymous, &kib); err != nil {
		return 0, fmt.Errorf("process %d has no memory: %w", pid, err)
	}
	dir := fmt.Sprintf("/proc/%d/fd", pid)
	descriptors, err := os.ReadDir(dir)
	if err != nil {
		return 0, err
	}
	const blockBytes = 512
	held, counted := kib<<10, map[uint64]bool{}
	for _, descriptor := range descriptors {
		path := filepath.Join(dir, descriptor.Name())
		var stat unix.Stat_t
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:") && unix.Stat(path, &stat) == nil && !counted[stat.Ino] {
			held, counted[stat.Ino] = held+stat.Blocks*blockBytes, true
		}
	}
	return held, nil
}
