package cookie

import (
	"strings"
	"testing"
)

var old, current = []byte("old"), []byte("current")

func find(s *Signer, fields ...string) (payload string, former, ok bool) {
	var raw [][]byte
	for _, field := range fields {
		raw = append(raw, []byte(field))
	}
	found, former, ok := s.Find(nil, raw)
	return string(found), former, ok
}

func TestCookieIsFoundAmongOthersAndOutlivesItsSecret(t *testing.T) {
	pair := string(NewSigner([][]byte{old}, "c", "shop").Append(nil, []byte("place")))
	if payload, former, ok := find(NewSigner([][]byte{old}, "c", "shop"), "a=b", "c=junk; "+pair+" ;d"); payload != "place" || former || !ok {
		t.Errorf("another node finds %q, %v, %v", payload, former, ok)
	}
	if payload, former, ok := find(NewSigner([][]byte{current, old}, "c", "shop"), pair); payload != "place" || !former || !ok {
		t.Errorf("under a new secret it finds %q, %v, %v", payload, former, ok)
	}
}

func TestOnlyGenuineCookiesAreFound(t *testing.T) {
	s := NewSigner([][]byte{current}, "c", "shop")
	pair := string(s.Append(nil, []byte("place")))
	bad := []string{
		"c=", "c", "c=" + strings.Repeat("A", 4000), pair + "A",
		string(NewSigner([][]byte{old}, "c", "shop").Append(nil, []byte("place"))),
		string(NewSigner([][]byte{current}, "c", "other").Append(nil, []byte("place"))),
		"c" + string(NewSigner([][]byte{current}, "d", "shop").Append(nil, []byte("place")))[1:],
	}
	for i := len("c="); i < len(pair); i++ {
		bad = append(bad, pair[:i], pair[:i]+string(pair[i]^1)+pair[i+1:])
	}
	for _, field := range bad {
		if payload, _, ok := find(s, field); ok {
			t.Errorf("%s passes for %q", field, payload)
		}
	}
}

func BenchmarkFind(b *testing.B) {
	s := NewSigner([][]byte{current}, "c", "shop")
	fields := [][]byte{s.Append([]byte("session=0123456789abcdef; "), make([]byte, 48))}
	var dst [MaxPayload]byte
	for b.Loop() {
		s.Find(dst[:0], fields)
	}
}
