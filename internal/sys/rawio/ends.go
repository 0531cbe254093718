package rawio

import (
	"encoding/binary"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Connect is connect(2) in IPv4, for a socket that does not block.
func Connect(fd int, host [4]byte, port int) error {
	to := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: host}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&to.Port))[:], uint16(port))
	if _, _, errno := unix.RawSyscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&to)), unsafe.Sizeof(to)); errno != 0 {
		return errno
	}
	return nil
}

// CloseWrite shuts a socket's sending half.
func CloseWrite(socket *os.File) error {
	var errno syscall.Errno
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { _, _, errno = unix.RawSyscall(unix.SYS_SHUTDOWN, fd, unix.SHUT_WR, 0) })
	}
	if err != nil || errno == 0 {
		return err
	}
	return os.NewSyscallError("shutdown", errno)
}
