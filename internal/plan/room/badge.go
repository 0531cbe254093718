package room

import (
	"encoding/binary"
	"time"
)

// A Kind says what a badge is good for.
type Kind uint8

const (
	None  Kind = iota // a newcomer's
	Place             // in the queue
	Pass              // the buyer is in
)

// A Home is a hash of a client's address, or of whatever else tells clients apart.
type Home uint32

// A Badge is what a buyer's cookie says. It must come back unchanged, so sign it.
type Badge struct {
	Kind  Kind
	Buyer uint64  // drawn at random
	Homes [3]Home // where it was given, and the last two others at which it was shown
	// Since 1970: when the buyer came, or with a pass got in; and when this badge was given.
	Since, Given time.Duration

	// Of a place.
	Number int64
	Mark   Mark
}

// Append adds the badge's bytes to dst.
func (b *Badge) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, byte(b.Kind)), b.Buyer)
	for _, home := range b.Homes {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(home))
	}
	numbers := [...]int64{b.Since.Milliseconds(), (b.Given - b.Since).Milliseconds(), b.Number, b.Mark.Seen, b.Mark.Issued, b.Mark.Called, b.Mark.EarlyFrom, b.Mark.EarlyTo}
	for _, n := range numbers[:b.Kind.numbers()] {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

func (k Kind) numbers() int {
	if k == Place {
		return 8
	}
	return 2
}

// ParseBadge is the inverse of Append, but for fractions of a millisecond. What it cannot read is a newcomer's.
func ParseBadge(data []byte) (b Badge) {
	const fixed = 1 + 8 + 4*len(b.Homes)
	if len(data) < fixed || Kind(data[0]) != Place && Kind(data[0]) != Pass {
		return Badge{}
	}
	b.Kind, b.Buyer = Kind(data[0]), binary.LittleEndian.Uint64(data[1:])
	for i := range b.Homes {
		b.Homes[i] = Home(binary.LittleEndian.Uint32(data[1+8+4*i:]))
	}
	var n [8]int64
	data = data[fixed:]
	for i := range b.Kind.numbers() {
		size := 0
		if n[i], size = binary.Varint(data); size <= 0 {
			return Badge{}
		}
		data = data[size:]
	}
	b.Since, b.Given = time.Duration(n[0])*time.Millisecond, time.Duration(n[0]+n[1])*time.Millisecond
	b.Number, b.Mark = n[2], Mark{n[3], n[4], n[5], n[6], n[7]}
	return b
}
