package rootfs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/archive"
)

// ApplyChanges adds the upper folder of an overlay whose lower one is this tree.
// Nothing may write to it meanwhile. Sockets are left out. Holes are filled, so the lengths
// of its files may come to at most limit.
func (t *Tree) ApplyChanges(upper *os.Root, limit int64) error {
	t.layer++
	linked := map[uint64]*node{} // by inode
	names := map[*node]int{}     // how many each has had
	t.root.visit("", func(_ string, n *node) { names[n]++ })
	left := limit
	return archive.Walk(upper, ".", archive.MaxListing, func(name string, info fs.FileInfo) error {
		if info.Mode().IsRegular() && linked[info.Sys().(*syscall.Stat_t).Ino] == nil {
			if left -= info.Size(); left < 0 {
				return fmt.Errorf("with /%s, which is %d MB long, they pass the server's limit of %d MB; keep a file with holes in /tmp, "+
					"where those take no room, or raise memory_limit_mb in the manifest", name, info.Size()>>20, limit>>20)
			}
		}
		if err := t.applyChange(upper, name, info, linked, names); err != nil {
			return fmt.Errorf("saving /%s: %w", name, err)
		}
		return nil
	})
}

func (t *Tree) applyChange(upper *os.Root, name string, info fs.FileInfo, linked map[uint64]*node, names map[*node]int) error {
	dir, err := t.parent(name)
	if err != nil {
		return err
	}
	stat, base := info.Sys().(*syscall.Stat_t), path.Base(name)
	n := &node{mode: stat.Mode, uid: stat.Uid, gid: stat.Gid, modified: info.ModTime()}
	switch {
	case n.is(unix.S_IFCHR), n.is(unix.S_IFSOCK): // the first is the overlay's whiteout
		delete(dir.children, base)
		return nil
	case linked[stat.Ino] != nil:
		n = linked[stat.Ino]
	case n.is(unix.S_IFLNK):
		n.target, err = upper.Readlink(name)
	case n.is(unix.S_IFREG), n.is(unix.S_IFDIR):
		var file *os.File
		if file, err = archive.Open(upper, name); err != nil {
			return err
		}
		defer file.Close()
		if n.is(unix.S_IFREG) {
			linked[stat.Ino], err = n, t.store(n, file, info.Size())
			if old := dir.children[base]; old != nil && old.is(unix.S_IFREG) && names[old] == 1 {
				n.number = old.number // as the overlay has shown it
			}
		} else if n.children = map[string]*node{}; isOpaque(file) {
			delete(dir.children, base)
		}
	}
	if err != nil {
		return err
	}
	return t.place(dir, base, n)
}

// isOpaque reports whether a folder hides the one of its name in the lower layer.
func isOpaque(folder *os.File) bool {
	var value [1]byte
	_, err := unix.Fgetxattr(int(folder.Fd()), "trusted.overlay.opaque", value[:])
	return err == nil && value[0] == 'y'
}
