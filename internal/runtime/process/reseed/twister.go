package reseed

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// C++'s mt19937 and mt19937_64 are compiled into their programs, so no agent can stand before them. But their
// state proves what it is: run backwards, all of its hundreds of words come to follow from one seed, or a few. So a deploy
// finds them in memory, and the node fills each anew in a clone, unless a second start has the same seed.

const (
	wordSize = 8 // libstdc++ keeps either kind's numbers in words of this size, with an index after them
	// mostRounds are undone, which is millions of draws. The others bound a search.
	mostRounds, mostCandidates, mostTwisters = 4096, 1024, 128
	smallSeed                                = 1 << 16 // those below are taken for constants
	lowBits                                  = 1<<31 - 1
)

// A twisterKind has the standard's parameters, by its names.
type twisterKind struct {
	w, n, m int
	a, f    uint64
}

var twisterKinds = []twisterKind{{32, 624, 397, 0x9908b0df, 1812433253}, {64, 312, 156, 0xb5026f5aa96619e9, 6364136223846793005}}

func (k twisterKind) mask() uint64 { return ^uint64(0) >> (64 - k.w) }

// unmix returns the word from which the twist made the difference of two others.
func (k twisterKind) unmix(difference uint64) uint64 {
	odd := difference >> (k.w - 1) & 1
	return ((difference^k.a*odd)<<1 | odd) & k.mask()
}

// follows reports whether seeding makes a state's word from the one before it.
func (k twisterKind) follows(x []uint64, i int) bool {
	return x[i] == (k.f*(x[i-1]^x[i-1]>>(k.w-2))+uint64(i))&k.mask()
}

// mayStart is a quick look at a state and its index. A twist leaves 31 bits that say the same as others.
func (k twisterKind) mayStart(x []uint64) bool {
	return len(x) > k.n && x[k.n] <= uint64(k.n) && x[0]&lowBits != 0 && (k.follows(x, 1) || (k.unmix(x[k.n-1]^x[k.m-1])^x[0])&lowBits == 0) && k.isFull(x)
}

func (k twisterKind) isFull(x []uint64) bool {
	return isVaried(x) && !slices.ContainsFunc(x[:k.n], func(word uint64) bool { return word == 0 || word > k.mask() })
}

// isFreshFromSequence takes a state and its index. No quick look tells one that has yet to twist.
func (k twisterKind) isFreshFromSequence(x []uint64) bool {
	return x[k.n] == uint64(k.n) && k.isFull(x) && k.isFromSequence(x, 0)
}

// isVaried turns away a table of small numbers, in which 31 bits often agree by chance. Random words show some 57 values.
func isVaried(x []uint64) bool {
	const words, least = 64, 36
	var seen [256]bool
	values := 0
	for _, word := range x[:words] {
		if high := byte(word >> 23); !seen[high] {
			seen[high], values = true, values+1
		}
	}
	return values >= least
}

// twist takes a state on to its next round.
func (k twisterKind) twist(x []uint64) {
	for i := range k.n {
		y := x[i]&^lowBits | x[(i+1)%k.n]&lowBits
		x[i] = x[(i+k.m)%k.n] ^ y>>1 ^ k.a*(y&1)
	}
}

// origin returns the first word that was made from the seed and the rounds since, or false if this is no whole state.
func (k twisterKind) origin(state []uint64) (uint64, int, bool) {
	x := slices.Clone(state[:k.n])
	for rounds := range mostRounds {
		i := 2 // the first twist loses most of the seed itself
		for i < k.n && k.follows(x, i) {
			i++
		}
		if i == k.n || rounds > 0 && k.isFromSequence(x, lowBits) {
			return x[1], rounds, true
		}
		for i = k.n - 1; i >= 0; i-- {
			x[i] = k.unmix(x[i]^x[(i+k.m)%k.n])&^lowBits | k.unmix(x[(i+k.n-1)%k.n]^x[(i+k.m-1)%k.n])&lowBits
		}
	}
	return 0, 0, false
}

func (k twisterKind) isSmall(origin uint64) bool {
	for seed := range uint64(smallSeed) {
		if k.follows([]uint64{seed, origin}, 1) {
			return true
		}
	}
	return false
}

// A Twister is one such generator in a server's memory.
type Twister struct {
	Process int
	Address uint64
	Bits    int
	Seed    uint64 `json:"-"` // the same for the same seed
	Twin    int    // the same for those from one seed, which stay as far apart as they are
	Rounds  int    `json:",omitempty"` // by which it is ahead of the last of those
	index   uint64 // of its next number in that round
}

// HasCopyThatLags reports whether two from one seed have drawn different amounts. The one behind
// may be kept to replay what the other drew, or to draw ids, or be a dead temporary.
func HasCopyThatLags(twisters []Twister) bool {
	return slices.ContainsFunc(twisters, func(a Twister) bool {
		return slices.ContainsFunc(twisters, func(b Twister) bool {
			return a.Process == b.Process && a.Twin == b.Twin && (a.Rounds != b.Rounds || a.index != b.index)
		})
	})
}

type twisterSearch struct {
	found      []Twister
	candidates int
}

// FindTwisters takes the server's /proc. It skips a process that it cannot read, as one that has ended.
func FindTwisters(proc string, pids []int) []Twister {
	var s twisterSearch
	for _, pid := range pids {
		folder := fmt.Sprintf("%s/%d/", proc, pid)
		static := isStatic(folder)
		eachWrittenRun(folder, func(address uint64, words []uint64) {
			if s.look(pid, address, words); static {
				s.lookForTables(pid, address, words)
			}
		})
	}
	last := map[int]int{}
	for _, t := range s.found {
		if rounds, known := last[t.Twin]; !known || t.Rounds < rounds {
			last[t.Twin] = t.Rounds
		}
	}
	for i, t := range s.found {
		s.found[i].Rounds -= last[t.Twin]
	}
	return s.found
}

func (s *twisterSearch) look(pid int, address uint64, words []uint64) {
	for _, k := range twisterKinds {
		for i := 0; i+k.n < len(words); i++ {
			if words[i+k.n] > uint64(k.n) || words[i+1] == 0 || s.candidates >= mostCandidates || len(s.found) >= mostTwisters {
				continue
			}
			fresh := k.isFreshFromSequence(words[i:])
			if !fresh && !k.mayStart(words[i:]) {
				continue
			}
			s.candidates++
			t := Twister{Process: pid, Address: address + uint64(i)*wordSize, Bits: k.w, index: words[i+k.n]}
			known := slices.ContainsFunc(s.found, func(o Twister) bool { return o.Process == pid && o.Address == t.Address })
			origin, rounds, whole := words[i+1], 0, fresh
			if !fresh {
				origin, rounds, whole = k.origin(words[i:])
			}
			if whole && !known && !k.isSmall(origin) {
				t.Seed, t.Rounds = origin, rounds
				s.found = append(s.found, t)
				s.found[len(s.found)-1].Twin = slices.IndexFunc(s.found, func(o Twister) bool { return o.Seed == origin && o.Bits == k.w })
			}
		}
	}
}

// eachWrittenRun reads the private pages that a process has written, in parts that overlap by more than a state.
func eachWrittenRun(folder string, use func(address uint64, words []uint64)) {
	const pagesAtOnce, overlap = 256, 2
	const present, swapped, ofAFile = 1 << 63, 1 << 62, 1 << 61
	table, _ := os.Open(folder + "pagemap") // a nil file fails each read
	memory, _ := os.Open(folder + "mem")
	defer func() { table.Close(); memory.Close() }()
	page := uint64(os.Getpagesize())
	raw, entries, words := make([]byte, pagesAtOnce*page), make([]uint64, pagesAtOnce), make([]uint64, pagesAtOnce*page/wordSize)
	read := func(file *os.File, into []uint64, offset uint64) []uint64 {
		size, _ := file.ReadAt(raw[:len(into)*wordSize], int64(offset))
		for i := range size / wordSize {
			into[i] = binary.NativeEndian.Uint64(raw[i*wordSize:])
		}
		return into[:size/wordSize]
	}
	for _, area := range writtenAreas(folder) {
		start, end := area[0], area[1]
		for at := start; at < end; at += (pagesAtOnce - overlap) * page {
			pages := read(table, entries[:min(pagesAtOnce, (end-at)/page)], at/page*wordSize)
			for first, i := 0, 0; i <= len(pages); i++ {
				if i < len(pages) && pages[i]&(present|swapped) != 0 && pages[i]&ofAFile == 0 {
					continue
				}
				if address := at + uint64(first)*page; i > first {
					use(address, read(memory, words[:uint64(i-first)*page/wordSize], address))
				}
				first = i + 1
			}
		}
	}
}

// writtenAreas joins mappings that touch, since a program's variables lie in two.
func writtenAreas(folder string) (areas [][2]uint64) {
	const mostMapped = 64 << 30 // a larger one is mostly a reservation
	maps, _ := os.ReadFile(folder + "smaps")
	var start, end uint64
	var access string
	for line := range strings.Lines(string(maps)) {
		if size, found := strings.CutPrefix(line, "Anonymous:"); !found {
			if line[0] < 'A' || line[0] > 'Z' {
				fmt.Sscanf(line, "%x-%x %s", &start, &end, &access)
			}
		} else if access != "rw-p" || strings.TrimSpace(size) == "0 kB" || end-start > mostMapped {
			continue
		} else if last := len(areas) - 1; last >= 0 && areas[last][1] == start {
			areas[last][1] = end
		} else {
			areas = append(areas, [2]uint64{start, end})
		}
	}
	return areas
}

func (k twisterKind) randomState() (x []uint64) {
	raw := make([]byte, k.n*wordSize)
	rand.Read(raw)
	for word := range slices.Chunk(raw, wordSize) {
		x = append(x, binary.NativeEndian.Uint64(word)&k.mask())
	}
	return x
}

// newState takes those that its twins have had, and adds its own.
func (t Twister) newState(states map[int][]uint64) ([]byte, error) {
	if t.Bits == tableBits {
		table := make([]byte, tableWords*wordSize/2)
		rand.Read(table)
		return table, nil
	}
	i := slices.IndexFunc(twisterKinds, func(k twisterKind) bool { return k.w == t.Bits })
	if i < 0 {
		return nil, fmt.Errorf("a generator has %d bits", t.Bits)
	}
	k := twisterKinds[i]
	if len(states[t.Twin]) != k.n {
		states[t.Twin] = k.randomState()
	}
	words := slices.Clone(states[t.Twin])
	for range min(t.Rounds, mostRounds) {
		k.twist(words)
	}
	return binary.Append(nil, binary.NativeEndian, words)
}

// RenewTwisters is for a clone that has not run yet. outerPID gives the machine's number for a process.
func RenewTwisters(twisters []Twister, outerPID func(int) (int, error)) error {
	states := map[int][]uint64{}
	for _, t := range twisters {
		state, err := t.newState(states)
		if err != nil {
			return err
		}
		pid, err := outerPID(t.Process)
		if err != nil {
			return err
		}
		// Unlike /proc/PID/mem, this way waits for a page that has yet to come.
		size, err := unix.ProcessVMWritev(pid, []unix.Iovec{{Base: &state[0], Len: uint64(len(state))}}, []unix.RemoteIovec{{Base: uintptr(t.Address), Len: len(state)}}, 0)
		if err != nil || size < len(state) {
			return fmt.Errorf("only %d bytes of a generator were written: %v", size, err)
		}
	}
	return nil
}
