// Package pack sends a series of values of one type as the differences between them. A field that has not changed takes
// no byte, a count takes about two, and a name is spelled once and then goes by number. So what is slow costs only when
// it changes, and nobody has to say which fields those are.
//
// A stream begins with a whole value, and each further one builds on the last. A Decoder that has missed one reads
// no more of that stream, and its Encoder must be told to begin another. Both ends need the same Format.Layout.
//
// Successive values share the parts that did not change, so nobody may change a value once it is encoded or decoded.
package pack

import (
	"encoding/binary"
	"errors"
	"reflect"
	"unsafe"
)

// A Stream names one. An Encoder's owner chooses the names, and should not repeat them, even after a restart.
type Stream uint32

// A payload opens with its Stream, and a byte for its place in that. The stream ends when the places are used up.
const headerSize = 5

// An Encoder is the writing end of a link. It needs only its Format to begin.
type Encoder[T any] struct {
	Format Format[T]

	stream Stream
	place  uint8 // of the next value; 0 begins a stream
	last   *T
	writer writer
}

// Append adds the payload of a value to dst. It calls name if that begins a stream.
func (e *Encoder[T]) Append(dst []byte, value *T, name func() Stream) []byte {
	if e.place == 0 {
		e.stream, e.last, e.writer = name(), new(T), writer{}
	}
	e.writer.out = append(binary.LittleEndian.AppendUint32(dst, uint32(e.stream)), e.place)
	e.writer.value(e.Format.shape, unsafe.Pointer(e.last), unsafe.Pointer(value))
	e.last, dst, e.writer.out = value, e.writer.out, nil
	e.place++
	return dst
}

// Broken takes a stream that the Decoder has lost. If that is the present one, it ends it, and returns the last value,
// which cannot have been read. Otherwise a later stream is on its way already, and it returns nil.
func (e *Encoder[T]) Broken(stream Stream) *T {
	if stream != e.stream {
		return nil
	}
	last := e.last
	*e = Encoder[T]{Format: e.Format}
	return last
}

// A Decoder is the reading end. It too needs only its Format.
type Decoder[T any] struct {
	Format Format[T]

	stream Stream
	next   int // the place that can be read; 0 before the first stream
	last   *T
	names  []string
}

// Decode fails with one of these.
var (
	ErrMissed    = errors.New("it builds on a value that did not come")
	ErrRepeated  = errors.New("it has been read before")
	ErrMalformed = errors.New("it is malformed")
)

// StreamOf returns the one that a payload belongs to.
func StreamOf(payload []byte) Stream {
	if len(payload) < headerSize {
		return 0
	}
	return Stream(binary.LittleEndian.Uint32(payload))
}

// Decode returns a payload's value. It does not keep payload, and changes nothing if it fails.
func (d *Decoder[T]) Decode(payload []byte) (*T, error) {
	if len(payload) < headerSize {
		return nil, ErrMalformed
	}
	stream, place := StreamOf(payload), int(payload[headerSize-1])
	value, r := new(T), reader{in: payload[headerSize:], elements: len(payload)}
	switch {
	case stream == d.stream && place < d.next:
		return nil, ErrRepeated
	case place == 0:
	case stream != d.stream || place != d.next:
		return nil, ErrMissed
	default:
		*value, r.names = *d.last, d.names
	}
	if r.value(d.Format.shape, reflect.ValueOf(value).Elem()); r.failed || len(r.in) > 0 {
		return nil, ErrMalformed
	}
	*d = Decoder[T]{d.Format, stream, place + 1, value, r.names}
	return value, nil
}
