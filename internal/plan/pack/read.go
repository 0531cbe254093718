package pack

import (
	"encoding/binary"
	"math"
	"math/bits"
	"reflect"
)

// A reader undoes a writer. Once it has failed, every number that it reads is 0.
type reader struct {
	in       []byte
	names    []string
	elements int // that may yet be added to lists and tables; each has taken a byte at least
	failed   bool
}

func (r *reader) fail() { r.in, r.failed = nil, true }

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.in)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.in = r.in[size:]
	return n
}

func (r *reader) upTo(most int) int {
	n := r.number()
	if n > uint64(most) {
		r.fail()
		return 0
	}
	return int(n)
}

func (r *reader) difference() int64 {
	n := r.number()
	return int64(n>>1) ^ -int64(n&1)
}

// value turns v from the last value into the next. It copies whatever v points to before it changes that.
func (r *reader) value(s *shape, v reflect.Value) {
	switch s.kind {
	case flag:
		v.SetBool(r.upTo(1) == 1)
	case signed:
		v.SetInt(v.Int() + r.difference())
	case unsigned:
		v.SetUint(v.Uint() + uint64(r.difference()))
	case float:
		v.SetFloat(math.Float64frombits(bits.ReverseBytes64(r.number())))
	case name:
		v.SetString(r.name())
	case record:
		for i := r.nextChange(-1, len(s.fields)); i >= 0; i = r.nextChange(i, len(s.fields)) {
			r.value(s.fields[i].shape, v.Field(s.fields[i].index))
		}
	case pointer:
		r.pointer(s, v)
	case list:
		r.list(s, v)
	case table:
		r.table(s, v)
	}
}

func (r *reader) name() string {
	if number := r.upTo(len(r.names)); number > 0 {
		return r.names[number-1]
	}
	size := r.number()
	if size > uint64(len(r.in)) {
		r.fail()
		return ""
	}
	name := string(r.in[:size])
	if r.in = r.in[size:]; len(r.names) < maxNames {
		r.names = append(r.names, name)
	}
	return name
}

// nextChange returns the index of the one after last among so many, or -1.
func (r *reader) nextChange(last, count int) int {
	if distance := r.upTo(count - 1 - last); distance > 0 {
		return last + distance
	}
	return -1
}

func (r *reader) pointer(s *shape, v reflect.Value) {
	if r.upTo(1) == 0 {
		v.SetZero()
		return
	}
	next := reflect.New(s.elem.typ)
	if !v.IsNil() {
		next.Elem().Set(v.Elem())
	}
	r.value(s.elem, next.Elem())
	v.Set(next)
}

// length returns that of a list or a table. If that is nil, it makes v so and returns -1.
func (r *reader) length(v reflect.Value) int {
	length := r.upTo(v.Len()+r.elements+1) - 1
	if r.elements -= max(0, length-v.Len()); length < 0 {
		v.SetZero()
	}
	return length
}

func (r *reader) list(s *shape, v reflect.Value) {
	length := r.length(v)
	if length < 0 {
		return
	}
	next := reflect.MakeSlice(s.typ, length, length)
	reflect.Copy(next, v)
	for i := r.nextChange(-1, length); i >= 0; i = r.nextChange(i, length) {
		r.value(s.elem, next.Index(i))
	}
	v.Set(next)
}

func (r *reader) table(s *shape, v reflect.Value) {
	length := r.length(v)
	if length < 0 {
		return
	}
	next := reflect.MakeMapWithSize(s.typ, length)
	for range length {
		key, elem := reflect.ValueOf(r.name()).Convert(s.typ.Key()), reflect.New(s.elem.typ).Elem()
		if before := v.MapIndex(key); before.IsValid() {
			elem.Set(before)
		}
		r.value(s.elem, elem)
		next.SetMapIndex(key, elem)
	}
	v.Set(next)
}
