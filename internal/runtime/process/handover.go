package process

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// An innerListener is one of a process that stands behind a proxy.
type innerListener struct {
	jail.Descriptor
	name    string // as /proc has it
	address unix.Sockaddr
}

func (l innerListener) isOpen(cell *jail.Cell) bool {
	name, _ := os.Readlink(cell.Path(fmt.Sprintf("/proc/%d/fd/%d", l.PID, l.Number))) // fails once it is closed
	return name == l.name
}

// placeOf names what a listener has in common with the connections that it accepts.
func placeOf(address unix.Sockaddr) string {
	if local, ok := address.(*unix.SockaddrUnix); ok {
		return local.Name
	}
	return fmt.Sprint("port ", jail.AddressOf(address).Port())
}

// innerHandOver connects to each listener behind the port, and names the first at which another
// process gets the connection. A hook that the proxy passes on would reach only one of those.
func (in *instance) innerHandOver(ctx context.Context, l listeners) string {
	before := map[string]bool{}
	in.cell.EachFile(func(_ jail.Descriptor, _ int, name string) { before[name] = true })
	for _, listener := range l.inner {
		conn, err := in.dialInner(ctx, listener)
		if err != nil {
			continue // nor could the proxy
		}
		in.awaitRest(ctx, parentRestLimit)
		place, handed := placeOf(listener.address), false
		in.cell.EachFile(func(d jail.Descriptor, fd int, name string) {
			own, _ := unix.Getsockname(fd)
			handed = handed || own != nil && !before[name] && d.PID != listener.PID && placeOf(own) == place
		})
		if conn.Close(); handed {
			return place
		}
	}
	return ""
}

func (in *instance) dialInner(ctx context.Context, listener innerListener) (conn net.Conn, err error) {
	at := jail.AddressOf(listener.address)
	if at.Addr() == netip.IPv6Unspecified() {
		at = netip.AddrPortFrom(netip.IPv6Loopback(), at.Port())
	}
	network, address := "tcp", at.String()
	if local, ok := listener.address.(*unix.SockaddrUnix); ok {
		if network, address = "unix", local.Name; !strings.HasPrefix(address, "@") {
			socket, err := in.openSocket(listener.PID, local.Name)
			if err != nil {
				return nil, err
			}
			defer unix.Close(socket)
			address = fmt.Sprint("/proc/self/fd/", socket)
		}
	}
	err = in.cell.InNetwork(func() (err error) {
		conn, err = (&net.Dialer{Timeout: acceptLimit}).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// openSocket follows a name within a process's root, so that the server cannot lead the node to another's.
func (in *instance) openSocket(pid int, name string) (int, error) {
	folder := in.cell.Path(fmt.Sprint("/proc/", pid))
	if !path.IsAbs(name) {
		dir, _ := os.Readlink(folder + "/cwd") // if the process has ended, so has its root
		name = path.Join(strings.TrimPrefix(dir, warden.ImageRoot), name)
	}
	root, err := unix.Open(folder+"/root", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	return unix.Openat2(root, name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS})
}
