package reseed

// A seed_seq spreads its numbers over a twister's state in two passes, which the C++ standard gives. The second can
// be undone, and so can each step of the first that took none of the numbers. That gives what the first steps made,
// and from those a state that is the sequence's own comes out again word for word.

const (
	// The standard's n, p, q and t for the 624 halves or words of either twister, and its constants.
	seqWords, seqP, seqQ, seqT = 624, 306, 317, 11
	seqFill                    = 0x8b8b8b8b
	firstFactor, firstInverse  = 1664525, 4276115653
	lastFactor, lastInverse    = 1566083941, 1786162797
	// The steps after mostSequence take no number of a sequence that is short enough to be found.
	mostSequence = seqT - 1
)

type sequenceState [seqWords]uint32

func (x *sequenceState) at(k int) *uint32 { return &x[(k+seqWords)%seqWords] }

// fold is its own inverse.
func fold(word uint32) uint32 { return word ^ word>>27 }

// isFromSequence reports whether a seed_seq made the state. lost are the bits of its first word that cannot be compared.
func (k twisterKind) isFromSequence(state []uint64, lost uint32) bool {
	var x sequenceState
	for i := range x {
		x[i] = uint32(state[i*32/k.w] >> (i * 32 % k.w))
	}
	start, found := x.firstSteps()
	if !found {
		return false
	}
	made := spread(start)
	made[0] = made[0]&^lost | x[0]&lost
	return made == x
}

// firstSteps returns what the steps that may have taken a number made. It reads only words that the first does not affect.
func (x sequenceState) firstSteps() (start [mostSequence + 1]uint32, found bool) {
	for k := seqWords - 1; k >= 0; k-- {
		made := x[k]
		*x.at(k + seqP) ^= made + uint32(k)
		*x.at(k + seqQ) ^= made
		x[k] = fold((made+uint32(k))*lastInverse) - *x.at(k + seqP) - *x.at(k - 1)
	}
	const window = 100
	var made [window + seqT + 1]uint32
	for k := window; k < len(made); k++ { // two later steps have added to each
		made[k] = x[k] - (x[k+seqWords-seqP] - uint32(k+seqWords-seqP)) - x[k+seqWords-seqQ]
	}
	for k := len(made) - 1; k >= seqT; k-- {
		earlier := (fold((made[k]-uint32(k))*firstInverse) ^ seqFill ^ made[k-1]) - seqFill
		if k-seqT == window && earlier != made[window] {
			return start, false
		}
		made[k-seqT] = earlier
	}
	return [len(start)]uint32(made[:]), true
}

// spread makes both passes.
func spread(start [mostSequence + 1]uint32) (x sequenceState) {
	for k := range x {
		x[k] = seqFill
	}
	for k := range x {
		mixed := firstFactor * fold(x[k]^*x.at(k + seqP)^*x.at(k - 1))
		made := mixed + uint32(k)
		if k < len(start) {
			made = start[k]
		}
		*x.at(k + seqP) += mixed
		*x.at(k + seqQ) += made
		x[k] = made
	}
	for k := range x {
		mixed := lastFactor * fold(x[k]+*x.at(k + seqP)+*x.at(k - 1))
		*x.at(k + seqP) ^= mixed
		*x.at(k + seqQ) ^= mixed - uint32(k)
		x[k] = mixed - uint32(k)
	}
	return x
}
