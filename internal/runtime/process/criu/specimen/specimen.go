// Package specimen is the server on which a machine's CRIU is tried. It is this
// same binary, started under another name, and has what real servers have:
// threads, a listening socket and a heap. It checks itself for each connection.
package specimen

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// Path is the argv[0] that makes the binary a specimen.
	Path = "/app/forktree-specimen"
	Port = 8080
	// Sound is its answer if nothing is amiss. Any other says what is.
	Sound = "ok"

	heapBytes, heapFilling = 1 << 20, 0xa5
	// The commands of membarrier.
	barrier, registerBarrier = 1 << 3, 1 << 4
)

func init() {
	if len(os.Args) == 1 && os.Args[0] == Path {
		fmt.Fprintln(os.Stderr, serve())
		os.Exit(1)
	}
}

func serve() error {
	heap, err := unix.Mmap(-1, 0, heapBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	copy(heap, bytes.Repeat([]byte{heapFilling}, heapBytes))
	hasBarrier := membarrier(registerBarrier)

	// Each answer needs a second thread to have survived.
	runtime.LockOSThread()
	asked, answers := make(chan struct{}), make(chan string)
	go func() {
		runtime.LockOSThread()
		for range asked {
			switch {
			case bytes.Count(heap, []byte{heapFilling}) != heapBytes:
				answers <- "the process's memory has changed"
			case hasBarrier && !membarrier(barrier):
				answers <- "the process has lost its registration for membarrier"
			default:
				answers <- Sound
			}
		}
	}()

	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err == nil {
		err = errors.Join(unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.Bind(listener, &unix.SockaddrInet4{Port: Port}), unix.Listen(listener, 1))
	}
	for err == nil || err == unix.EINTR {
		var conn int
		if conn, _, err = unix.Accept(listener); err == nil {
			asked <- struct{}{}
			_, err = unix.Write(conn, []byte(<-answers))
			unix.Close(conn)
		}
	}
	return err
}

func membarrier(command uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MEMBARRIER, command, 0, 0)
	return errno == 0
}
