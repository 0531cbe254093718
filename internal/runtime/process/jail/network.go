package jail

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// InNetwork runs f so that the sockets it opens belong to the cell's network.
// They are the only way in or out. f must open them on its own goroutine.
func (c *Cell) InNetwork(f func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		home, err := os.Open("/proc/thread-self/ns/net")
		if err == nil {
			defer home.Close()
			err = join(c.network)
		}
		if err != nil {
			runtime.UnlockOSThread()
			done <- err
			return
		}
		done <- f()
		if join(home) == nil { // a thread that cannot go home ends with this goroutine
			runtime.UnlockOSThread()
		}
	}()
	return <-done
}

func join(network *os.File) error {
	raw, err := network.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return errors.Join(controlErr, err)
}

func raiseLoopback() error {
	return configure("lo", unix.SIOCSIFFLAGS, func(r *unix.Ifreq) error {
		r.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK | unix.IFF_RUNNING)
		return nil
	})
}

// AddAddress makes an IPv4 address one of the cell's own. Each needs a label.
func (c *Cell) AddAddress(label int, addr netip.Addr) error {
	name := fmt.Sprint("lo:", label)
	return c.InNetwork(func() error {
		return errors.Join(
			configure(name, unix.SIOCSIFADDR, func(r *unix.Ifreq) error { return r.SetInet4Addr(addr.AsSlice()) }),
			configure(name, unix.SIOCSIFNETMASK, func(r *unix.Ifreq) error { return r.SetInet4Addr([]byte{255, 255, 255, 255}) }),
		)
	})
}

func configure(device string, request uint, set func(*unix.Ifreq) error) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	r, err := unix.NewIfreq(device)
	if err == nil {
		err = set(r)
	}
	if err != nil {
		return err
	}
	return unix.IoctlIfreq(fd, request, r)
}
