package pack

import (
	"fmt"
	"hash/crc32"
	"reflect"
	"unsafe"
)

// A shape is what writer and reader need to know of a type.
type shape struct {
	kind   kind
	typ    reflect.Type
	size   uintptr
	zero   unsafe.Pointer
	fields []field // of a record
	elem   *shape  // of a pointer, list or table
}

type field struct {
	*shape
	index  int
	offset uintptr
}

type kind uint8

const (
	flag kind = iota
	signed
	unsigned
	float
	name
	record
	pointer
	list
	table // a map by name
)

// A Format is how the values of one type are packed. Any number of streams may share it.
type Format[T any] struct{ shape *shape }

// NewFormat panics unless the type is plain data. Like CBOR, it leaves out unexported fields and those tagged "-".
func NewFormat[T any]() Format[T] { return Format[T]{newShape(reflect.TypeFor[T]())} }

func newShape(t reflect.Type) *shape {
	zero := reflect.New(t)
	s := &shape{typ: t, size: t.Size(), zero: zero.UnsafePointer()}
	switch k := t.Kind(); {
	case k == reflect.Bool:
		s.kind = flag
	case zero.Elem().CanInt():
		s.kind = signed
	case zero.Elem().CanUint():
		s.kind = unsigned
	case zero.Elem().CanFloat():
		s.kind = float
	case k == reflect.String:
		s.kind = name
	case k == reflect.Pointer:
		s.kind, s.elem = pointer, newShape(t.Elem())
	case k == reflect.Slice:
		s.kind, s.elem = list, newShape(t.Elem())
	case k == reflect.Map && t.Key().Kind() == reflect.String:
		s.kind, s.elem = table, newShape(t.Elem())
	case k == reflect.Struct:
		s.kind = record
		for i := range t.NumField() {
			if f := t.Field(i); f.IsExported() && f.Tag.Get("cbor") != "-" {
				s.fields = append(s.fields, field{newShape(f.Type), i, f.Offset})
			}
		}
	default:
		panic(fmt.Sprintf("pack: %v is not plain data", t))
	}
	return s
}

// at returns the value of that shape at an address.
func (s *shape) at(p unsafe.Pointer) reflect.Value { return reflect.NewAt(s.typ, p).Elem() }

// version changes with the way that values are written.
const version = 1

// Layout is a hash of the names, order and kinds of all the type's fields.
func (f Format[T]) Layout() uint32 {
	return crc32.ChecksumIEEE(f.shape.describe([]byte{version}))
}

func (s *shape) describe(text []byte) []byte {
	text = fmt.Append(text, s.typ.Kind(), "{")
	if s.elem != nil {
		text = s.elem.describe(text)
	}
	for _, f := range s.fields {
		text = f.describe(fmt.Append(text, s.typ.Field(f.index).Name, " "))
	}
	return append(text, '}')
}
