// Package archive carries folders as tar files: folders, regular files and
// symbolic links, with their modes and times. Neither direction can be led
// outside its folder by a name or a link.
package archive

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"
)

// Pack writes what is under the named folders of root. It leaves out sockets,
// pipes and devices. amend, unless nil, may change each header.
func Pack(w io.Writer, root *os.Root, amend func(*tar.Header), folders ...string) error {
	out := tar.NewWriter(w)
	for _, folder := range folders {
		err := fs.WalkDir(root.FS(), folder, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || name == "." || entry.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
				return err
			}
			return packEntry(out, root, name, amend)
		})
		if err != nil {
			return err
		}
	}
	return out.Close()
}

func packEntry(out *tar.Writer, root *os.Root, name string, amend func(*tar.Header)) error {
	info, err := root.Lstat(name)
	if err != nil {
		return err
	}
	header := &tar.Header{Name: name, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime().Truncate(time.Second)}
	switch {
	case info.IsDir():
		header.Typeflag = tar.TypeDir
	case info.Mode().IsRegular():
		header.Typeflag, header.Size = tar.TypeReg, info.Size()
	default:
		header.Typeflag = tar.TypeSymlink
		if header.Linkname, err = root.Readlink(name); err != nil {
			return err
		}
	}
	if amend != nil {
		amend(header)
	}
	if err := out.WriteHeader(header); err != nil || header.Size == 0 {
		return err
	}
	file, err := root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyN(out, file, header.Size)
	return err
}

// Unpack is the inverse of Pack. What it makes belongs to owner, as user and
// group, unless that is negative. It replaces no file.
func Unpack(r io.Reader, root *os.Root, owner int) error {
	u := unpacker{root: root, owner: owner, buffer: make([]byte, 128<<10)}
	defer u.leave()
	for in := tar.NewReader(r); ; {
		header, err := in.Next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if err := u.make(header, in); err != nil {
			return fmt.Errorf("unpacking %s: %w", header.Name, err)
		}
	}
}

// An unpacker keeps the folder of the last entry open. A node's first clone
// waits for it, and node_modules has thousands of files.
type unpacker struct {
	root   *os.Root
	owner  int
	buffer []byte
	dir    *os.File
	dirOf  string
}

func (u *unpacker) leave() {
	if u.dir != nil {
		u.dir.Close()
	}
}

func (u *unpacker) make(header *tar.Header, content io.Reader) (err error) {
	if !fs.ValidPath(header.Name) || header.Name == "." {
		return errors.New("the name is not a plain relative path")
	}
	parent, name := path.Dir(header.Name), path.Base(header.Name)
	if parent != u.dirOf {
		u.leave()
		if u.dir, err = u.root.Open(parent); err != nil {
			return err
		}
		u.dirOf = parent
	}
	dir, mode := int(u.dir.Fd()), uint32(header.Mode&0o777)
	switch header.Typeflag {
	case tar.TypeSymlink:
		err = unix.Symlinkat(header.Linkname, dir, name)
	case tar.TypeDir:
		if err = unix.Mkdirat(dir, name, mode); err == nil {
			err = unix.Fchmodat(dir, name, mode, 0)
		}
	case tar.TypeReg:
		err = u.write(dir, name, mode, header, content)
	default:
		err = errors.New("it is not a folder, a regular file or a symbolic link")
	}
	if err == nil && u.owner >= 0 {
		err = unix.Fchownat(dir, name, u.owner, u.owner, unix.AT_SYMLINK_NOFOLLOW)
	}
	return err
}

func (u *unpacker) write(dir int, name string, mode uint32, header *tar.Header, content io.Reader) error {
	fd, err := unix.Openat(dir, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, mode)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), name)
	defer file.Close()
	if _, err := io.CopyBuffer(struct{ io.Writer }{file}, content, u.buffer); err != nil { // hiding ReadFrom, which would allocate
		return err
	}
	at := unix.Timespec{Sec: header.ModTime.Unix()}
	return errors.Join(unix.Fchmod(fd, mode), unix.UtimesNanoAt(dir, name, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW))
}
