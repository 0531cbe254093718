package scenario

import (
	"slices"
	"strings"
	"testing"
)

// shop parses functions a, with traffic, and b and c, without, which have these further keys.
func shop(a, b, c string) (*Scenario, error) {
	return Parse("shop.yaml", []byte(`fleet: {sites: [2]}
functions:
  - {name: a, heap_mb: 1, service_ms: 1, quota: 2, traffic: {rps: [[0, 10], [1, 30]]}, `+a+`}
  - {name: b, heap_mb: 1, service_ms: 2, quota: 2, `+b+`}
  - {name: c, heap_mb: 1, service_ms: 4, quota: 2, `+c+`}
`))
}

func TestCallsAndPriority(t *testing.T) {
	s, err := shop("priority: 10, calls: [c, b]", "priority: -1, calls: [c]", "")
	if err != nil {
		t.Fatal(err)
	}
	a, b := s.Functions[0], s.Functions[1]
	if a.Priority != 10 || b.Priority != -1 || !a.HasBuyers() || b.HasBuyers() || !slices.Equal(s.Callees(0), []int{2, 1}) {
		t.Errorf("got %+v", s.Functions)
	}
}

func TestMistakenCallsAreRefused(t *testing.T) {
	for _, c := range []struct{ a, b, c, want string }{
		{"calls: [b, d]", "calls: [c]", "", `:3: a calls "d", and no function is named so`},
		{"calls: [b]", "", "", ":5: c needs traffic"},
		{"calls: [b]", "calls: [c]", "calls: [b]", ":4: calls must not form a cycle, as in b -> c -> b"},
		{"calls: [b, c, a]", "", "", "as in a -> a"},
		{"calls: [" + strings.Repeat("b, ", 20) + "]", "calls: [" + strings.Repeat("c, ", 20) + "]", "", "over 256 calls"},
	} {
		if _, err := shop(c.a, c.b, c.c); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}
