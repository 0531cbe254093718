package exchange

import (
	"slices"
	"sync"
)

// A whole message of over roomStep bytes has a buffer that is used again. A new one would cost more than all
// the rest of passing it on: it is zeroed, and a few dozen of them cause a collection.
const roomStep = 16 << 10

var rooms [2 * WholeBytes / roomStep]sync.Pool // of *[]byte, by their size in steps

// Grow is slices.Grow for a message. Whoever is the last to use the result may Recycle it.
func Grow(message []byte, more int) []byte {
	need := len(message) + more
	steps := (need + roomStep - 1) / roomStep
	switch {
	case need <= cap(message):
		return message
	case need <= roomStep || steps >= len(rooms):
		return slices.Grow(message, more)
	}
	if room, ok := rooms[steps].Get().(*[]byte); ok {
		return append(*room, message...)
	}
	return append(make([]byte, 0, steps*roomStep), message...)
}

// Recycle takes a message of which nobody will use any part again.
func Recycle(message []byte) {
	if steps := cap(message) / roomStep; cap(message)%roomStep == 0 && steps > 1 && steps < len(rooms) {
		rooms[steps].Put(new(message[:0]))
	}
}
