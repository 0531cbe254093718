// Package rootfs holds the files of a container image in a form that can travel
// inside a snapshot: one run of contents, and an index that is read in place. It
// serves them to the kernel through FUSE, so nothing is unpacked and a clone can
// start while most of them are still on their way.
//
// Layers are applied to a tree in memory, never to a folder, so no name or link
// in one can reach the machine's own files.
package rootfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MaxBytes bounds the contents of all layers together. Every node that runs the
	// function keeps the files in memory.
	MaxBytes = 16 << 30
	maxNodes = 2_000_000
	maxLinks = 40 // followed in one path, as in Linux
)

// A node is a file of any kind. Hard links share one.
type node struct {
	number   uint32 // of its inode; 0 until it has been in an index
	mode     uint32 // with the kind, as in stat
	uid, gid uint32
	modified time.Time

	source       io.ReaderAt // of a regular file's contents
	offset, size int64
	target       string           // of a symbolic link
	children     map[string]*node // of a folder

	layer int // the last that wrote to it, or beneath it
}

func (n *node) is(kind uint32) bool { return n.mode&unix.S_IFMT == kind }

func (n *node) contents() *io.SectionReader { return io.NewSectionReader(n.source, n.offset, n.size) }

func (n *node) names() []string { return slices.Sorted(maps.Keys(n.children)) }

// A Tree is a root folder that is being put together. Names are taken from its
// root, and symbolic links resolve inside it.
type Tree struct {
	root     *node
	layer    int    // the number of the one being applied
	nodes    int    // made so far
	numbers  uint32 // inode numbers used up
	layers   []layerSpan
	linkedIn map[fileName]int // the layer that made each hard link, whose file may be older

	spool   *os.File // new contents wait here until the tree is written
	spooled int64
	kept    io.ReaderAt // contents that Write leaves where they are
	keptEnd int64
}

// NewTree returns an empty tree, which may fill the spool from its start.
func NewTree(spool *os.File) *Tree {
	t := &Tree{linkedIn: map[fileName]int{}, spool: spool}
	t.root = t.newFolder()
	return t
}

func (t *Tree) newFolder() *node {
	t.nodes++
	return &node{mode: unix.S_IFDIR | 0o755, modified: time.Unix(0, 0), children: map[string]*node{}, layer: t.layer}
}

// walk returns the node at a name, through every link. With create it makes missing
// folders, and marks those on the way as part of the present layer.
func (t *Tree) walk(name string, create bool) (*node, error) {
	trail, err := t.trail(name, create)
	if err != nil {
		return nil, err
	}
	return trail[len(trail)-1].node, nil
}

// RealPath returns the absolute path without links that a name leads to.
func (t *Tree) RealPath(name string) (string, error) {
	trail, err := t.trail(name, false)
	real := "/"
	for _, step := range trail {
		real = path.Join(real, step.name)
	}
	return real, err
}

type namedNode struct {
	*node
	name string
}

// trail is walk, and also returns the folders from the root down.
func (t *Tree) trail(name string, create bool) ([]namedNode, error) {
	trail := []namedNode{{node: t.root}}
	links, linked := 0, 0 // linked counts the steps ahead that come from links
	for steps := strings.Split(name, "/"); len(steps) > 0; {
		step, here, viaLink := steps[0], trail[len(trail)-1], linked > 0
		steps, linked = steps[1:], max(linked-1, 0)
		next := here.children[step]
		switch {
		case step == "" || step == ".":
			continue
		case !here.is(unix.S_IFDIR):
			return nil, unix.ENOTDIR
		case step == "..":
			trail = trail[:max(len(trail)-1, 1)]
			continue
		case next == nil && !create:
			return nil, os.ErrNotExist
		case next == nil && viaLink:
			return nil, errors.New("its path goes through a symbolic link that leads to nothing in the image")
		case next == nil:
			next = t.newFolder()
			here.children[step] = next
		case next.is(unix.S_IFLNK):
			if links++; links > maxLinks {
				return nil, unix.ELOOP
			}
			// A layer that was made from a real folder names each file by its real path.
			if create && !viaLink && next.layer == t.layer {
				return nil, fmt.Errorf("its path goes through a symbolic link to %q that the same layer has made", next.target)
			}
			if path.IsAbs(next.target) {
				trail = trail[:1]
			}
			ahead := strings.Split(next.target, "/")
			steps, linked = append(ahead, steps...), linked+len(ahead)
			continue
		}
		if trail = append(trail, namedNode{next, step}); create {
			next.layer = t.layer
		}
	}
	return trail, nil
}

// parent returns the folder that a clean name lies in, made if need be.
func (t *Tree) parent(name string) (*node, error) {
	dir, err := t.walk(path.Dir(name), true)
	if err == nil && !dir.is(unix.S_IFDIR) {
		err = unix.ENOTDIR
	}
	return dir, err
}

// store copies a regular file's contents to the spool.
func (t *Tree) store(n *node, contents io.Reader, size int64) error {
	if size > MaxBytes-t.spooled {
		return fmt.Errorf("with its %d bytes the image would hold over %d GiB", size, MaxBytes>>30)
	}
	n.source, n.offset, n.size = t.spool, t.spooled, size
	t.spooled += size
	_, err := io.CopyN(io.NewOffsetWriter(t.spool, n.offset), contents, size)
	return err
}

// ReadFile returns a small regular file.
func (t *Tree) ReadFile(name string) ([]byte, error) {
	const most = 16 << 20
	n, err := t.walk(name, false)
	if err == nil && (!n.is(unix.S_IFREG) || n.size > most) {
		err = errors.New("not a regular file of a sensible size")
	}
	if err != nil {
		return nil, fmt.Errorf("the image's %s: %w", name, err)
	}
	return io.ReadAll(n.contents())
}

// WriteFile puts a file that all can read in place of whatever has its name.
func (t *Tree) WriteFile(name string, contents []byte) error {
	t.layer++
	dir, err := t.parent(name)
	if err != nil {
		return fmt.Errorf("the image's %s: %w", name, err)
	}
	n := &node{mode: unix.S_IFREG | 0o644, modified: time.Unix(0, 0)}
	dir.children[path.Base(name)] = n
	return t.store(n, bytes.NewReader(contents), int64(len(contents)))
}

// MkdirAll makes a folder, unless the name leads to one.
func (t *Tree) MkdirAll(name string) error {
	t.layer++
	if _, err := t.parent(path.Join(name, "file")); err != nil {
		return fmt.Errorf("the image's %s: %w", name, err)
	}
	return nil
}

// MountPoint makes each step of a clean path a real folder, since a mount would follow a link.
func (t *Tree) MountPoint(name string) {
	dir := t.root
	for step := range strings.SplitSeq(strings.TrimPrefix(name, "/"), "/") {
		if n := dir.children[step]; n == nil || !n.is(unix.S_IFDIR) {
			dir.children[step] = t.newFolder()
		}
		dir = dir.children[step]
	}
}

// Remove takes a name away, if it exists.
func (t *Tree) Remove(name string) {
	if dir, err := t.walk(path.Dir(name), false); err == nil {
		delete(dir.children, path.Base(name))
	}
}

// Chown gives every file to one user and group.
func (t *Tree) Chown(uid, gid uint32) {
	t.root.visit("", func(_ string, n *node) {
		if n.uid, n.gid = uid, gid; n.is(unix.S_IFDIR) {
			n.mode |= 0o700 // root, whom the owner stands in for, needs no permission
		}
	})
}

// EachFile calls f with the whole path of each regular file.
func (t *Tree) EachFile(f func(name string, contents *io.SectionReader)) {
	var walk func(name string, n *node)
	walk = func(name string, n *node) {
		if n.is(unix.S_IFREG) {
			f(name, n.contents())
		}
		for _, child := range n.names() {
			walk(name+"/"+child, n.children[child])
		}
	}
	walk("", t.root)
}

// visit calls f for a node and all beneath it, in the order of their names.
func (n *node) visit(name string, f func(name string, n *node)) {
	f(name, n)
	for _, child := range n.names() {
		n.children[child].visit(child, f)
	}
}
