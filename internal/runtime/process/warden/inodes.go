package warden

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"unicode/utf8"

	"golang.org/x/sys/unix"
)

// MaxInode bounds the numbers of Order.Inodes. Each one before takes some microseconds to use up.
const MaxInode = 20000

// A Path is absolute. JSON would replace what is not UTF-8, so such a one is written in quotes.
type Path string

func (p Path) MarshalText() ([]byte, error) {
	if utf8.ValidString(string(p)) {
		return []byte(p), nil
	}
	return strconv.AppendQuote(nil, string(p)), nil
}

func (p *Path) UnmarshalText(text []byte) error {
	name, err := strconv.Unquote(string(text))
	if err != nil {
		name = string(text)
	}
	*p = Path(name)
	return nil
}

// keepInodes copies files of the image into the cell's changes, where they get the inode
// numbers that they had in the parent. SQLite stops writing to a database whose number
// has changed. The overlay must not be mounted yet.
func keepInodes(names map[uint64]Path) error {
	// A tmpfs numbers its files in turn, so all are made before any of their folders.
	files := map[string]*os.File{}
	for _, number := range slices.Sorted(maps.Keys(names)) {
		file, err := createNumbered(number)
		if err != nil {
			return err
		}
		defer file.Close()
		files[string(names[number])] = file
	}
	for name, file := range files {
		original, err := os.OpenInRoot(ImageFiles, "."+name)
		if err != nil {
			return err
		}
		defer original.Close()
		_, err = io.Copy(file, original)
		err = errors.Join(err, os.MkdirAll(ImageChanges+path.Dir(name), 0o700),
			unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, ImageChanges+name, unix.AT_SYMLINK_FOLLOW))
		for ; err == nil && name != "/"; name = path.Dir(name) {
			err = copyAttributes(name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyUp has the mounted overlay copy each file that keepInodes has not, and joins its names again.
func copyUp(files [][]Path) error {
	for _, names := range files {
		file, err := os.OpenFile(ImageRoot+string(names[0]), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		file.Close()
		for _, other := range names[1:] {
			name := string(other)
			if err := errors.Join(os.Remove(ImageRoot+name), os.Link(file.Name(), ImageRoot+name), copyAttributes(path.Dir(name))); err != nil {
				return err
			}
		}
	}
	return nil
}

func createNumbered(number uint64) (*os.File, error) {
	for {
		var stat unix.Stat_t
		fd, err := unix.Open(changesMount, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
		if err != nil {
			return nil, err
		}
		if err := unix.Fstat(fd, &stat); err != nil || stat.Ino >= number {
			return os.NewFile(uintptr(fd), changesMount), err
		}
		unix.Close(fd)
	}
}

// copyAttributes gives a name among the changes the owner, mode and times that it has in the image.
func copyAttributes(name string) error {
	var stat unix.Stat_t
	if err := unix.Lstat(ImageFiles+name, &stat); err != nil {
		return err
	}
	name = ImageChanges + name
	return errors.Join(unix.Chown(name, int(stat.Uid), int(stat.Gid)), unix.Chmod(name, stat.Mode&0o7777), unix.UtimesNano(name, []unix.Timespec{stat.Atim, stat.Mtim}))
}
