package rewrite

import (
	"encoding/binary"
	"slices"
)

// As Go compiles a function, every jump goes through one table, and every variable is live across it. This file makes
// a forward jump a plain branch, and gives each of the program's loops a loop of its own. No call or return address changes.

// hintsName is that of the custom section which tells a compiler which way branches go. Rare code then stays out of the caches.
const hintsName = "metadata.code.branch_hint"

// straightenJumps returns an edited copy of the code section, and the section of hints to put before it.
func straightenJumps(code []byte, firstIndex int) (edited, hints []byte, err error) {
	r := reader{rest: code}
	edited = binary.AppendUvarint(make([]byte, 0, len(code)), uint64(r.uint32()))
	hinted := uint64(0)
	for index := uint64(firstIndex); len(r.rest) > 0; index++ {
		body := r.vector()
		if f, ok := parseGoFunction(body); ok {
			w := f.straighten()
			body = w.code
			hints = append(binary.AppendUvarint(binary.AppendUvarint(hints, index), w.hintCount), w.hints...)
			hinted++
		}
		edited = appendVector(edited, body)
	}
	return edited, append(binary.AppendUvarint(appendVector(nil, []byte(hintsName)), hinted), hints...), r.err
}

// A region is a run of segments: the whole function, the span of some backward jumps, or one segment, which has no parts.
type region struct {
	first, last int
	isLoop      bool
	parts       []*region
	entries     []int // the segments that are reached by way of its start, where pc says which
}

func (g *region) has(index int) bool { return g.first <= index && index <= g.last }

// partWith returns the number of the part that has a segment.
func (g *region) partWith(index int) int {
	part, _ := slices.BinarySearchFunc(g.parts, index, func(part *region, index int) int { return part.last - index })
	return part
}

// maxNesting bounds the work, and the tables, that a function's loops can cost. Deeper ones share the loop around them.
const maxNesting = 8

// divide gives a region its parts. latest holds for each segment the last one that jumps back to it, or -1.
// Spans that overlap become one loop, within which the later is found again.
func (g *region) divide(latest []int, nesting int) {
	for first := g.first; first <= g.last; {
		part := &region{first: first, last: first}
		part.isLoop = latest[first] >= 0 && nesting < maxNesting && (first > g.first || !g.isLoop)
		if part.isLoop {
			for i := first; i <= part.last; i++ {
				part.last = max(part.last, latest[i])
			}
			part.divide(latest, nesting+1)
			part.enter(first)
		}
		g.parts, first = append(g.parts, part), part.last+1
	}
}

// enter notes that a segment is reached from the region's start.
func (g *region) enter(index int) {
	for ; g.parts != nil; g = g.parts[g.partWith(index)] {
		g.entries = append(g.entries, index)
	}
}

// around returns the smallest region with parts that has both segments.
func (g *region) around(from, to int) *region {
	for {
		part := g.parts[g.partWith(from)]
		if !part.isLoop || !part.has(to) {
			return g
		}
		g = part
	}
}

// wayOf returns the region whose start a jump branches to.
func (g *region) wayOf(from, to int) label {
	common := g.around(from, to)
	if to <= from {
		return label{common, true}
	}
	return label{common.parts[common.partWith(to)], false}
}

// A label leads to a region's start: from inside by its loop, or else by the end of the block before it.
type label struct {
	*region
	fromInside bool
}

func (f *goFunction) straighten() *writer {
	latest := slices.Repeat([]int{-1}, len(f.segments))
	for from, to := range f.jumps {
		if to <= from {
			latest[to] = from
		}
	}
	whole := &region{last: len(f.segments) - 1}
	whole.divide(latest, 0)
	for from, to := range f.jumps {
		whole.wayOf(from, to).enter(to)
	}
	for index := range f.segments {
		if f.mayResumeAt(index) {
			whole.enter(index)
		}
	}
	w := &writer{goFunction: f, whole: whole, code: slices.Clone(f.head), depthOf: map[label]int{}}
	w.region(whole)
	w.code = append(w.code, f.tail...)
	return w
}

// jumps yields the segments that each leaves and reaches, in order.
func (f *goFunction) jumps(yield func(from, to int) bool) {
	for from, s := range f.segments {
		for _, e := range s.exits {
			if e.isJump && !yield(from, e.target) {
				return
			}
		}
	}
}

// A writer emits a function's regions.
type writer struct {
	*goFunction
	whole   *region
	code    []byte
	depth   int // of the blocks and loops that it has open
	depthOf map[label]int

	hints     []byte
	hintCount uint64
}

// hint is about the if or the br_if that is to come so many bytes further on.
func (w *writer) hint(ahead int, likelihood byte) {
	const size = 1
	w.hints = append(binary.AppendUvarint(w.hints, uint64(len(w.code)+ahead)), size, likelihood)
	w.hintCount++
}

const unlikely, likely = 0, 1

func (w *writer) open(opening []byte, l label) {
	w.code = append(w.code, opening...)
	w.depth++
	w.depthOf[l] = w.depth
}

func (w *writer) end() {
	w.code = append(w.code, opEnd)
	w.depth--
}

func (w *writer) number(n int) { w.code = binary.AppendUvarint(w.code, uint64(n)) }

func (w *writer) branch(op byte, l label) {
	w.code = append(w.code, op)
	w.number(w.depth - w.depthOf[l])
}

func (w *writer) constant(n int) { w.code = appendSigned(append(w.code, opI32Const), int64(n)) }

func (w *writer) setPC(index int) {
	w.constant(w.segments[index].firstPC)
	w.code = append(w.code, opLocalSet, pcLocal)
}

// pcFrom pushes how far pc is past a segment's first.
func (w *writer) pcFrom(index int) {
	w.code = append(w.code, opLocalGet, pcLocal)
	w.constant(w.segments[index].firstPC)
	w.code = append(w.code, opI32Sub)
}

func (w *writer) region(g *region) {
	if g.parts == nil {
		w.segment(g.first)
		return
	}
	if g.isLoop {
		w.open(openLoop, label{g, true})
		defer w.end()
	}
	for _, part := range slices.Backward(g.parts) {
		w.open(openBlock, label{region: part})
	}
	w.dispatch(g)
	for i, part := range g.parts {
		if i > 0 && part.isLoop {
			w.setPC(part.first) // for the segment that falls through
		}
		w.end()
		w.region(part)
	}
}

// testedEntries is how many of a loop's entries are tried one by one. The likeliest come first: its start, then the targets of jumps.
const testedEntries = 3

// dispatch branches to the part that pc names, and traps if that is not one of the region's entries.
func (w *writer) dispatch(g *region) {
	partLabel := func(index int) label { return label{region: g.parts[g.partWith(index)]} }
	if g.isLoop && slices.Max(g.entries) == g.first {
		return
	}
	isEntry, tested := map[int]bool{}, 1
	if g.isLoop {
		tested = testedEntries
	}
	for _, index := range g.entries {
		if !isEntry[index] && len(isEntry) < tested {
			w.pcFrom(index)
			w.constant(w.segments[index].pcs)
			w.code = append(w.code, opI32LtU)
			if !g.isLoop {
				w.hint(0, likely)
			}
			w.branch(opBrIf, partLabel(index))
		}
		isEntry[index] = true
	}
	if len(isEntry) > tested {
		w.open(openBlock, label{})
		w.pcFrom(g.first)
		w.code = append(w.code, opBrTable)
		w.number(w.segments[g.last].firstPC + w.segments[g.last].pcs - w.segments[g.first].firstPC)
		for index := g.first; index <= g.last; index++ {
			var to label
			if isEntry[index] {
				to = partLabel(index)
			}
			for range w.segments[index].pcs {
				w.number(w.depth - w.depthOf[to])
			}
		}
		w.number(0)
		w.end()
	}
	w.code = append(w.code, opUnreachable)
}

func (w *writer) segment(index int) {
	s, copied := w.segments[index], 0
	for _, e := range s.exits {
		for _, at := range s.rare {
			if copied <= at && at < e.from {
				w.hint(at-copied, unlikely)
			}
		}
		w.code, copied = append(w.code, s.code[copied:e.from]...), e.to
		if !e.isJump {
			w.hint(0, unlikely)
			w.code = append(w.code, opBrIf)
			w.number(e.depth + w.depth + e.target)
			continue
		}
		way := w.whole.wayOf(index, e.target)
		if way.isLoop {
			w.setPC(e.target)
		}
		w.code = append(w.code, opBr)
		w.number(e.depth + w.depth - w.depthOf[way])
	}
	w.code = append(w.code, s.code[copied:]...)
}
