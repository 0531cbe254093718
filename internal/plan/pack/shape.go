package pack

import (
	"fmt"
	"hash/fnv"
	"io"
	"reflect"
	"sync"
)

// A shape is what writer and reader need to know of a type.
type shape struct {
	kind   kind
	typ    reflect.Type
	zero   reflect.Value
	fields []field // of a record
	elem   *shape  // of a pointer, list or table
}

type field struct {
	*shape
	index int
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

var shapes sync.Map // by reflect.Type

func shapeOf[T any]() *shape {
	t := reflect.TypeFor[T]()
	s, known := shapes.Load(t)
	if !known {
		s, _ = shapes.LoadOrStore(t, newShape(t))
	}
	return s.(*shape)
}

// newShape panics unless the type is plain data. Like CBOR, it leaves out unexported fields and those tagged "-".
func newShape(t reflect.Type) *shape {
	s := &shape{typ: t, zero: reflect.Zero(t)}
	switch k := t.Kind(); {
	case k == reflect.Bool:
		s.kind = flag
	case s.zero.CanInt():
		s.kind = signed
	case s.zero.CanUint():
		s.kind = unsigned
	case s.zero.CanFloat():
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
				s.fields = append(s.fields, field{newShape(f.Type), i})
			}
		}
	default:
		panic(fmt.Sprintf("pack: %v is not plain data", t))
	}
	return s
}

// format changes with the way that values are written.
const format = 1

// Layout is a hash of the names, order and kinds of all the type's fields.
func Layout[T any]() uint32 {
	hash := fnv.New32a()
	fmt.Fprint(hash, format)
	shapeOf[T]().describe(hash)
	return hash.Sum32()
}

func (s *shape) describe(w io.Writer) {
	fmt.Fprint(w, s.typ.Kind(), "{")
	if s.elem != nil {
		s.elem.describe(w)
	}
	for _, f := range s.fields {
		fmt.Fprint(w, s.typ.Field(f.index).Name, " ")
		f.describe(w)
	}
	fmt.Fprint(w, "}")
}
