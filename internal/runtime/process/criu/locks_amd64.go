package criu

import "golang.org/x/sys/unix"

const syscallInstruction = "\x0f\x05"

func setCall(r *unix.PtraceRegs, instruction, number, a, b, c uint64) {
	const noRestart = ^uint64(0)
	r.Rip, r.Orig_rax, r.Rax, r.Rdi, r.Rsi, r.Rdx = instruction, noRestart, number, a, b, c
}

func callResult(r *unix.PtraceRegs) int64 { return int64(r.Rax) }
