// Package workset learns which chunks of an image a function's requests read,
// and predicts from that how long a lazy clone would wait for pages.
package workset

import "math"

const (
	// Data that is used together was mostly allocated together. So once blockHits
	// chunks of a block of blockChunks were touched, all of it counts as in use.
	// A range of any size is then known after a few touches for each block, and a
	// lone touch still costs only its own chunk. A moving collector scatters small objects
	// over all of a heap, so that a fifth of any block is touched; fewer hits would take it all.
	blockChunks, blockHits = 32, 12
	// window is the fewest requests over which misses are counted. It must be
	// short, to forget the first requests, for which everything was new.
	window = 16
)

// A Learner grows a working set from what new clones have touched.
type Learner struct {
	touched, inSet []bool  // by chunk
	hits           []uint8 // by block
	recent         []observation
}

type observation struct{ requests, misses int }

// NewLearner starts from the chunks that are in the set so far. Those that are hot in
// every new clone say nothing of their neighbours: the sample may read other data
// than requests do now.
func NewLearner(chunks int, hot, inSet func(chunk int) bool) *Learner {
	l := &Learner{touched: make([]bool, chunks), inSet: make([]bool, chunks), hits: make([]uint8, chunks/blockChunks+1)}
	for i := range chunks {
		l.touched[i], l.inSet[i] = hot(i), inSet(i)
	}
	return l
}

// Observe takes all that a clone has touched so far, and the number of requests
// that it has served since it was last observed. It calls add for each chunk that joins the set.
func (l *Learner) Observe(touched func(chunk int) bool, requests int, add func(chunk int)) {
	misses := 0
	var dense []int
	for i := range l.touched {
		if l.touched[i] || !touched(i) {
			continue
		}
		if l.touched[i] = true; l.include(i, add) {
			misses++
		}
		if l.hits[i/blockChunks]++; l.hits[i/blockChunks] == blockHits {
			dense = append(dense, i-i%blockChunks)
		}
	}
	for _, first := range dense {
		for i := first; i < min(first+blockChunks, len(l.inSet)); i++ {
			l.include(i, add)
		}
	}
	if last := len(l.recent) - 1; last >= 0 && l.recent[last].requests == 0 {
		l.recent[last] = observation{requests, l.recent[last].misses + misses}
	} else {
		l.recent = append(l.recent, observation{requests, misses})
	}
	for l.total().requests-l.recent[0].requests >= window {
		l.recent = l.recent[1:]
	}
}

func (l *Learner) include(i int, add func(int)) (isNew bool) {
	if isNew = !l.inSet[i]; isNew {
		l.inSet[i] = true
		add(i)
	}
	return isNew
}

func (l *Learner) total() (sum observation) {
	for _, o := range l.recent {
		sum.requests, sum.misses = sum.requests+o.requests, sum.misses+o.misses
	}
	return sum
}

// Outside is how many chunks a recent request touched that were not in the set at
// the time. It is 0 until a request has been seen, and never after: half a miss is
// added, since none in a few requests does not mean none at all. It is rounded
// to a power of two, so that children hear only of changes that matter.
func (l *Learner) Outside() float64 {
	sum := l.total()
	if sum.requests == 0 {
		return 0
	}
	return math.Exp2(math.Round(math.Log2((float64(sum.misses) + 0.5) / float64(sum.requests))))
}
