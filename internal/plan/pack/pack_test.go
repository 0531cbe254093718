package pack

import (
	"errors"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
)

type inner struct {
	Name  string
	Count int
}

type sample struct {
	Flag   bool
	Small  int8
	Large  uint64
	Single float32
	Double float64
	Inner  inner
	Maybe  *inner
	Number *int
	List   []inner
	Lists  [][]string
	Table  map[string]inner
	Words  map[string]string
}

// vary returns a value that shares some fields with the last, has zeros for some, and new ones for the rest.
func vary(random *rand.Rand, last *sample) *sample {
	next := *last
	for _, f := range reflect.ValueOf(&next).Elem().Fields() {
		switch random.Intn(6) {
		case 0:
			f.SetZero()
		case 1:
			drawn, _ := quick.Value(f.Type(), random)
			f.Set(drawn)
		case 2:
			if f.Kind() == reflect.Slice && f.Len() > 0 {
				f.Set(f.Slice(random.Intn(2), f.Len()-random.Intn(min(2, f.Len()))))
			}
		}
	}
	return &next
}

func counter() func() Stream {
	var last Stream
	return func() Stream { last++; return last }
}

func TestEveryValueIsReadAsWrittenAndStaysSo(t *testing.T) {
	random, name := rand.New(rand.NewSource(1)), counter()
	e := Encoder[sample]{Format: NewFormat[sample]()}
	d := Decoder[sample]{Format: NewFormat[sample]()}
	sent, got := []*sample{{}}, []*sample{{}}
	for range 700 { // more than a stream has places, and more names than it numbers
		next := vary(random, sent[len(sent)-1])
		value, err := d.Decode(e.Append(nil, next, name))
		if err != nil {
			t.Fatal(err)
		}
		sent, got = append(sent, next), append(got, value)
	}
	for i := range sent {
		if !reflect.DeepEqual(sent[i], got[i]) {
			t.Fatalf("value %d was sent as\n%+v\nand is now\n%+v", i, sent[i], got[i])
		}
	}
}

func TestOnlyChangesTakeBytes(t *testing.T) {
	value := func(count int, names ...string) *sample {
		return &sample{Double: 0.1, Lists: [][]string{names}, Table: map[string]inner{"a long name": {Count: 1}}, Inner: inner{Count: count}}
	}
	e := Encoder[sample]{Format: NewFormat[sample]()}
	e.Append(nil, value(1e9, "the first node", "the second node"), counter())
	for _, c := range []struct {
		value *sample
		most  int
	}{
		{value(1e9, "the first node", "the second node"), 1},
		{value(1e9+5, "the first node", "the second node"), 5},
		{value(1e9+5, "the second node", "the first node"), 11},
	} {
		if size := len(e.Append(nil, c.value, nil)) - headerSize; size > c.most {
			t.Errorf("%+v took %d bytes, for %d", c.value, size, c.most)
		}
	}
}

func TestAGapEndsTheStream(t *testing.T) {
	e := Encoder[inner]{Format: NewFormat[inner]()}
	d := Decoder[inner]{Format: NewFormat[inner]()}
	name := counter()
	first, _, third := e.Append(nil, &inner{Count: 1}, name), e.Append(nil, &inner{Count: 2}, name), e.Append(nil, &inner{Count: 3}, name)
	d.Decode(first)
	if _, err := d.Decode(first); !errors.Is(err, ErrRepeated) {
		t.Errorf("a repeat gave %v", err)
	}
	if _, err := d.Decode(third); !errors.Is(err, ErrMissed) {
		t.Errorf("a gap gave %v", err)
	}
	if got, err := d.Decode(e.Append(nil, e.Broken(StreamOf(third)), name)); err != nil || got.Count != 3 {
		t.Errorf("the next stream began with %v, %v", got, err)
	}
	if again := e.Broken(StreamOf(third)); again != nil {
		t.Errorf("a second word of the same gap gave %v", again)
	}
}

func TestLayoutFollowsTheFields(t *testing.T) {
	type (
		same     struct{ A, B int }
		swapped  struct{ B, A int }
		retyped  struct{ A, B uint }
		extended struct{ A, B, C int }
	)
	layout := NewFormat[[]struct{ A, B int }]().Layout()
	if layout != NewFormat[[]same]().Layout() || layout == NewFormat[[]swapped]().Layout() || layout == NewFormat[[]retyped]().Layout() || layout == NewFormat[[]extended]().Layout() {
		t.Error("the layouts are equal where the fields are not, or the reverse")
	}
}

func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewSource(1))
	for range 20 {
		e := Encoder[sample]{Format: NewFormat[sample]()}
		first := vary(random, &sample{})
		f.Add(e.Append(nil, first, counter()), e.Append(nil, vary(random, first), nil))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		d := Decoder[sample]{Format: NewFormat[sample]()}
		twin := d
		before, _ := d.Decode(first)
		want, _ := twin.Decode(first)
		d.Decode(second[:len(second)/2])
		d.Decode(second)
		if before != nil && !reflect.DeepEqual(before.List, want.List) {
			t.Error("a payload changed the value before it")
		}
	})
}
