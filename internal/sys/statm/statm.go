// Package statm reads how much memory a process has.
package statm

import (
	"bytes"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A Gauge stays open, since opening costs many times what a reading does.
type Gauge struct{ fd int }

// Open takes a process's number, or "self".
func Open(process string) (Gauge, error) {
	path := "/proc/" + process + "/statm"
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return Gauge{fd}, os.NewSyscallError("open "+path, err)
}

// Close is its last use.
func (g Gauge) Close() { unix.Close(g.fd) }

// PrivateBytes is the resident memory that no file backs. It is 0 if the process is gone, or Open has failed.
func (g Gauge) PrivateBytes() int64 {
	var buffer [128]byte
	n, err := unix.Pread(g.fd, buffer[:], 0)
	if err != nil {
		return 0
	}
	var pages [3]int64 // mapped, resident, shared
	rest := buffer[:n]
	for i := range pages {
		var field []byte
		field, rest, _ = bytes.Cut(rest, []byte(" "))
		pages[i], _ = strconv.ParseInt(string(field), 10, 64)
	}
	return (pages[1] - pages[2]) * int64(os.Getpagesize())
}
