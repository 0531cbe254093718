package readiness

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestEstimate(t *testing.T) {
	const ms = time.Millisecond
	var (
		holder = Node{Most: 8, Rights: 8, InMemory: 1, Start: 50 * ms}
		blank  = Node{Most: 8, Rights: 8}
		copied = Node{Most: 8, Rights: 8, InMemory: 1, Start: 50 * ms, Copy: 2 * time.Second}
	)
	times := func(n int, node Node) []Node { return slices.Repeat([]Node{node}, n) }
	site := func(nodes ...Node) [][]Node { return [][]Node{nodes} }
	const guess = " (a guess from its size: no copy for demand has been timed)"
	for name, c := range map[string]struct {
		Fleet
		want string
	}{
		"standby covers the quota": {Fleet{Quota: 96, Sites: [][]Node{times(8, holder), times(8, holder)}}, "96 of the quota's 96 at once (0.1 s)"},
		"all are running":          {Fleet{Quota: 8, Sites: site(Node{Ready: 8, Most: 8, Rights: 8})}, "8 of the quota's 8 at once (running now)"},
		"rights must move":         {Fleet{Quota: 8, Sites: site(Node{Most: 8, InMemory: 1, Start: 50 * ms}, blank)}, "8 of the quota's 8 at once (0.2 s)"},
		"no start was timed": {Fleet{Quota: 8, Sites: site(Node{Most: 8, Rights: 8, InMemory: 1})},
			"8 of the quota's 8 at once (0.1 s, a guess until one has started)"},
		"one stuck fork": {Fleet{Quota: 24, Sites: site(holder, holder, Node{Most: 8, Rights: 8, InMemory: 1, Start: time.Minute})},
			"24 of the quota's 24 at once (0.1 s)"},

		"timed copies": {Fleet{Quota: 160, Sites: [][]Node{times(7, copied), times(20, blank)}},
			"56 at once (0.1 s); all 160 in about 2.1 s, once 13 more nodes have the image"},
		"guessed copies": {Fleet{Quota: 16, ImageBytes: 3 * bytesPerSecond, Sites: site(holder, blank)},
			"8 at once (0.1 s); all 16 in about 3.1 s, once 1 more node has the image" + guess},
		"an arriving image is used first": {Fleet{Quota: 16, Sites: site(copied, blank, Node{Most: 8, InMemory: 0.75})},
			"8 at once (0.1 s); all 16 in about 0.6 s, once 1 more node has the image"},
		"only a disk has it": {Fleet{Quota: 8, Sites: site(Node{Most: 8, Stored: true, Start: 50 * ms, Load: 700 * ms})},
			"none at once; all 8 in about 0.8 s, once 1 more node has the image"},
		"an older revision runs": {Fleet{Quota: 16, Sites: site(copied, Node{Ready: 3, Most: 8, Rights: 8})},
			"11 at once (0.1 s); all 16 in about 2.1 s, once 1 more node has the image"},

		"too little room": {Fleet{Quota: 160, Sites: [][]Node{times(15, holder)}},
			"120 at once (0.1 s); at most 120 of 160: " + limitWords[NoRoom]},
		"a draining holder still sends": {Fleet{Quota: 16, Sites: site(Node{Ready: 4, InMemory: 1, Start: 50 * ms, Copy: time.Second}, blank)},
			"none at once; 8 in about 1.1 s, once 1 more node has the image; at most 8 of 16: " + limitWords[NoRoom]},
		"a dead node has rights": {Fleet{Quota: 24, Silent: true, Sites: site(holder, holder, Node{Most: 8, InMemory: 1})},
			"16 at once (0.1 s); at most 16 of 24: " + limitWords[Stranded]},
		"rights in transit are not lost": {Fleet{Quota: 16, Sites: site(holder, Node{Most: 8, InMemory: 1})}, "16 of the quota's 16 at once (0.2 s)"},
		"etcd is down": {Fleet{Quota: 16, LedgerDown: true, Sites: site(Node{Most: 8, Rights: 16, InMemory: 1, Start: 50 * ms}, Node{Most: 8, InMemory: 1})},
			"8 at once (0.1 s); at most 8 of 16: " + limitWords[LedgerDown]},
		"the snapshot is out of reach": {Fleet{Quota: 8, Sites: site(blank, Node{Most: 8, InMemory: 0.5})}, "at most 0 of 8: " + limitWords[NoSnapshot]},
		"nobody answers":               {Fleet{Quota: 8, Silent: true}, "at most 0 of 8: " + limitWords[Stranded]},
	} {
		before := slices.Concat(c.Sites...)
		if got := c.Estimate().String(); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
		if !reflect.DeepEqual(before, slices.Concat(c.Sites...)) {
			t.Errorf("%s: the estimate changed its input", name)
		}
	}
}
