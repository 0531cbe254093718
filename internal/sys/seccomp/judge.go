package seccomp

import (
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// AlwaysAllows reports whether somebody else's filter lets a call through, whatever its
// arguments and address. Where it cannot tell, it says no.
func AlwaysAllows(program []bpf.RawInstruction, call uint32) bool {
	// A state is a place in the program, with the accumulator if that is known. Only the call's
	// number and the architecture are, so there are at most three states to an instruction.
	type state struct {
		at    int
		value uint32
		known bool
	}
	seen := map[state]bool{}
	for ahead := []state{{}}; len(ahead) > 0; {
		s := ahead[len(ahead)-1]
		if ahead = ahead[:len(ahead)-1]; seen[s] {
			continue
		}
		if seen[s] = true; s.at >= len(program) {
			return false
		}
		skip := func(count int) { ahead = append(ahead, state{s.at + 1 + count, s.value, s.known}) }
		const classBits, operationBits = 0x07, 0xf0
		switch op := program[s.at]; {
		case op.Op == unix.BPF_RET|unix.BPF_K:
			if action := op.K & unix.SECCOMP_RET_ACTION_FULL; action != unix.SECCOMP_RET_ALLOW && action != unix.SECCOMP_RET_LOG {
				return false
			}
		case op.Op&classBits == unix.BPF_RET:
			return false
		case op.Op == unix.BPF_JMP|unix.BPF_JA:
			skip(int(op.K))
		case op.Op&classBits == unix.BPF_JMP:
			taken, understood := map[uint16]bool{
				unix.BPF_JEQ: s.value == op.K, unix.BPF_JGT: s.value > op.K, unix.BPF_JGE: s.value >= op.K, unix.BPF_JSET: s.value&op.K != 0,
			}[op.Op&operationBits]
			sure := understood && s.known && op.Op&unix.BPF_X == 0
			if taken || !sure {
				skip(int(op.Jt))
			}
			if !taken || !sure {
				skip(int(op.Jf))
			}
		default:
			s.value, s.known = 0, false
			if op.Op == unix.BPF_LD|unix.BPF_W|unix.BPF_ABS {
				s.value, s.known = map[Word]uint32{number: call, arch: native}[Word(op.K)], Word(op.K) == number || Word(op.K) == arch
			}
			skip(0)
		}
	}
	return true
}
