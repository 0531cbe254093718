package reseed

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A snapshot that forktree 0.2 published carries that version's agents, and lists the generators that its deploy
// chose to renew. This file is what its clones need. A newer snapshot lists none.

// Notes returns the files that those agents look for in /dev/forktree, where they find the seeds whose generators they renew.
func Notes(seeds []string) map[string]string {
	if len(seeds) == 0 {
		return nil
	}
	return map[string]string{"renewed": strings.Join(seeds, "\n")}
}

// A Twister is the state of one of C++'s Mersenne twisters in such a snapshot's memory, or the table of a static glibc's rand.
type Twister struct {
	Process int
	Address uint64
	Bits    int // 32 or 64, or tableBits
	Twin    int // the same for those from one seed, which stay as far apart as they are
	Rounds  int // by which it is ahead of the last of those
}

const tableBits, tableBytes, mostRounds = 31, 31 * 4, 4096

// twisterKinds has the C++ standard's parameters, by its names. libstdc++ keeps either kind's numbers in words of 64 bits.
var twisterKinds = map[int]struct {
	n, m int
	a    uint64
}{32: {624, 397, 0x9908b0df}, 64: {312, 156, 0xb5026f5aa96619e9}}

// newState takes the random bytes that a twister shares with its twins.
func (t Twister) newState(random []byte) ([]byte, error) {
	const lowBits = 1<<31 - 1
	if t.Bits == tableBits {
		return random[:tableBytes], nil
	}
	k, known := twisterKinds[t.Bits]
	if !known {
		return nil, fmt.Errorf("a generator has %d bits", t.Bits)
	}
	var x []uint64
	for word := range slices.Chunk(random[:8*k.n], 8) {
		x = append(x, binary.NativeEndian.Uint64(word)>>(64-t.Bits))
	}
	for range min(t.Rounds, mostRounds) {
		for i := range k.n {
			y := x[i]&^lowBits | x[(i+1)%k.n]&lowBits
			x[i] = x[(i+k.m)%k.n] ^ y>>1 ^ k.a*(y&1)
		}
	}
	return binary.Append(nil, binary.NativeEndian, x)
}

// RenewTwisters is for a clone that has not run yet. outerPID gives the machine's number for a process.
func RenewTwisters(twisters []Twister, outerPID func(int) (int, error)) error {
	random := map[int][]byte{}
	for _, t := range twisters {
		if random[t.Twin] == nil {
			random[t.Twin] = make([]byte, 8*twisterKinds[32].n)
			rand.Read(random[t.Twin])
		}
		state, err := t.newState(random[t.Twin])
		if err != nil {
			return err
		}
		pid, err := outerPID(t.Process)
		if err != nil {
			return err
		}
		// Unlike /proc/PID/mem, this way waits for a page that has yet to come.
		from, to := unix.Iovec{Base: &state[0], Len: uint64(len(state))}, unix.RemoteIovec{Base: uintptr(t.Address), Len: len(state)}
		if size, err := unix.ProcessVMWritev(pid, []unix.Iovec{from}, []unix.RemoteIovec{to}, 0); err != nil || size < len(state) {
			return fmt.Errorf("only %d bytes of a generator were written: %v", size, err)
		}
	}
	return nil
}
