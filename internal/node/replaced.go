package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/forktree/forktree/internal/control/catalog/aside"
	"github.com/forktree/forktree/internal/sys/durable"
)

// storedFiles lists the node's stored copies, by their paths within its folder.
func (n *node) storedFiles() []string {
	stored, _ := fs.Glob(os.DirFS(n.Dir), "snapshots/*.snap") // fails only for a bad pattern
	return stored
}

// setSnapshotsAside links the stored copies of a catalog that has been replaced into a folder of
// their own. The new catalog has those removed that it does not name, and accepting it may have been a mistake.
func (n *node) setSnapshotsAside(epoch string) {
	stored := n.storedFiles()
	if len(stored) == 0 {
		return
	}
	kept := filepath.Join(n.Dir, "replaced-snapshots", aside.Name(epoch))
	err := aside.Make(kept)
	for _, file := range stored {
		err = errors.Join(err, os.Link(filepath.Join(n.Dir, file), filepath.Join(kept, filepath.Base(file))))
	}
	if err := errors.Join(err, durable.SyncDirs(kept, filepath.Dir(kept), n.Dir)); err != nil {
		n.Log.Error("could not set the replaced catalog's snapshots aside; copy them now if you may want them back", "err", err)
		return
	}
	n.Log.Warn("set the replaced catalog's snapshots aside; delete the folder once you will not go back", "folder", kept)
}
