package reseed

import (
	"math/rand/v2"
	"testing"
)

// twisted returns a state and its index after some rounds, by the standard's definition.
func twisted(k twisterKind, seed uint64, rounds int) []uint64 {
	x := make([]uint64, k.n+1)
	x[0], x[k.n] = seed, uint64(k.n)
	for i := 1; i < k.n; i++ {
		x[i] = (k.f*(x[i-1]^x[i-1]>>(k.w-2)) + uint64(i)) & k.mask()
	}
	for step := range rounds * k.n {
		i := step % k.n
		y := x[i]&^lowBits | x[(i+1)%k.n]&lowBits
		x[i] = x[(i+k.m)%k.n] ^ y>>1 ^ k.a*(y&1)
	}
	return x
}

// What a program has written over a dead generator must not be taken for a part of it.
func TestTwisterIsFoundOnlyIfEachWordIsItsOwn(t *testing.T) {
	count := func(words []uint64) int {
		var s twisterSearch
		s.look(1, 0, words)
		return len(s.found)
	}
	for _, k := range twisterKinds {
		for _, rounds := range []int{0, 1, 100} {
			if whole, small := count(twisted(k, 0x12345678, rounds)), count(twisted(k, 5489, rounds)); whole != 1 || small != 0 {
				t.Errorf("with %d bits, after %d rounds, found %d and %d", k.w, rounds, whole, small)
			}
			for _, i := range []int{0, 1, 2, k.m, k.n - 2, k.n - 1} {
				x := twisted(k, 0x12345678, rounds)
				if x[i] = 0x7654321; count(x) != 0 {
					t.Errorf("with %d bits, after %d rounds, word %d may be another's", k.w, rounds, i)
				}
			}
		}
	}
}

func TestHalfAWordOverADeadTwisterIsNotTakenForItsOwn(t *testing.T) {
	for _, rounds := range []int{0, 1, 100} {
		var s twisterSearch
		x := twisted(twisterKinds[0], 0x12345678, rounds)
		x[0] |= 1 << 63
		if s.look(1, 0, x); len(s.found) > 0 {
			t.Errorf("after %d rounds, an int beside the first number would be overwritten", rounds)
		}
	}
}

func TestCopyThatLagsIsToldFromOneThatKeepsUp(t *testing.T) {
	k := twisterKinds[0]
	for rounds, want := range map[int]bool{0: true, 1: false} {
		var s twisterSearch
		s.look(1, 0, append(twisted(k, 0x12345678, rounds), twisted(k, 0x12345678, 1)...))
		if len(s.found) != 2 || HasCopyThatLags(s.found) != want {
			t.Errorf("after %d rounds and 1, found %v", rounds, s.found)
		}
	}
}

// Each candidate costs thousands of rounds, and the search ends at mostCandidates.
func TestTableOfSmallNumbersHidesNoTwister(t *testing.T) {
	table, random := make([]uint64, 1<<20), rand.New(rand.NewPCG(1, 2))
	for i := range table {
		table[i] = 1 + random.Uint64N(100)
	}
	var s twisterSearch
	s.look(1, 0, append(table, twisted(twisterKinds[1], 0x12345678, 1)...))
	if len(s.found) != 1 || s.candidates > 8 {
		t.Errorf("found %d among %d candidates", len(s.found), s.candidates)
	}
}

func TestTwisterFromASequenceIsFoundOnlyIfEachWordIsItsOwn(t *testing.T) {
	spreadOut := spread([mostSequence + 1]uint32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
	for _, k := range twisterKinds {
		x := append(make([]uint64, k.n), uint64(k.n))
		for i, half := range spreadOut {
			x[i*32/k.w] |= uint64(half) << (i * 32 % k.w)
		}
		for rounds := range 3 {
			var s twisterSearch
			if s.look(1, 0, x); len(s.found) != 1 || s.found[0].Rounds != rounds {
				t.Errorf("with %d bits, after %d rounds, found %v", k.w, rounds, s.found)
			}
			for i := range k.n {
				x[i] ^= 1 << (i % k.w)
				if rounds == 0 && k.isFreshFromSequence(x) || rounds == 1 && i%50 == 0 && k.mayStart(x) && isWhole(k, x) {
					t.Errorf("with %d bits, after %d rounds, word %d may be another's", k.w, rounds, i)
				}
				x[i] ^= 1 << (i % k.w)
			}
			k.twist(x)
		}
	}
}

func isWhole(k twisterKind, x []uint64) bool {
	_, _, whole := k.origin(x)
	return whole
}
