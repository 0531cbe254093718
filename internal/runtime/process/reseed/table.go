package reseed

import (
	"bytes"
	"os"
	"slices"
)

// No library can be preloaded into a static program. But glibc's rand keeps a table that proves what it is,
// as a twister's state does, and a structure that points to it. It is listed and renewed with the twisters.

const (
	tableBits                   = 31 // in place of a twister's width
	tableWords, tableSeparation = 31, 3
	tableKind                   = tableWords<<32 | 3 // as the structure's fourth word has them
	mostTableDraws              = 1 << 22
)

// isStatic takes a process's folder in /proc.
func isStatic(folder string) bool {
	maps, err := os.ReadFile(folder + "maps")
	return err == nil && !bytes.Contains(maps, []byte("/libc.so")) && !bytes.Contains(maps, []byte("/libc-"))
}

// lookForTables finds each random_data: its front, rear, table, kind, separation and end.
func (s *twisterSearch) lookForTables(pid int, address uint64, words []uint64) {
	const halfSize, size = wordSize / 2, tableWords * wordSize / 2
	for i := 3; i+2 < len(words) && s.candidates < mostCandidates && len(s.found) < mostTwisters; i++ {
		if words[i] != tableKind {
			continue
		}
		front, start, end, length := words[i-3], words[i-1], words[i+2], uint64(len(words))*wordSize
		if end-start != size || front-start >= size || length < size || start-address > length-size ||
			slices.ContainsFunc(s.found, func(o Twister) bool { return o.Process == pid && o.Address == start }) {
			continue
		}
		s.candidates++
		var table [tableWords]uint32
		for j := range table {
			half := (start-address)/halfSize + uint64(j)
			table[j] = uint32(words[half/2] >> (half % 2 * 32))
		}
		if seed, whole := seedOfTable(table, int((front-start)/halfSize)); whole && seed >= smallSeed {
			s.found = append(s.found, Twister{Process: pid, Address: start, Bits: tableBits, Seed: uint64(seed), Twin: len(s.found)})
		}
	}
}

// seedOfTable undoes draws until each word follows from the one before it, as seeding makes them.
func seedOfTable(x [tableWords]uint32, front int) (seed uint32, whole bool) {
	const factor, modulus = 16807, 1<<31 - 1
	for range mostTableDraws {
		i := 1
		for front == tableSeparation && i < tableWords && int64(x[i]) == (int64(int32(x[i-1]))*factor%modulus+modulus)%modulus {
			i++
		}
		if i == tableWords {
			return x[0], true
		}
		front = (front + tableWords - 1) % tableWords
		x[front] -= x[(front+tableWords-tableSeparation)%tableWords]
	}
	return 0, false
}
