package pack

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"reflect"
	"slices"
	"unsafe"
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

// The writer goes by addresses, each of a value of the shape beside it, and only reads them. Nearly all of its work is
// to find that a field has not changed, which takes four times as long by reflection.

// same is a quick look at the two values' own bytes. If it is true they are equal, but containers may be equal though it is false.
func (s *shape) same(was, is unsafe.Pointer) bool {
	switch {
	case s.kind == name:
		return *(*string)(was) == *(*string)(is)
	case s.size == 1:
		return *(*byte)(was) == *(*byte)(is)
	case s.size == 8:
		return *(*[8]byte)(was) == *(*[8]byte)(is)
	}
	return unsafe.String((*byte)(was), s.size) == unsafe.String((*byte)(is), s.size)
}

func (s *shape) signed(p unsafe.Pointer) int64 {
	if s.size == 8 {
		return *(*int64)(p)
	}
	return s.at(p).Int()
}

func (s *shape) float(p unsafe.Pointer) float64 {
	if s.size == 8 {
		return *(*float64)(p)
	}
	return s.at(p).Float()
}

// value writes is, and reports whether it differs from was. If not, the caller may take the bytes back.
func (w *writer) value(s *shape, was, is unsafe.Pointer) (changed bool) {
	switch s.kind {
	case flag:
		w.out = append(w.out, *(*byte)(is))
	case signed:
		w.out = binary.AppendVarint(w.out, s.signed(is)-s.signed(was))
	case unsigned:
		w.out = binary.AppendVarint(w.out, int64(s.at(is).Uint()-s.at(was).Uint()))
	case float:
		w.number(bits.ReverseBytes64(math.Float64bits(s.float(is))))
	case name:
		w.name(*(*string)(is))
	case record:
		return w.record(s, was, is)
	case pointer:
		return w.pointer(s, *(*unsafe.Pointer)(was), *(*unsafe.Pointer)(is))
	case list:
		return w.list(s, *(*[]struct{})(was), *(*[]struct{})(is))
	case table:
		return w.table(s, s.at(was), s.at(is))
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
func (w *writer) change(distance int, s *shape, was, is unsafe.Pointer) (written bool) {
	mark := len(w.out)
	w.number(uint64(distance))
	if written = w.value(s, was, is); !written {
		w.out = w.out[:mark]
	}
	return written
}

func (w *writer) record(s *shape, was, is unsafe.Pointer) (changed bool) {
	last := -1
	for i, f := range s.fields {
		if was, is := unsafe.Add(was, f.offset), unsafe.Add(is, f.offset); !f.same(was, is) && w.change(i-last, f.shape, was, is) {
			last = i
		}
	}
	w.number(0)
	return last >= 0
}

func (w *writer) pointer(s *shape, was, is unsafe.Pointer) (changed bool) {
	if is == nil {
		w.number(0)
		return was != nil
	}
	w.number(1)
	return w.value(s.elem, cmp.Or(was, s.elem.zero), is) || was == nil
}

// list takes the slices without their elements' type, which is in the shape.
func (w *writer) list(s *shape, was, is []struct{}) (changed bool) {
	if is == nil {
		w.number(0)
		return was != nil
	}
	w.number(uint64(len(is) + 1))
	element := func(list []struct{}, i int) unsafe.Pointer {
		return unsafe.Add(unsafe.Pointer(unsafe.SliceData(list)), uintptr(i)*s.elem.size)
	}
	last, kept := -1, min(len(was), len(is))
	for i := range kept {
		if was, is := element(was, i), element(is, i); !s.elem.same(was, is) && w.change(i-last, s.elem, was, is) {
			last = i
		}
	}
	for i := kept; i < len(is); i++ {
		w.number(uint64(i - last))
		w.value(s.elem, s.elem.zero, element(is, i))
		last = i
	}
	w.number(0)
	return last >= 0 || was == nil || len(was) != len(is)
}

func (w *writer) table(s *shape, was, is reflect.Value) (changed bool) {
	if is.IsNil() {
		w.number(0)
		return !was.IsNil()
	}
	w.number(uint64(is.Len() + 1))
	changed = was.IsNil() || was.Len() != is.Len()
	keys := is.MapKeys()
	slices.SortFunc(keys, func(a, b reflect.Value) int { return cmp.Compare(a.String(), b.String()) })
	before, after := reflect.New(s.elem.typ), reflect.New(s.elem.typ) // a map's values have no address
	for _, key := range keys {
		w.name(key.String())
		if old := was.MapIndex(key); old.IsValid() {
			before.Elem().Set(old)
		} else {
			before.Elem().SetZero()
			changed = true
		}
		after.Elem().Set(is.MapIndex(key))
		changed = w.value(s.elem, before.UnsafePointer(), after.UnsafePointer()) || changed
	}
	return changed
}
