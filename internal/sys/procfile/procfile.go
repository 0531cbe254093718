// Package procfile reads the small files of /proc with the fewest system calls. Package os
// also asks each file's size and offers it to the poller, and a clone's start reads hundreds.
package procfile

import (
	"io/fs"
	"strings"

	"golang.org/x/sys/unix"
)

const partBytes = 4 << 10

// A Folder is an open one.
type Folder int

// Anywhere is the folder for absolute paths. It needs no Close.
const Anywhere Folder = unix.AT_FDCWD

// Open returns a folder within this one.
func (f Folder) Open(name string) (Folder, error) {
	fd, err := f.open(name, unix.O_DIRECTORY)
	return Folder(fd), err
}

// Close must follow an Open that succeeded.
func (f Folder) Close() { unix.Close(int(f)) }

// Names may be called once for each Open.
func (f Folder) Names() (names []string, err error) {
	var buffer [partBytes]byte
	for {
		if n, err := unix.Getdents(int(f), buffer[:]); n > 0 {
			_, _, names = unix.ParseDirent(buffer[:n], -1, names)
		} else if err != unix.EINTR {
			return names, err
		}
	}
}

// Read returns all of a file.
func (f Folder) Read(name string) (string, error) {
	fd, err := f.open(name, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	var text strings.Builder
	var buffer [partBytes]byte
	for {
		if n, err := unix.Read(fd, buffer[:]); n > 0 {
			text.Write(buffer[:n])
		} else if err != unix.EINTR {
			return text.String(), err
		}
	}
}

func (f Folder) open(name string, flags int) (int, error) {
	for {
		if fd, err := unix.Openat(int(f), name, unix.O_RDONLY|unix.O_CLOEXEC|flags, 0); err == nil {
			return fd, nil
		} else if err != unix.EINTR {
			return -1, &fs.PathError{Op: "open", Path: name, Err: err}
		}
	}
}
