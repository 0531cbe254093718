package egress

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/ebpf"
)

// A host's address is one of the function's own. A server that listens on all its addresses
// would so answer its own calls to a host on the same port, and leave that port to no gate.
// So gates listen out of the way, and a BPF program picks the listener for each connection to a
// host's address: the route's gate, or none. See the kernel's prog_sk_lookup.

// maxSteered bounds an instance's routes.
const maxSteered = 4096

// isSteered takes a route's address, and is false for those at which a server does mean itself.
func isSteered(addr netip.Addr) bool {
	bytes := addr.As4()
	return bytes[0] != 127 || bytes[1] == namedNet || bytes[1] == wildcardNet
}

// asideAddress is where the nth gate listens. No server wants that port.
func asideAddress(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, asideNet, byte(n >> 8), byte(n)}), 1)
}

// A steering is the program's table, and its hold on the network.
type steering struct{ table, link *os.File }

// A steeringKey is a route's address as the program is given it.
type steeringKey struct {
	Address [4]byte
	Port    uint32
}

// Check reports whether this machine can steer connections. It attaches the program to no network.
func Check() error {
	s, program, err := loadSteering(nil)
	if err != nil {
		return err
	}
	s.close()
	return program.Close()
}

// newSteering must run in the function's network.
func newSteering(routes []Route) (*steering, error) {
	s, program, err := loadSteering(routes)
	if err != nil {
		return nil, err
	}
	defer program.Close()
	network, err := os.Open("/proc/thread-self/ns/net")
	if err == nil {
		defer network.Close()
		s.link, err = ebpf.Object(unix.BPF_LINK_CREATE, &struct{ Program, Target, Attachment uint32 }{uint32(program.Fd()), uint32(network.Fd()), unix.BPF_SK_LOOKUP})
	}
	if err != nil {
		s.close()
		return nil, fmt.Errorf("steering connections to allowed hosts: %w", err)
	}
	return s, nil
}

func loadSteering(routes []Route) (_ *steering, program *os.File, err error) {
	s := &steering{}
	defer func() {
		if err != nil {
			s.close()
			err = fmt.Errorf("steering connections to allowed hosts, for which a node needs CAP_BPF and CONFIG_BPF_SYSCALL: %w", err)
		}
	}()
	table := struct{ Type, KeyBytes, ValueBytes, Entries uint32 }{unix.BPF_MAP_TYPE_SOCKHASH, uint32(binary.Size(steeringKey{})), 8, maxSteered}
	if s.table, err = ebpf.Object(unix.BPF_MAP_CREATE, &table); err != nil {
		return nil, nil, err
	}
	program, err = ebpf.Load(unix.BPF_PROG_TYPE_SK_LOOKUP, unix.BPF_SK_LOOKUP, steeringProgram(int32(s.table.Fd()), routes))
	return s, program, err
}

// lead sends an address's connections to a listener, until that is closed.
func (s *steering) lead(from netip.AddrPort, to *net.TCPListener) error {
	err := net.ErrClosed
	control(s.table, func(table int) {
		control(to, func(fd int) {
			_, err = ebpf.Call(unix.BPF_MAP_UPDATE_ELEM, &struct {
				Table uint64
				Key   *steeringKey
				Value *uint64
				Flags uint64
			}{uint64(table), &steeringKey{from.Addr().As4(), uint32(from.Port())}, new(uint64(fd)), unix.BPF_ANY})
		})
	})
	return err
}

func (s *steering) close() {
	s.link.Close()
	s.table.Close()
}

func steeringProgram(table int32, routes []Route) []ebpf.Instruction {
	const (
		r0, r1, r2, r3, lookup, socket, stack = 0, 1, 2, 3, 6, 7, 10 // registers
		family, protocol, address, port       = 8, 12, 40, 60        // offsets into bpf_sk_lookup
		find, release, assign                 = 1, 86, 124           // the kernel's functions
		drop, pass                            = 0, 1
	)
	op := ebpf.Op
	move := func(to, from uint8) ebpf.Instruction {
		return op(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_X, to, from, 0, 0)
	}
	set := func(to uint8, value int32) ebpf.Instruction { return op(unix.BPF_ALU64|unix.BPF_MOV, to, 0, 0, value) }
	load := func(size uint8, offset int16) ebpf.Instruction {
		return op(unix.BPF_LDX|unix.BPF_MEM|size, r2, lookup, offset, 0)
	}
	store := func(offset int16) ebpf.Instruction {
		return op(unix.BPF_STX|unix.BPF_MEM|unix.BPF_W, stack, r2, offset, 0)
	}
	skipIf := func(register, test uint8, value int32, count int16) ebpf.Instruction {
		return op(unix.BPF_JMP|test, register, 0, count, value)
	}
	call := func(function int32) ebpf.Instruction { return op(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, function) }
	exit := op(unix.BPF_JMP|unix.BPF_EXIT, 0, 0, 0, 0)
	begin := []ebpf.Instruction{
		move(lookup, r1),
		// Leave alone all but TCP over IPv4.
		load(unix.BPF_W, family), skipIf(r2, unix.BPF_JEQ, unix.AF_INET, 2), set(r0, pass), exit,
		load(unix.BPF_W, protocol), skipIf(r2, unix.BPF_JEQ, unix.IPPROTO_TCP, 2), set(r0, pass), exit,
		load(unix.BPF_W, address),
	}
	// Leave alone an address that is no host's, such as the instance's own. Each match skips the rest of these.
	choose := []ebpf.Instruction{
		load(unix.BPF_B, address), skipIf(r2, unix.BPF_JNE, 127, 3),
		load(unix.BPF_B, address+1), skipIf(r2, unix.BPF_JEQ, namedNet, 3), skipIf(r2, unix.BPF_JEQ, wildcardNet, 2), set(r0, pass), exit,
	}
	for _, route := range routes {
		if host := route.Inside.Addr(); !host.IsLoopback() {
			choose = slices.Insert(choose, 0, op(unix.BPF_JMP32|unix.BPF_JEQ, r2, 0, int16(len(choose)), int32(binary.NativeEndian.Uint32(host.AsSlice()))))
		}
	}
	return slices.Concat(begin, choose, []ebpf.Instruction{
		// Look the address up, and refuse the connection if it has no gate.
		load(unix.BPF_W, address), store(-8), load(unix.BPF_W, port), store(-4),
		op(unix.BPF_LD|unix.BPF_IMM|unix.BPF_DW, r1, unix.BPF_PSEUDO_MAP_FD, 0, table), {},
		move(r2, stack), op(unix.BPF_ALU64|unix.BPF_ADD, r2, 0, 0, -8), call(find),
		skipIf(r0, unix.BPF_JNE, 0, 2), set(r0, drop), exit,
		// Give it to the gate.
		move(socket, r0), move(r1, lookup), move(r2, socket), set(r3, 0), call(assign),
		move(r1, socket), call(release), set(r0, pass), exit,
	})
}
