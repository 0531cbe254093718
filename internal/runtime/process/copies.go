package process

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// What the parent wrote in an image's root reaches clones as part of the image. An overlay
// copies such a file when it is first written, which parts it from its other names and from
// its mappings. So each clone starts with copies: of all such files if they are within these
// bounds, which keep its start short, and otherwise of those that are linked or in use.
const maxCopies, maxCopiedBytes = 256, 4 << 20

// A writtenFile is a regular one among the parent's changes.
type writtenFile struct {
	names []warden.Path
	inode uint64 // that the server saw; 0 if that was the image's number
	inUse bool
}

// planCopies returns warden.Order's Inodes and Copies for the clones of a stopped parent.
func planCopies(parent *jail.Cell, held []warden.HeldFile, warn func(string)) (inodes map[uint64]warden.Path, copies [][]warden.Path) {
	inUse := map[string]bool{}
	for _, name := range parent.SharedMappings() {
		inUse[serversName(name)] = true
	}
	for _, file := range held {
		inUse[serversName(file.Name)] = true
	}
	parent.EachFile(func(_ jail.Descriptor, fd int, name string) {
		if isWritable(fd) {
			inUse[serversName(name)] = true
		}
	})

	var files []*writtenFile
	var size int64
	byInode := map[uint64]*writtenFile{}
	eachWritten(parent, func(name string, info fs.FileInfo, root *os.Root, inRoot string) {
		if isWithin(name, warden.ImageMounts...) || name == "/"+warmupPath {
			return
		}
		number := info.Sys().(*syscall.Stat_t).Ino
		file := byInode[number]
		if file == nil {
			if file = new(writtenFile); !cameWithImage(root, inRoot) {
				file.inode = number
			}
			byInode[number], files, size = file, append(files, file), size+info.Size()
		}
		file.names, file.inUse = append(file.names, warden.Path(name)), file.inUse || inUse[name]
	})

	inodes = map[uint64]warden.Path{}
	var left []warden.Path
	for _, file := range files {
		if (len(files) > maxCopies || size > maxCopiedBytes) && !file.inUse && len(file.names) == 1 {
			left = append(left, file.names[0])
			continue
		}
		if file.inode != 0 && file.inode <= warden.MaxInode {
			inodes[file.inode] = file.names[0]
		}
		copies = append(copies, file.names)
	}
	if len(left) > 0 {
		warn(fmt.Sprintf("the server has written too much for each clone to copy, so clones have %d of its files, such as %s, as they have the image's own: the inode numbers are new, "+
			"and a read-only shared mapping that a clone makes does not see later writes. If that matters for a file, keep it in /tmp", len(left), left[0]))
	}
	return inodes, copies
}

// cameWithImage reports whether the overlay made a file among its changes by copying one of the image's.
func cameWithImage(changes *os.Root, name string) bool {
	file, err := archive.Open(changes, name)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = unix.Fgetxattr(int(file.Fd()), "trusted.overlay.origin", nil)
	return err == nil
}
