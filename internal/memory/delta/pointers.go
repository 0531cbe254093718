package delta

import "encoding/binary"

const wordSize = 4

// What a base does not supply of a heap is mostly pointers. Objects that were made in turn point
// to others that were made in turn, so those pointers rise in even steps, which zstd cannot see.
// A word's neighbour is the last one before it with the same upper half.
type neighbours [1 << neighbourBits]uint32

const neighbourBits = 10

// of returns where a word's neighbour is remembered, and its lower half, or 0 if it has none.
// Small numbers are no pointers, and have none.
func (n *neighbours) of(word uint32) (last *uint32, low uint16) {
	upper := word >> 16
	last = &n[upper*0x9e3779b1>>(32-neighbourBits)]
	if upper != 0 && *last>>16 == upper {
		low = uint16(*last)
	}
	return last, low
}

// subtractNeighbours turns the lower half of each word into the step from its neighbour's.
func subtractNeighbours(b []byte) {
	var n neighbours
	for ; len(b) >= wordSize; b = b[wordSize:] {
		word := binary.LittleEndian.Uint32(b)
		last, low := n.of(word)
		binary.LittleEndian.PutUint16(b, uint16(word)-low)
		*last = word
	}
}

// addNeighbours undoes subtractNeighbours.
func addNeighbours(b []byte) {
	var n neighbours
	for ; len(b) >= wordSize; b = b[wordSize:] {
		word := binary.LittleEndian.Uint32(b)
		last, low := n.of(word)
		*last = word&^0xffff | uint32(uint16(word)+low)
		binary.LittleEndian.PutUint32(b, *last)
	}
}
