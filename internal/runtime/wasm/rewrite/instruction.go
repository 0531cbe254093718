package rewrite

import "errors"

const (
	opUnreachable  = 0x00
	opBlock        = 0x02
	opLoop         = 0x03
	opIf           = 0x04
	opBr           = 0x0c
	opBrIf         = 0x0d
	opBrTable      = 0x0e
	opCallIndirect = 0x11
	opLocalGet     = 0x20
	opLocalSet     = 0x21
	opLocalTee     = 0x22
	opF32Const     = 0x43
	opF64Const     = 0x44
	opI32LtU       = 0x49
	opMisc         = 0xfc

	voidBlock = 0x40
)

var errUnknownInstruction = errors.New("an instruction that Go does not emit")

// An instruction's number is its label or its index, if it has one.
type instruction struct {
	op     byte
	number uint32
}

// instruction reads one of those that Go emits inside a basic block, and fails for any other.
func (r *reader) instruction() instruction {
	in := instruction{op: r.byte()}
	switch op := in.op; {
	case op == opBlock || op == opLoop || op == opIf:
		if r.byte()&0xc0 != 0x40 { // neither void nor a value's type
			r.fail(errUnknownInstruction)
		}
	case op == opBr || op == opBrIf || op == opCall, op >= opLocalGet && op <= 0x24, op == 0x3f || op == 0x40: // variables, memory's size
		in.number = r.uint32()
	case op == opCallIndirect, op >= 0x28 && op <= 0x3e: // loads and stores
		r.uint32()
		r.uint32()
	case op == opI32Const || op == opI64Const:
		for shift, more := 0, true; more; shift += 7 {
			b := r.byte()
			in.number, more = in.number|uint32(b&0x7f)<<shift, b >= 0x80 // right unless it is negative or large
		}
	case op == opF32Const:
		r.skip(4)
	case op == opF64Const:
		r.skip(8)
	case op == opMisc:
		const lastTruncation, memoryCopy, memoryFill = 7, 10, 11
		switch kind := r.uint32(); {
		case kind == memoryCopy:
			r.skip(2)
		case kind == memoryFill:
			r.skip(1)
		case kind > lastTruncation:
			r.fail(errUnknownInstruction)
		}
	case op <= 0x01, op == 0x05, op == opEnd, op == 0x0f, op == 0x1a, op == 0x1b: // unreachable, nop, else, return, drop, select
	case op >= 0x45 && op <= 0xc4: // arithmetic
	default:
		r.fail(errUnknownInstruction)
	}
	return in
}

func (r *reader) skip(count int) {
	for range count {
		r.byte()
	}
}
