package pack

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"reflect"
	"slices"
)

// Each kind is written as varints, given the value that it replaces:
//
//	flag, number  the difference; for a float its bits, with the bytes reversed so that a round one is short
//	name          its number in the stream, or 0, its length and its bytes, which gives it the next number
//	record        its changes: for each field that has one, the distance from the last such, and the field. Then 0
//	pointer       0 for nil, or 1 and what it points to
//	list          0 for nil, or its length + 1 and its changes as in a record. Elements beyond the old length all count
//	table         0 for nil, or its length + 1, and each name and value in order
//
// What had no predecessor replaces a zero value.

// maxNames bounds those of a stream that get a number. Further ones are spelled each time.
const maxNames = 4096

type writer struct {
	out     []byte
	numbers map[string]uint64 // of the names, from 1
}

func (w *writer) number(n uint64) { w.out = binary.AppendUvarint(w.out, n) }

// same is a quick look. If it is true the two are equal, but containers may be equal though it is false.
func (s *shape) same(was, is reflect.Value) bool {
	switch s.kind {
	case flag:
		return was.Bool() == is.Bool()
	case signed:
		return was.Int() == is.Int()
	case unsigned:
		return was.Uint() == is.Uint()
	case float:
		return math.Float64bits(was.Float()) == math.Float64bits(is.Float())
	case name:
		return was.String() == is.String()
	case pointer, table:
		return was.UnsafePointer() == is.UnsafePointer()
	case list:
		return was.UnsafePointer() == is.UnsafePointer() && was.Len() == is.Len()
	}
	return false
}

// value writes is, and reports whether it differs from was. If not, the caller may take the bytes back.
func (w *writer) value(s *shape, was, is reflect.Value) (changed bool) {
	switch s.kind {
	case flag:
		w.out = append(w.out, 0)
		if is.Bool() {
			w.out[len(w.out)-1] = 1
		}
	case signed:
		w.out = binary.AppendVarint(w.out, is.Int()-was.Int())
	case unsigned:
		w.out = binary.AppendVarint(w.out, int64(is.Uint()-was.Uint()))
	case float:
		w.number(bits.ReverseBytes64(math.Float64bits(is.Float())))
	case name:
		w.name(is.String())
	case record:
		return w.record(s, was, is)
	case pointer:
		return w.pointer(s, was, is)
	case list:
		return w.list(s, was, is)
	case table:
		return w.table(s, was, is)
	}
	return !s.same(was, is)
}

func (w *writer) name(name string) {
	number := w.numbers[name]
	if w.number(number); number > 0 {
		return
	}
	w.number(uint64(len(name)))
	w.out = append(w.out, name...)
	if w.numbers == nil {
		w.numbers = map[string]uint64{}
	}
	if len(w.numbers) < maxNames {
		w.numbers[name] = uint64(len(w.numbers) + 1)
	}
}

// change writes a field or an element at that distance from the last, unless it is as it was.
// What is taken back has numbered no name, since the reader has had each of those before.
func (w *writer) change(distance int, s *shape, was, is reflect.Value) (written bool) {
	mark := len(w.out)
	w.number(uint64(distance))
	if written = w.value(s, was, is); !written {
		w.out = w.out[:mark]
	}
	return written
}

func (w *writer) record(s *shape, was, is reflect.Value) (changed bool) {
	last := -1
	for i, f := range s.fields {
		if was, is := was.Field(f.index), is.Field(f.index); !f.same(was, is) && w.change(i-last, f.shape, was, is) {
			last = i
		}
	}
	w.number(0)
	return last >= 0
}

func (w *writer) pointer(s *shape, was, is reflect.Value) (changed bool) {
	if is.IsNil() {
		w.number(0)
		return !was.IsNil()
	}
	w.number(1)
	if was.IsNil() {
		w.value(s.elem, s.elem.zero, is.Elem())
		return true
	}
	return w.value(s.elem, was.Elem(), is.Elem())
}

// length opens a list or a table, and reports whether that alone is a change.
func (w *writer) length(was, is reflect.Value) (changed bool) {
	if is.IsNil() {
		w.number(0)
	} else {
		w.number(uint64(is.Len() + 1))
	}
	return was.IsNil() != is.IsNil() || was.Len() != is.Len()
}

func (w *writer) list(s *shape, was, is reflect.Value) (changed bool) {
	if changed = w.length(was, is); is.IsNil() {
		return changed
	}
	last, kept := -1, min(was.Len(), is.Len())
	for i := range kept {
		if was, is := was.Index(i), is.Index(i); !s.elem.same(was, is) && w.change(i-last, s.elem, was, is) {
			last = i
		}
	}
	for i := kept; i < is.Len(); i++ {
		w.number(uint64(i - last))
		w.value(s.elem, s.elem.zero, is.Index(i))
		last = i
	}
	w.number(0)
	return changed || last >= 0
}

func (w *writer) table(s *shape, was, is reflect.Value) (changed bool) {
	changed = w.length(was, is)
	keys := is.MapKeys()
	slices.SortFunc(keys, func(a, b reflect.Value) int { return cmp.Compare(a.String(), b.String()) })
	for _, key := range keys {
		w.name(key.String())
		before := was.MapIndex(key)
		if !before.IsValid() {
			before, changed = s.elem.zero, true
		}
		changed = w.value(s.elem, before, is.MapIndex(key)) || changed
	}
	return changed
}
