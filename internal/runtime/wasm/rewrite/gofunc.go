package rewrite

import (
	"bytes"
	"slices"
)

// Go must be able to resume a function after any call, so it compiles each to this:
//
//	block                     left to unwind the stack, if it makes calls
//	loop                      if it has jumps
//	block block ... block
//	local.get pc  br_table
//	end  segment 0
//	end  segment 1 ...
//
// A jump sets pc, the function's parameter, and goes round the loop.
const pcLocal = 0

// A goFunction is one that has that shape.
type goFunction struct {
	head, tail []byte // around the loop
	segments   []segment
}

// A segment is a basic block, or the part of one that ends with a call. It may fall through to the next.
type segment struct {
	firstPC, pcs int // the values of pc that lead to it
	code         []byte
	exits        []exit
	rare         []int // where it has an if around a call that can unwind: to grow the stack, or to panic
}

// An exit is code[from:to], which leaves its segment.
type exit struct {
	from, to int
	depth    int // of the blocks around it, within the segment
	isJump   bool
	target   int // a jump's segment, or else the label of a br_if as seen from outside the loop
}

var (
	loadStackPointer = []byte{0x23, 0x00, opLocalSet, 0x01}
	beginCall        = []byte{opLocalGet, 0x01, opI32Const, 0x08, opI32Sub}
	openBlock        = []byte{opBlock, voidBlock}
	openLoop         = []byte{opLoop, voidBlock}

	// Go keeps each uint32 in 64 bits, and masks it before most uses. That compiles to a load and an and, and the other
	// form to a move, which takes no cycle.
	maskLowHalf   = []byte{opI64Const, 0xff, 0xff, 0xff, 0xff, 0x0f, 0x83} // i64.and
	extendLowHalf = []byte{0xa7, 0xad, 0x01, 0x01, 0x01, 0x01, 0x01}       // i32.wrap_i64, i64.extend_i32_u, nop
)

// parseGoFunction reports false for a body of any other shape.
func parseGoFunction(body []byte) (f goFunction, ok bool) {
	body = bytes.Clone(body) // masks are replaced in it
	r := reader{rest: body}
	for locals := r.uint32(); locals > 0 && r.err == nil; locals-- {
		r.uint32()
		r.byte()
	}
	if !r.accept(loadStackPointer) {
		return f, false
	}
	headBytes := len(body) - len(r.rest)
	outer := r.acceptAll(openBlock)
	hasLoop := r.accept(openLoop)
	inner := r.acceptAll(openBlock)
	if !r.accept([]byte{opLocalGet, pcLocal, opBrTable}) || !f.readTable(&r) {
		return f, false
	}
	if !hasLoop {
		outer, inner = outer-len(f.segments), len(f.segments)
	}
	if outer < 0 || inner != len(f.segments) {
		return f, false
	}
	for i := range f.segments {
		if !f.readSegment(&r, i, hasLoop) {
			return f, false
		}
	}
	if hasLoop {
		r.byte()
	}
	f.head, f.tail = body[:headBytes+outer*len(openBlock)], r.rest
	return f, true
}

// readTable makes the segments, which the table must name in order.
func (f *goFunction) readTable(r *reader) bool {
	for pc := range int(r.uint32()) + 1 {
		label := int(r.uint32())
		if label == len(f.segments) {
			f.segments = append(f.segments, segment{firstPC: pc})
		}
		if r.err != nil || label != len(f.segments)-1 {
			return false
		}
		f.segments[label].pcs++
	}
	return true
}

// readSegment begins at the end that comes before it, and stops at the one that follows.
func (f *goFunction) readSegment(r *reader, index int, hasLoop bool) bool {
	if r.byte() != opEnd {
		return false
	}
	s, code := &f.segments[index], r.rest
	var last [2]instruction // the two before this one, and where they begin
	var lastAt [2]int
	var opened []int // where the blocks begin that are around it
	pcIsSet := false
	for {
		at, depth := len(code)-len(r.rest), len(opened)
		in := r.instruction()
		end := len(code) - len(r.rest)
		switch {
		case r.err != nil:
			return false
		case in.op == opBlock || in.op == opLoop || in.op == opIf:
			opened = append(opened, at)
		case in.op == opEnd && depth > 0:
			opened = opened[:depth-1]
		case in.op == opEnd:
			s.code, r.rest = code[:at], code[at:]
			return true
		case bytes.Equal(code[lastAt[1]:end], maskLowHalf):
			copy(code[lastAt[1]:], extendLowHalf)
		case in == instruction{opLocalSet, pcLocal} || in == instruction{opLocalTee, pcLocal}:
			pcIsSet = true
		case in == instruction{opLocalGet, pcLocal} && !pcIsSet: // Go uses it only as a scratch register
			return false
		case (in.op == opBr || in.op == opBrIf) && int(in.number) >= depth:
			outside := int(in.number) - depth - (len(f.segments) - 1 - index)
			if hasLoop {
				outside--
			}
			isJump := hasLoop && outside == -1 && in.op == opBr && last[0].op == opI32Const && last[1] == instruction{opLocalSet, pcLocal}
			switch {
			case isJump:
				target := f.segmentAt(int(last[0].number))
				s.exits = append(s.exits, exit{from: lastAt[0], to: end, depth: depth, isJump: true, target: target})
			case outside >= 0 && in.op == opBrIf:
				s.exits = append(s.exits, exit{from: at, to: end, depth: depth, target: outside})
				if depth > 0 && code[opened[depth-1]] == opIf {
					s.rare = append(s.rare, opened[depth-1])
				}
			default:
				return false
			}
		}
		last, lastAt = [2]instruction{last[1], in}, [2]int{lastAt[1], at}
	}
}

func (f *goFunction) segmentAt(pc int) int {
	after, _ := slices.BinarySearchFunc(f.segments, pc+1, func(s segment, pc int) int { return s.firstPC - pc })
	return after - 1
}

// mayResumeAt reports whether Go's runtime can enter the function at a segment: at its start, after a call,
// at the check of its stack once that has grown, or at the call that runs its deferred functions after a recover.
func (f *goFunction) mayResumeAt(index int) bool {
	if index == 0 {
		return true
	}
	before, code := f.segments[index-1], f.segments[index].code
	followsCall := slices.ContainsFunc(before.exits, func(e exit) bool { return !e.isJump && e.to == len(before.code) })
	return followsCall || bytes.HasPrefix(bytes.TrimLeft(code, "\x01"), beginCall) || bytes.Contains(code, loadBound)
}
