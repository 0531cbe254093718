package rootfs

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// How a layer deletes a file of those beneath it, and all that a folder held.
const whiteoutPrefix, opaqueName = ".wh.", ".wh..wh..opq"

// Real layers shrink to a fifth or so. A layer may unpack to freeBytes, and to
// maxExpansion times its own size beyond that.
const freeBytes, maxExpansion = 256 << 20, 100

// standardDevices are in many base images, and hidden by every container's own /dev.
var standardDevices = []string{"dev/null", "dev/zero", "dev/full", "dev/random", "dev/urandom", "dev/tty", "dev/console", "dev/ptmx"}

// Apply adds a layer, given as a tar file. packedBytes is its size as it was stored.
func (t *Tree) Apply(layer io.Reader, packedBytes int64) error {
	t.layer++
	defer func() { t.layers = append(t.layers, layerSpan{spooled: t.spooled}) }()
	limit := freeBytes + min(packedBytes, MaxBytes)*maxExpansion
	bomb := fmt.Errorf("its %d bytes unpack to over %d MB, so it is taken for a decompression bomb", packedBytes, limit>>20)
	unpacked := &io.LimitedReader{R: layer, N: limit}
	for in, room := tar.NewReader(unpacked), limit; ; {
		header, err := in.Next()
		if err == io.EOF {
			// A layer's digest is checked only at its very end.
			if _, err = io.Copy(io.Discard, unpacked); unpacked.N > 0 {
				return err
			}
		}
		if unpacked.N <= 0 {
			return bomb
		}
		if err != nil {
			return fmt.Errorf("reading its tar file: %w", err)
		}
		if room -= header.Size; room < 0 { // the holes of a sparse file are never read
			return fmt.Errorf("%.200q: %w", header.Name, bomb)
		}
		if err := t.add(header, in); err != nil {
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
	}
}

// clean returns a name from the root. Many tools begin theirs with a slash.
func clean(name string) (string, error) {
	name = path.Clean(strings.TrimLeft(name, "/"))
	steps := strings.Split(name, "/")
	if steps[0] == ".." {
		return "", errors.New("the path escapes from the image's root")
	}
	if len(name) >= unix.PathMax || slices.ContainsFunc(steps, func(step string) bool { return len(step) > unix.NAME_MAX }) {
		return "", unix.ENAMETOOLONG
	}
	return name, nil
}

func (t *Tree) add(header *tar.Header, contents io.Reader) error {
	name, err := clean(header.Name)
	isDevice := header.Typeflag == tar.TypeChar && slices.Contains(standardDevices, name)
	if err != nil || isDevice || header.Typeflag == tar.TypeXGlobalHeader {
		return err
	}
	if t.nodes++; t.nodes > maxNodes {
		return fmt.Errorf("the image has over %d files", maxNodes)
	}
	dir, err := t.parent(name)
	if err != nil {
		return err
	}
	base := path.Base(name)
	if base == opaqueName {
		t.dropEarlier(dir)
		return nil
	}
	if hidden, ok := strings.CutPrefix(base, whiteoutPrefix); ok {
		if n := dir.children[hidden]; n != nil && t.isNew(dir, hidden) {
			t.dropEarlier(n)
		} else {
			delete(dir.children, hidden)
		}
		return nil
	}
	n, err := t.makeNode(header, contents)
	if err != nil {
		return err
	}
	if header.Typeflag == tar.TypeLink {
		t.linkedIn[fileName{dir, base}] = t.layer
		return t.attach(dir, base, n)
	}
	return t.place(dir, base, n)
}

// A fileName is one name of a file.
type fileName struct {
	dir  *node
	name string
}

// isNew reports whether the present layer has made a name that exists, or written beneath it.
func (t *Tree) isNew(dir *node, name string) bool {
	linkedIn, isLink := t.linkedIn[fileName{dir, name}]
	return dir.children[name].layer == t.layer || isLink && linkedIn == t.layer
}

func (t *Tree) place(dir *node, name string, n *node) error {
	n.layer = t.layer
	return t.attach(dir, name, n)
}

// attach keeps what a folder holds if another folder takes its name.
func (t *Tree) attach(dir *node, name string, n *node) error {
	old := dir.children[name]
	if name == "." {
		old = dir
	}
	switch {
	case old != nil && old.is(unix.S_IFDIR) && n.is(unix.S_IFDIR):
		n.number, n.children = old.number, old.children
		*old = *n
	case name == ".":
		return errors.New("the root must be a folder")
	default:
		dir.children[name] = n
	}
	return nil
}

// dropEarlier removes from a folder what the present layer has not put there.
func (t *Tree) dropEarlier(dir *node) {
	maps.DeleteFunc(dir.children, func(name string, n *node) bool {
		t.dropEarlier(n)
		return !t.isNew(dir, name)
	})
}

func (t *Tree) makeNode(header *tar.Header, contents io.Reader) (*node, error) {
	if min(header.Uid, header.Gid) < 0 || max(header.Uid, header.Gid) >= math.MaxUint32 {
		return nil, errors.New("its owner's number is out of range")
	}
	n := &node{mode: uint32(header.Mode & 0o7777), uid: uint32(header.Uid), gid: uint32(header.Gid), modified: header.ModTime}
	switch header.Typeflag {
	case tar.TypeReg, tar.TypeGNUSparse:
		n.mode |= unix.S_IFREG
		return n, t.store(n, contents, header.Size)
	case tar.TypeDir:
		n.mode, n.children = n.mode|unix.S_IFDIR, map[string]*node{}
	case tar.TypeFifo:
		n.mode |= unix.S_IFIFO
	case tar.TypeSymlink:
		if n.mode, n.target = unix.S_IFLNK|0o777, header.Linkname; n.target == "" || len(n.target) >= unix.PathMax {
			return nil, errors.New("the symbolic link's target is empty or too long")
		}
	case tar.TypeLink:
		return t.linked(header.Linkname)
	case tar.TypeChar, tar.TypeBlock:
		return nil, errors.New("it is a device, which an image may not hold")
	default:
		return nil, fmt.Errorf("its kind, %q, is unknown", header.Typeflag)
	}
	return n, nil
}

// linked returns the target of a hard link.
func (t *Tree) linked(target string) (*node, error) {
	name, err := clean(target)
	if err != nil {
		return nil, fmt.Errorf("it is a hard link to %.200q: %w", target, err)
	}
	if dir, err := t.walk(path.Dir(name), false); err == nil {
		if n := dir.children[path.Base(name)]; n != nil && !n.is(unix.S_IFDIR) {
			return n, nil
		}
	}
	return nil, fmt.Errorf("it is a hard link to %.200q, which is not a file of the image", target)
}
