package rootfs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"
)

// ApplyChanges adds the upper folder of an overlay whose lower one is this tree.
// Nothing may write to it meanwhile. Sockets are left out.
func (t *Tree) ApplyChanges(upper *os.Root) error {
	t.layer++
	linked := map[uint64]*node{} // by inode
	names := map[*node]int{}     // how many each has had
	t.root.visit("", func(_ string, n *node) { names[n]++ })
	return fs.WalkDir(upper.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil {
			err = t.applyChange(upper, name, linked, names)
		}
		if err != nil {
			return fmt.Errorf("saving /%s: %w", name, err)
		}
		return nil
	})
}

func (t *Tree) applyChange(upper *os.Root, name string, linked map[uint64]*node, names map[*node]int) error {
	info, err := upper.Lstat(name)
	if err != nil {
		return err
	}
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
		if file, err = upper.Open(name); err != nil {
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
