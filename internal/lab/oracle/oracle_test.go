package oracle

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

type recorded struct {
	settings Settings
	version  uint64
	request  Request
	body     []byte
}

func recordedAnswers(t testing.TB) []recorded {
	data, err := os.ReadFile("testdata/answers.txt")
	if err != nil {
		t.Fatal(err)
	}
	var all []recorded
	for line := range strings.Lines(string(data)) {
		if line[0] == '#' {
			continue
		}
		var r recorded
		s := &r.settings
		if _, err := fmt.Sscan(line, &s.HeapMB, &s.Incompressible, &s.Lookups, &s.DataSeed, &r.version, &r.request.Key, &r.request.Quantity); err != nil {
			t.Fatal(err)
		}
		r.body = []byte(strings.TrimSpace(line[strings.Index(line, "{"):]))
		all = append(all, r)
	}
	return all
}

func TestAcceptsTheFunctionsAnswers(t *testing.T) {
	for _, r := range recordedAnswers(t) {
		if r.settings.Lookups == 0 {
			r.version = 0 // none is shown
		}
		a, err := New(r.settings).Check(r.request, r.body)
		if err != nil || len(a.OrderID) != 32 || a.MinVersion != r.version || a.MaxVersion != r.version {
			t.Errorf("%+v: %+v, %v", r.settings, a, err)
		}
	}
}

func TestRejectsAnyFlippedBitOrCut(t *testing.T) {
	r := recordedAnswers(t)[0]
	o := New(r.settings)
	for bit := range 8 * len(r.body) {
		body := bytes.Clone(r.body)
		body[bit/8] ^= 1 << (bit % 8)
		for _, spoilt := range [][]byte{body, r.body[:bit/8]} {
			if _, err := o.Check(r.request, spoilt); err == nil {
				t.Fatalf("accepted %s", spoilt)
			}
		}
	}
}

func TestSaysWhatIsWrong(t *testing.T) {
	r := recordedAnswers(t)[0]
	o := New(r.settings)
	a, err := o.Check(r.request, bytes.Replace(r.body, []byte(",1,1]"), []byte(",0,1]"), 1))
	if !errors.Is(err, ErrMixed) || a.MinVersion != 0 || a.MaxVersion != 1 || a.OrderID == "" {
		t.Errorf("a lookup that read zeros: %+v, %v", a, err)
	}
	if _, err := o.Check(Request{r.request.Key, r.request.Quantity + 1}, r.body); !errors.Is(err, ErrIncorrect) {
		t.Errorf("another buyer's answer: %v", err)
	}
	if _, err := o.Check(r.request, make([]byte, 200)); !errors.Is(err, ErrMalformed) {
		t.Errorf("zeros: %v", err)
	}
}

func TestRequestBody(t *testing.T) {
	want := Request{Key: 42, Quantity: 2}
	for size := range 100 {
		body := want.AppendBody([]byte("before"), size)[len("before"):]
		var got Request
		if err := json.Unmarshal(body, &got); err != nil || got != want || size > 40 && len(body) != size {
			t.Errorf("size %d: %s, %v", size, body, err)
		}
	}
}

func FuzzCheck(f *testing.F) {
	r := recordedAnswers(f)[0]
	o := New(r.settings)
	f.Add(r.body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := o.Check(r.request, body); err == nil && !json.Valid(body) {
			t.Fatalf("accepted %q", body)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	r := recordedAnswers(b)[0]
	for o := New(r.settings); b.Loop(); {
		o.Check(r.request, r.body)
	}
}

func TestAPartialChangeMustShowInEveryLookup(t *testing.T) {
	settings := Settings{HeapMB: 20, Lookups: 40, Changes: map[uint64]uint64{2: 500_000}}
	o, request, order := New(settings), Request{Key: 7, Quantity: 1}, strings.Repeat("a", orderDigits)
	right := o.AppendAnswer(nil, request, order, 2)
	if a, err := o.Check(request, right); err != nil || a.MinVersion != 2 || !bytes.Contains(right, []byte("1,2")) {
		t.Errorf("%s: %+v, %v", right, a, err)
	}
	oldOffers := bytes.Replace(o.AppendAnswer(nil, request, order, 1), []byte("]"), []byte("]"+dataVersion+"2"), 1)
	unnamed := bytes.Replace(right, []byte(dataVersion+"2"), nil, 1)
	settings.Changes = nil
	for _, wrong := range [][]byte{oldOffers, unnamed, New(settings).AppendAnswer(nil, request, order, 2)} {
		if _, err := o.Check(request, wrong); err == nil {
			t.Errorf("accepted %s", wrong)
		}
	}
}
