package publish

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// While an operator's mark lies among the stored copies, none is removed, so that a backup
// finds all that its catalog names. A node that cannot keep to that removes the mark first.

const (
	backupMark    = "backup-under-way"
	longestBackup = 12 * time.Hour
)

// keptForBackup reports whether unwanted copies must stay for now. They never take more room than is left free.
func (p *Publisher) keptForBackup(unwanted []snapshot.ID) bool {
	mark := filepath.Join(p.storeDir(), backupMark)
	made, err := os.Stat(mark)
	if err != nil {
		return false
	}
	var kept uint64
	for _, id := range unwanted {
		kept += uint64(p.shelf.stamp(id).size)
	}
	var disk unix.Statfs_t
	if time.Since(made.ModTime()).Abs() < longestBackup && unix.Statfs(mark, &disk) == nil && kept <= disk.Bavail*uint64(disk.Bsize) {
		return true
	}
	p.config.Log.Warn("no longer keeping unused stored copies for a backup, which has taken too long or too much room; begin it again", "bytes", kept)
	return os.Remove(mark) != nil
}
