package criu

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// This file is about what CRIU leaves out of a checkpoint without saying so.

// socketOptions are those that some version of CRIU loses, by level. A listener
// hands most of them to the connections that it accepts.
var socketOptions = map[int][]int{
	unix.SOL_SOCKET: {unix.SO_PRIORITY, unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS, unix.SO_RXQ_OVFL, unix.SO_ZEROCOPY, unix.SO_MAX_PACING_RATE},
	unix.SOL_TCP: {
		unix.TCP_NODELAY, unix.TCP_CORK, unix.TCP_DEFER_ACCEPT, unix.TCP_FASTOPEN, unix.TCP_MAXSEG, unix.TCP_USER_TIMEOUT, unix.TCP_NOTSENT_LOWAT,
		unix.TCP_SYNCNT, unix.TCP_LINGER2, unix.TCP_WINDOW_CLAMP, unix.TCP_CONGESTION, unix.TCP_INQ, unix.TCP_SAVE_SYN,
	},
	unix.SOL_UDP: {unix.UDP_SEGMENT, unix.UDP_GRO},
	unix.SOL_IP: {
		unix.IP_TOS, unix.IP_TTL, unix.IP_PKTINFO, unix.IP_RECVERR, unix.IP_RECVTOS, unix.IP_RECVTTL, unix.IP_MTU_DISCOVER,
		unix.IP_MULTICAST_TTL, unix.IP_MULTICAST_LOOP,
	},
	unix.SOL_IPV6: {
		unix.IPV6_TCLASS, unix.IPV6_UNICAST_HOPS, unix.IPV6_RECVPKTINFO, unix.IPV6_RECVERR, unix.IPV6_RECVTCLASS, unix.IPV6_MTU_DISCOVER,
		unix.IPV6_MULTICAST_HOPS, unix.IPV6_MULTICAST_LOOP,
	},
}

// kernelsChoices are those of them that the kernel sets as it makes a TCP connection.
var kernelsChoices = map[int][]int{
	unix.SOL_TCP: {unix.TCP_MAXSEG, unix.TCP_WINDOW_CLAMP}, unix.SOL_IP: {unix.IP_MULTICAST_TTL}, unix.SOL_IPV6: {unix.IPV6_MULTICAST_HOPS},
}

// A SocketOption is one that the server has set.
type SocketOption struct {
	jail.Descriptor
	Level, Name int
	Value       []byte
}

// readUnsaved returns the options that clones must be given, or refuses a server
// that has something which they cannot be. The server must be stopped.
func readUnsaved(cell *jail.Cell, loops []LoopEnd) (options []SocketOption, err error) {
	var semaphore bool
	cell.EachFile(func(d jail.Descriptor, fd int, name string) {
		if strings.HasPrefix(name, "socket:") && err == nil {
			err = cell.InNetwork(func() error {
				set, err := changedOptions(d, fd, loops)
				options = append(options, set...)
				return err
			})
		} else if name == "anon_inode:[timerfd]" {
			_ = unix.TimerfdGettime(fd, &unix.ItimerSpec{}) // so that one with a tick waiting shows when its next is due
		} else if name == "anon_inode:[eventfd]" {
			info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd))
			semaphore = semaphore || bytes.Contains(info, []byte("eventfd-semaphore: 1")) // shown since Linux 6.5
		}
	})
	if err != nil {
		return nil, fmt.Errorf("reading a socket's options: %w", err)
	}
	if semaphore {
		return nil, errors.New("CRIU would make a plain counter of the server's eventfd with EFD_SEMAPHORE; it must close that before it reports ready")
	}
	return options, nil
}

// changedOptions compares a socket with a new one of the same network.
func changedOptions(d jail.Descriptor, fd int, loops []LoopEnd) (options []SocketOption, err error) {
	family, familyErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	kind, kindErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err := errors.Join(familyErr, kindErr); err != nil || family != unix.AF_INET && family != unix.AF_INET6 {
		return nil, err
	}
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	connected := err == nil && info.State != unix.BPF_TCP_LISTEN && info.Segs_out+info.Segs_in > 0
	if connected && !slices.ContainsFunc(loops, func(end LoopEnd) bool { return slices.Contains(end.Held, d) }) {
		return nil, nil // it is dead in a clone
	}
	fresh, err := unix.Socket(family, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fresh)
	for _, level := range slices.Sorted(maps.Keys(socketOptions)) { // IP_TOS changes SO_PRIORITY, so must come first
		for _, name := range socketOptions[level] {
			if connected && slices.Contains(kernelsChoices[level], name) {
				continue
			}
			if value := readOption(fd, level, name); !bytes.Equal(value, readOption(fresh, level, name)) {
				options = append(options, SocketOption{d, level, name, value})
			}
		}
	}
	return options, nil
}

// readOption returns nil for an option that the socket does not have.
func readOption(fd, level, name int) []byte {
	value, size := make([]byte, 16), uint32(16)
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(level), uintptr(name), uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return nil
	}
	return value[:size]
}

// setOptions gives them to a clone that has not run yet.
func setOptions(cell *jail.Cell, options []SocketOption) (err error) {
	if len(options) == 0 {
		return nil
	}
	left := len(options)
	cell.EachFile(func(d jail.Descriptor, fd int, _ string) {
		for _, o := range options {
			if o.Descriptor != d {
				continue
			}
			left--
			if failure := unix.SetsockoptString(fd, o.Level, o.Name, string(o.Value)); failure != nil {
				err = fmt.Errorf("this node's kernel refuses option %d:%d of the server's socket: %w", o.Level, o.Name, failure)
			}
		}
	})
	if err == nil && left > 0 {
		err = errors.New("the clone's sockets cannot be reached to set their options; the node may be out of descriptors")
	}
	return err
}

// checkIPC refuses a server with System V objects, which belong to its namespace
// and not to its processes.
func checkIPC(cell *jail.Cell) error {
	kinds, err := cell.IPCObjects()
	if err != nil || len(kinds) == 0 {
		return err
	}
	return fmt.Errorf("clones would not have the server's System V objects (%s); it must remove them before it reports ready, "+
		"or use POSIX shared memory and semaphores", strings.Join(kinds, ", "))
}
