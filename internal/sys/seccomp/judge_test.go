package seccomp

import (
	"slices"
	"testing"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

func TestFilterIsJudgedForEveryArgumentAndAddress(t *testing.T) {
	const call = 7
	deny := Fail(0)
	for name, c := range map[string]struct {
		filter Rule
		allows bool
	}{
		"other calls":         {slices.Concat(On(call+1, deny), On(call-1, deny, Argument(0).Is(1))), true},
		"other architectures": {when(deny, Test{arch, bpf.JumpNotEqual, native}), true},
		"a table":             {slices.Concat(Table(append(slices.Repeat([]Action{deny}, call), Allow)), Always(deny)), true},
		"the call":            {On(call, deny), false},
		"by an argument":      {On(call, deny, Argument(2).Is(1)), false},
		"by its address":      {when(deny, AddressLow.Below(1<<20)), false},
		"a trap":              {On(call, unix.SECCOMP_RET_TRAP), false},
		"by arithmetic": {Rule{
			bpf.LoadAbsolute{Size: 4}, bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: 1}, bpf.JumpIf{Val: call + 1, SkipFalse: 1}, bpf.RetConstant{},
		}, false},
		"a computed action": {Rule{bpf.LoadConstant{Val: uint32(deny)}, bpf.RetA{}}, false},
	} {
		program, err := bpf.Assemble(slices.Concat(c.filter, Always(Allow)))
		if err != nil || AlwaysAllows(program, call) != c.allows {
			t.Errorf("%s: want %v (%v)", name, c.allows, err)
		}
	}
}
