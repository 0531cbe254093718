package pgpool

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/ebpf"
)

// PostgreSQL has no limit on its wait for the rest of a COPY or a batch, so the node has it send TCP's probes meanwhile.
// A frozen node's kernel would answer those. So a filter lets them in only while the node keeps noting the time.

const pulsePause, frozenAfter = 250 * time.Millisecond, time.Second

// pulseFilter is nil on a node that may not use BPF.
var pulseFilter = sync.OnceValue(func() *os.File {
	table, err := ebpf.Object(unix.BPF_MAP_CREATE, &struct{ Type, KeyBytes, ValueBytes, Entries uint32 }{unix.BPF_MAP_TYPE_ARRAY, 4, 8, 1})
	if err != nil {
		return nil
	}
	filter, err := ebpf.Load(unix.BPF_PROG_TYPE_SOCKET_FILTER, 0, pulseProgram(int32(table.Fd())))
	if err != nil || beat(table) != nil {
		table.Close()
		filter.Close()
		return nil
	}
	go func() {
		for range time.Tick(pulsePause) {
			_ = beat(table) // it has worked, and allocates nothing in the kernel's table
		}
	}()
	return filter
})

// beat notes until when the node counts as running.
func beat(table *os.File) error {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every kernel has it
	_, err := ebpf.Call(unix.BPF_MAP_UPDATE_ELEM, &struct {
		Table uint64
		Key   *uint32
		Value *int64
	}{uint64(table.Fd()), new(uint32), new(now.Nano() + int64(frozenAfter))})
	return err
}

// pulseProgram drops the segments that have no data, once the table's time has passed.
func pulseProgram(table int32) []ebpf.Instruction {
	const (
		r0, r1, r2, segment, now, stack = 0, 1, 2, 6, 7, 10 // registers
		find, clock                     = 1, 5              // the kernel's functions
		headerWords                     = 12                // the offset in a segment of the byte whose upper half has them
	)
	op := ebpf.Op
	return []ebpf.Instruction{
		op(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_X, segment, r1, 0, 0),
		op(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, clock),
		op(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_X, now, r0, 0, 0),
		// Find the table's time, and keep the segment if that has not passed.
		op(unix.BPF_ST|unix.BPF_MEM|unix.BPF_W, stack, 0, -4, 0),
		op(unix.BPF_LD|unix.BPF_IMM|unix.BPF_DW, r1, unix.BPF_PSEUDO_MAP_FD, 0, table), {},
		op(unix.BPF_ALU64|unix.BPF_MOV|unix.BPF_X, r2, stack, 0, 0),
		op(unix.BPF_ALU64|unix.BPF_ADD, r2, 0, 0, -4),
		op(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, find),
		op(unix.BPF_JMP|unix.BPF_JEQ, r0, 0, 9, 0),
		op(unix.BPF_LDX|unix.BPF_MEM|unix.BPF_DW, r0, r0, 0, 0),
		op(unix.BPF_JMP|unix.BPF_JGT|unix.BPF_X, r0, now, 7, 0),
		// Keep it too if it is longer than its header.
		op(unix.BPF_LD|unix.BPF_ABS|unix.BPF_B, 0, 0, 0, headerWords),
		op(unix.BPF_ALU64|unix.BPF_RSH, r0, 0, 0, 4),
		op(unix.BPF_ALU64|unix.BPF_MUL, r0, 0, 0, 4),
		op(unix.BPF_LDX|unix.BPF_MEM|unix.BPF_W, r1, segment, 0, 0),
		op(unix.BPF_JMP|unix.BPF_JGT|unix.BPF_X, r1, r0, 2, 0),
		// Drop it.
		op(unix.BPF_ALU|unix.BPF_MOV, r0, 0, 0, 0), op(unix.BPF_JMP|unix.BPF_EXIT, 0, 0, 0, 0),
		// Keep it.
		op(unix.BPF_ALU|unix.BPF_MOV, r0, 0, 0, -1), op(unix.BPF_JMP|unix.BPF_EXIT, 0, 0, 0, 0),
	}
}

// showFreezes puts the filter on the session's socket, or takes it off. Without it, probes still find a node that is cut off.
func (s *session) showFreezes(on bool) {
	if s.filtered == on || !s.window.isTCP() || pulseFilter() == nil {
		return
	}
	option := unix.SO_DETACH_BPF
	if s.filtered = on; on {
		option = unix.SO_ATTACH_BPF
	}
	s.window.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, int(pulseFilter().Fd())) })
}
