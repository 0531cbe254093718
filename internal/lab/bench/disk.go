package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// flipsPerFile is enough to spoil a file's body, and not only its slack.
const flipsPerFile = 16

func oldDisk(n *local.Node) string { return n.Dir() + ".old" }

// backUpDisk keeps the node's data as it is now, for a restart on an old disk.
// The node is frozen meanwhile, so the copy is what a crash would have left.
func backUpDisk(n *local.Node) error {
	if err := n.Pause(); err != nil {
		return err
	}
	return errors.Join(copyDir(n.Dir(), oldDisk(n)), n.Resume())
}

// spoilDisk changes the data of a node that is dead.
func spoilDisk(n *local.Node, disk scenario.Disk, random *rand.Rand) error {
	switch disk {
	case scenario.DiskEmpty:
		return os.RemoveAll(n.Dir())
	case scenario.DiskOld:
		if err := os.RemoveAll(n.Dir()); err != nil {
			return err
		}
		return copyDir(oldDisk(n), n.Dir())
	case scenario.DiskCorrupt:
		return filepath.WalkDir(n.Dir(), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return flipBytes(path, random)
		})
	}
	return nil
}

// copyDir uses cp because etcd's files are mostly holes, and their modes matter.
func copyDir(from, to string) error {
	if output, err := exec.Command("cp", "-a", "--sparse=always", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", from, err, output)
	}
	return nil
}

func flipBytes(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	used, err := usedLength(file)
	if err != nil || used == 0 {
		return err
	}
	// One flip in each stretch, so that no two undo each other.
	stretch := max(1, used/flipsPerFile)
	for from := int64(0); from+stretch <= used; from += stretch {
		b, at := []byte{0}, from+random.Int64N(stretch)
		if _, err := file.ReadAt(b, at); err != nil {
			return err
		}
		b[0] ^= 0xff
		if _, err := file.WriteAt(b, at); err != nil {
			return err
		}
	}
	return nil
}

// usedLength leaves out the zeros at a file's end, which etcd allocates ahead.
func usedLength(file *os.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	block, zeros := make([]byte, 256<<10), make([]byte, 256<<10)
	for end := info.Size(); end > 0; end -= int64(len(block)) {
		from := max(0, end-int64(len(block)))
		part := block[:end-from]
		if _, err := file.ReadAt(part, from); err != nil {
			return 0, err
		}
		if !bytes.Equal(part, zeros[:len(part)]) {
			return from + int64(len(bytes.TrimRight(part, "\x00"))), nil
		}
	}
	return 0, nil
}
