package rootfs

import (
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// EachPart visits every regular file, once for each chunk of the contents that has a part of it.
func (x Index) EachPart(visit func(chunk int, name string, offset, size int64)) {
	var walk func(name string, in inode)
	walk = func(name string, in inode) {
		switch in.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
			for k := range int(in.Size) {
				child, number := x.entry(in, k)
				walk(name+"/"+string(child), x.inode(number))
			}
		case unix.S_IFREG:
			for at := in.Start; at < in.Start+in.Size; {
				chunk := at / snapshot.ChunkSize
				end := min(in.Start+in.Size, (chunk+1)*snapshot.ChunkSize)
				visit(int(chunk), name, at-in.Start, end-at)
				at = end
			}
		}
	}
	walk("", x.inode(rootInode))
}
