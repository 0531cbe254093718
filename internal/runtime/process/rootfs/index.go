package rootfs

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"sort"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// An Index describes every file. A node's first clone waits for it, so it is used
// as it is, without being parsed:
//
//	number of inodes (4 bytes) | number of entries (4) | inodes | entries | names and links' targets
//
// Inodes are numbered from 1, the root. A folder's entries lie together, sorted by name.
// Only Tree.Write makes one, and it reaches other nodes in a verified snapshot.
type Index []byte

type inode struct {
	Mode, UID, GID, Links uint32
	// Start and Size say where a file's contents are, a folder's entries or a link's target.
	Start, Size int64
	Seconds     int64 // with Nanos, when it was modified
	Nanos       uint32
	Parent      uint32 // of a folder
}

type entry struct{ NameStart, NameSize, Inode uint32 }

const (
	rootInode                      = 1
	headSize, inodeSize, entrySize = 8, 48, 12
)

var order = binary.LittleEndian

func (x Index) entriesStart() int64 { return headSize + inodeSize*int64(order.Uint32(x)) }

func (x Index) text(start, size int64) []byte {
	return x[x.entriesStart()+entrySize*int64(order.Uint32(x[4:]))+start:][:size]
}

func (x Index) inode(number uint64) (in inode) {
	_, _ = binary.Decode(x[headSize+inodeSize*(number-1):], order, &in) // it has a fixed size
	return in
}

// entry returns the kth name in a folder, and its inode's number.
func (x Index) entry(folder inode, k int) (name []byte, number uint64) {
	e := x[x.entriesStart()+entrySize*(folder.Start+int64(k)):]
	return x.text(int64(order.Uint32(e)), int64(order.Uint32(e[4:]))), uint64(order.Uint32(e[8:]))
}

// lookup returns 0 for a name that the folder lacks.
func (x Index) lookup(folder inode, name string) uint64 {
	k := sort.Search(int(folder.Size), func(k int) bool {
		found, _ := x.entry(folder, k)
		return string(found) >= name
	})
	if k < int(folder.Size) {
		if found, number := x.entry(folder, k); string(found) == name {
			return number
		}
	}
	return 0
}

// Tree returns a tree to change, whose files keep their inode numbers and their
// places in contents. It may fill the spool from its start.
func (x Index) Tree(contents *io.SectionReader, spool *os.File) *Tree {
	t := &Tree{spool: spool, kept: contents, keptEnd: contents.Size(), numbers: order.Uint32(x)}
	loaded := map[uint64]*node{}
	var load func(number uint64) *node
	load = func(number uint64) *node {
		if n := loaded[number]; n != nil {
			return n
		}
		in := x.inode(number)
		n := &node{number: uint32(number), mode: in.Mode, uid: in.UID, gid: in.GID, modified: time.Unix(in.Seconds, int64(in.Nanos))}
		switch loaded[number] = n; {
		case n.is(unix.S_IFREG):
			n.source, n.offset, n.size = contents, in.Start, in.Size
		case n.is(unix.S_IFLNK):
			n.target = string(x.text(in.Start, in.Size))
		case n.is(unix.S_IFDIR):
			n.children = make(map[string]*node, in.Size)
			for k := range int(in.Size) {
				name, child := x.entry(in, k)
				n.children[string(name)] = load(child)
			}
		}
		return n
	}
	t.root = load(rootInode)
	return t
}

// Write appends the contents that are new to w, which follows any that the tree
// was loaded with, and returns the index of all. The tree is then used up.
//
// Each layer's files lie together, in chunks of their own. So images with a layer in common have those chunks in common.
func (t *Tree) Write(w io.Writer) (Index, error) {
	type file struct {
		name string
		*node
	}
	byLayer := make([][]file, len(t.layers)+1) // the last is for files that came with none
	t.root.visit("", func(name string, n *node) {
		if n.number == 0 {
			t.numbers++
			n.number = t.numbers
		}
		if n.is(unix.S_IFREG) && n.source != t.kept {
			layer := sort.Search(len(t.layers), func(i int) bool { return n.offset < t.layers[i].spooled })
			byLayer[layer] = append(byLayer[layer], file{name, n})
		}
	})
	out := &layout{w: bufio.NewWriterSize(w, 1<<20), end: t.keptEnd}
	for layer, files := range byLayer {
		start := out.end
		for _, f := range files {
			if f.source != t.kept { // as it is under a second name
				f.offset, f.source = out.append(f.name, f.contents()), t.kept
			}
		}
		if layer < len(t.layers) {
			out.endChunk()
			t.layers[layer].start, t.layers[layer].end = start, out.end
		}
	}
	return t.index(), cmp.Or(out.err, out.w.Flush())
}

// A layerSpan says where the contents that came with one layer are.
type layerSpan struct {
	spooled    int64 // their end in the spool
	start, end int64 // once they are written
}

// Extent says where Write has put the files of the nth layer that was applied.
func (t *Tree) Extent(n int) (start, end int64) { return t.layers[n].start, t.layers[n].end }

func (t *Tree) index() Index {
	inodes := make([]inode, t.numbers)
	inodes[0].Parent = rootInode
	var entries []entry
	var text []byte
	t.root.visit("", func(_ string, n *node) {
		in := &inodes[n.number-1]
		in.Mode, in.UID, in.GID, in.Seconds, in.Nanos = n.mode, n.uid, n.gid, n.modified.Unix(), uint32(n.modified.Nanosecond())
		switch in.Links++; {
		case n.is(unix.S_IFREG):
			in.Start, in.Size = n.offset, n.size
		case n.is(unix.S_IFLNK):
			in.Start, in.Size, text = int64(len(text)), int64(len(n.target)), append(text, n.target...)
		case n.is(unix.S_IFDIR):
			in.Start, in.Size, in.Links = int64(len(entries)), int64(len(n.children)), 2
			for _, name := range n.names() {
				child := n.children[name]
				entries, text = append(entries, entry{uint32(len(text)), uint32(len(name)), child.number}), append(text, name...)
				if child.is(unix.S_IFDIR) {
					inodes[child.number-1].Parent = n.number
					in.Links++
				}
			}
		}
	})
	x := order.AppendUint32(order.AppendUint32(nil, uint32(len(inodes))), uint32(len(entries)))
	x, _ = binary.Append(x, order, inodes) // these have fixed sizes
	x, _ = binary.Append(x, order, entries)
	return append(x, text...)
}

// A layout puts files one after another. Some begin a new chunk, chosen by what they
// are and not by where they come. A change to one file then leaves the chunks after
// the next such file as they were, and revisions can share them.
type layout struct {
	w   *bufio.Writer
	end int64
	err error // the first
}

// A large file begins a chunk, and so does one in cutEvery of the others. Each wastes
// half a chunk on average, which comes to about 3% of either kind.
const largeFile, cutEvery = 16 * snapshot.ChunkSize, 128

func (l *layout) endChunk() {
	padding := -l.end & (snapshot.ChunkSize - 1)
	_, _ = l.w.Write(make([]byte, padding)) // Flush reports it
	l.end += padding
}

func (l *layout) append(name string, contents *io.SectionReader) (offset int64) {
	identity := order.AppendUint64([]byte(name), uint64(contents.Size())) // names alone repeat too often
	if contents.Size() >= largeFile || crc32.ChecksumIEEE(identity)%cutEvery == 0 {
		l.endChunk()
	}
	offset = l.end
	l.end += contents.Size()
	_, err := io.CopyN(struct{ io.Writer }{l.w}, contents, contents.Size()) // hiding ReadFrom, which would bypass the buffer
	l.err = cmp.Or(l.err, err)
	return offset
}
