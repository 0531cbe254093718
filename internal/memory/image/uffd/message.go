package uffd

import "encoding/binary"

// MessageBytes is the size of a Message. A read gives a whole number of them.
const MessageBytes = 32

// A Message is what reading a descriptor gives: an event, and its arguments.
type Message []byte

// An Event says what a process has done. All but Fault must have been asked for.
type Event byte

const (
	Fault  Event = 0x12 // it waits for a page
	Fork   Event = 0x13
	Remap  Event = 0x14
	Remove Event = 0x15 // it has freed pages, and kept their addresses
	Unmap  Event = 0x16
)

// Event says which of the other methods applies.
func (m Message) Event() Event { return Event(m[0]) }

// Address is where a Fault happened.
func (m Message) Address() uint64 { return m.argument(1) }

// Child is the descriptor of a Fork's new process. The reader now owns it.
func (m Message) Child() int { return int(binary.NativeEndian.Uint32(m[8:])) }

// Moved is the range of a Remap.
func (m Message) Moved() (from, to, length uint64) {
	return m.argument(0), m.argument(1), m.argument(2)
}

// Gone is the range of a Remove or an Unmap.
func (m Message) Gone() (start, end uint64) { return m.argument(0), m.argument(1) }

func (m Message) argument(i int) uint64 { return binary.NativeEndian.Uint64(m[8+8*i:]) }
