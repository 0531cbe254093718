package criu

import "golang.org/x/sys/unix"

const syscallInstruction = "\x01\x00\x00\xd4" // svc 0

func setCall(r *unix.PtraceRegs, instruction, number, a, b, c uint64) {
	r.Pc, r.Regs[8], r.Regs[0], r.Regs[1], r.Regs[2] = instruction, number, a, b, c
}

func callResult(r *unix.PtraceRegs) int64 { return int64(r.Regs[0]) }
