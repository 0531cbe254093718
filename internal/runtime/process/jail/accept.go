package jail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Process is one of a cell's. Its start tells it from a later one with the same number.
type Process struct {
	PID, Parent int
	Name        string
	start       string
}

// Process returns the one that has a number inside the cell, or the zero value.
func (c *Cell) Process(pid int) Process {
	const parent, start = 1, 19 // fields after the name, which may hold anything
	stat := read(c.Path(fmt.Sprint("/proc/", pid)), "stat")
	end := strings.LastIndexByte(stat, ')')
	fields := strings.Fields(stat[end+1:])
	if len(fields) <= start {
		return Process{}
	}
	p := Process{PID: pid, Name: stat[strings.IndexByte(stat, '(')+1 : end], start: fields[start]}
	p.Parent, _ = strconv.Atoi(fields[parent])
	return p
}

// CommandLine returns a process's arguments, or none if they cannot be read.
func (c *Cell) CommandLine(pid int) []string {
	return strings.FieldsFunc(read(c.Path(fmt.Sprint("/proc/", pid)), "cmdline"), func(r rune) bool { return r == 0 })
}

// Program returns the path of the file that a process runs, or "" if that cannot be read.
func (c *Cell) Program(pid int) string {
	path, _ := os.Readlink(c.Path(fmt.Sprint("/proc/", pid, "/exe")))
	return path
}

// ID is the same for all of a process's life, and no other process of the cell ever has it.
func (p Process) ID() string { return fmt.Sprint(p.PID, "@", p.start) }

// PIDs returns the numbers inside the cell of all but the warden, in order.
func (c *Cell) PIDs() (pids []int) {
	for _, name := range list(c.Path("/proc")) {
		if pid, _ := strconv.Atoi(name); pid > 1 {
			pids = append(pids, pid)
		}
	}
	slices.Sort(pids)
	return pids
}

// Signal does nothing if the process has ended.
func (c *Cell) Signal(p Process, signal unix.Signal) {
	if folder, err := os.Open(c.Path(fmt.Sprint("/proc/", p.PID))); err == nil {
		_ = unix.PidfdSendSignal(int(folder.Fd()), signal, nil, 0)
		folder.Close()
	}
}

// ErrDropped says that the server no longer has its end of a connection.
var ErrDropped = errors.New("the server has dropped the connection")

// Holder returns the process that has the server's end of a connection to port,
// or the zero value while none has accepted it.
func (c *Cell) Holder(conn Conn, port int) (Process, error) {
	facts, err := c.sockets.facts(c, netip.AddrPortFrom(conn.server.Addr(), uint16(port)), netip.AddrPortFrom(Peer, uint16(conn.port())))
	if err == nil && facts.State != unix.BPF_TCP_ESTABLISHED && facts.State != unix.BPF_TCP_SYN_RECV {
		err = ErrDropped
	}
	if err != nil || facts.Inode == 0 {
		return Process{}, err
	}
	want := fmt.Sprintf("socket:[%d]", facts.Inode)
	holds := func(pid int) bool { return pid > 1 && hasLink(c.Path(fmt.Sprintf("/proc/%d/fd", pid)), want) }
	for _, pid := range c.PIDs() {
		if !holds(pid) {
			continue
		}
		p := c.Process(pid)
		for holds(p.Parent) { // a child has its parent's connections until it runs a program
			p = c.Process(p.Parent)
		}
		if p.PID != 0 {
			return p, nil
		}
	}
	return Process{}, nil
}

// HasClosed reports whether the server has closed its socket between two IPv4 addresses, and
// not just shut its sending half. The other end cannot tell those apart.
func (c *Cell) HasClosed(own, peer netip.AddrPort) bool {
	facts, err := c.sockets.facts(c, own, peer)
	// A socket that is still connecting is a later one, which has been given the same port.
	return err == ErrDropped || err == nil && (facts.Inode == 0 || facts.State == unix.BPF_TCP_SYN_SENT)
}

func hasLink(folder, target string) bool {
	dir, err := os.Open(folder)
	if err != nil {
		return false
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	text := make([]byte, len(target)+1)
	return slices.ContainsFunc(names, func(name string) bool {
		n, err := unix.Readlinkat(int(dir.Fd()), name, text)
		return err == nil && string(text[:n]) == target
	})
}

// port returns that of the node's end, or 0 if it is closed.
func (c Conn) port() (port int) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			own, _ := unix.Getsockname(int(fd))
			if own, ok := own.(*unix.SockaddrInet4); ok {
				port = own.Port
			}
		})
	}
	return port
}

// These are the kernel's inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg, from sock_diag(7).
type (
	socketID struct {
		Port, PeerPort [2]byte
		Address, Peer  [16]byte
		Interface      uint32
		Cookie         [2]uint32
	}
	socketQuery struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}
	socketFacts struct {
		unix.NlMsghdr
		Family, State, _, _    uint8
		ID                     socketID
		_, Unread, _, _, Inode uint32
	}
)

// facts describes the socket between two IPv4 addresses. Its inode is 0 while no process has it.
func (s *sockets) facts(c *Cell, own, peer netip.AddrPort) (facts socketFacts, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return facts, os.ErrClosed
	}
	if s.diag == nil {
		if err := c.InNetwork(func() error {
			fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
			if err == nil {
				s.diag = os.NewFile(uintptr(fd), "sock_diag")
			}
			return err
		}); err != nil {
			return facts, err
		}
	}
	anyCookie := [2]uint32{^uint32(0), ^uint32(0)}
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: anyCookie}}
	copy(query.ID.Address[:], own.Addr().AsSlice())
	copy(query.ID.Peer[:], peer.Addr().AsSlice())
	query.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.ID.Port[:], own.Port())
	binary.BigEndian.PutUint16(query.ID.PeerPort[:], peer.Port())
	// An error's message is as long as an answer, since it quotes the query.
	if err = binary.Write(s.diag, binary.NativeEndian, query); err == nil {
		err = binary.Read(s.diag, binary.NativeEndian, &facts)
	}
	if err != nil {
		return facts, err
	}
	if facts.Type != unix.SOCK_DIAG_BY_FAMILY || facts.State == unix.BPF_TCP_LISTEN {
		return facts, ErrDropped
	}
	return facts, nil
}
