package cgroup

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/opencontainers/cgroups"
	"golang.org/x/sys/unix"
)

// A group is named for its node's process. That number means nothing in another pid namespace, so a node
// shows that it lives by a lock on the byte of that number in the folder above its groups.
const nameFormat = "forktree-of-%d-%s"

// claim keeps Sweep from a node's groups until the file is closed. Nodes with one number share the lock.
func claim(folder string, pid int) (*os.File, error) {
	held, err := os.Open(folder)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(held.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(pid), Len: 1}); err != nil {
		held.Close()
		return nil, fmt.Errorf("locking the cgroup %s: %w", folder, err)
	}
	return held, nil
}

func isClaimed(folder *os.File, pid int) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(pid), Len: 1}
	return unix.FcntlFlock(folder.Fd(), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
}

// Sweep removes what killed nodes have left beneath this process's group. The kernel
// removes no group that has a process.
func Sweep() {
	for _, controller := range controllers {
		if folder, err := ownFolder(controller); err == nil {
			sweep(folder)
		}
	}
}

func sweep(path string) {
	folder, err := os.Open(path)
	if err != nil {
		return // making a group there will fail too, and say why
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0)
	for _, name := range names {
		var pid int
		if _, err := fmt.Sscanf(name, nameFormat, &pid, new(string)); err == nil && !isClaimed(folder, pid) {
			_ = cgroups.RemovePath(filepath.Join(path, name)) // it gives processes that are ending a moment
		}
	}
}
