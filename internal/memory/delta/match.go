package delta

import (
	"math/bits"
	"slices"
)

// minRun is the shortest run that is worth naming.
const minRun = 24

// Match returns runs of a block that the base has, in order. offset is where the block
// would lie in the base if nothing had moved.
func (x *Index) Match(block []byte, offset int) []Run {
	runs, covered := x.scan(block, offset, stride), 0
	for _, r := range runs {
		covered += r.Length
	}
	if covered < len(block)*3/4 && x.misaligned(block) {
		return x.scan(block, offset, 1)
	}
	return runs
}

// misaligned reports whether the middle of a block has moved by an odd number of bytes. Code and
// files do that, and heaps do not. Looking for such runs takes eight times as long.
func (x *Index) misaligned(block []byte) bool {
	var buffer [batch]anchor
	m := matcher{base: x.base, block: block}
	return slices.ContainsFunc(x.anchors(&buffer, block, len(block)/2, 1), func(a anchor) bool {
		place, found := a.place()
		return found && a.at%stride != 0 && m.around(a.at, place-a.at).Length >= 2*minRun
	})
}

// scan looks for anchors at every step of the block.
func (x *Index) scan(block []byte, offset, step int) []Run {
	var buffer [batch]anchor
	m := matcher{base: x.base, block: block, shift: offset}
	for at := 0; at < len(block); at = max(at+batch*step, m.done/stride*stride) {
		for _, a := range x.anchors(&buffer, block, at, step) {
			place, found := a.place()
			if !found || a.at < m.done {
				continue
			}
			if r := m.around(a.at, place-a.at); r.Length >= minRun {
				m.fillGap(r.At, r.shift())
				m.add(r)
			}
		}
	}
	m.fillGap(len(block), offset)
	return m.runs
}

// A matcher gathers one block's runs.
type matcher struct {
	base, block []byte
	runs        []Run
	done, shift int // the last run's end and shift
}

func (m *matcher) add(r Run) { m.runs, m.done, m.shift = append(m.runs, r), r.end(), r.shift() }

// fillGap finds the runs before end that have no anchor, but have moved with the run before them or the next.
func (m *matcher) fillGap(end, nextShift int) {
	shifts := slices.Compact([]int{m.shift, nextShift})
	for at := m.done; at+minRun <= end; at += stride {
		for _, shift := range shifts {
			if at < m.done || !within(m.base, at+shift, stride) || long(m.block, at) != long(m.base, at+shift) {
				continue
			}
			r := m.around(at, shift).Within(0, end)
			if r.Length >= minRun {
				m.add(r)
			}
			at = max(at, r.end()-stride)
		}
	}
}

// around returns the longest run with a shift that takes in an offset, and none of the runs before.
func (m *matcher) around(at, shift int) Run {
	start, floor := at, max(m.done, -shift)
	for start-stride >= floor && long(m.block, start-stride) == long(m.base, start-stride+shift) {
		start -= stride
	}
	for start > floor && m.block[start-1] == m.base[start-1+shift] {
		start--
	}
	return Run{At: start, Length: at - start + commonPrefix(m.block[at:], m.base[at+shift:]), From: start + shift}
}

// commonPrefix may miss the last few bytes of the shorter slice.
func commonPrefix(a, b []byte) (n int) {
	const line = 64
	most := min(len(a), len(b))
	for n+line <= most && [line]byte(a[n:]) == [line]byte(b[n:]) {
		n += line
	}
	for ; n+stride <= most; n += stride {
		if difference := long(a, n) ^ long(b, n); difference != 0 {
			return n + bits.TrailingZeros64(difference)/8
		}
	}
	return n
}
