package tree

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestStripedOverloadsNobodyAndHasNoCycles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := Request{
			Stripes: rapid.IntRange(1, 8).Draw(t, "stripes"), Transfer: time.Second,
			RoundTrip: func(string, string) time.Duration { return time.Microsecond },
		}
		for i := range rapid.IntRange(0, 3).Draw(t, "sources") {
			r.Sources = append(r.Sources, Member{Name: fmt.Sprint("source", i)})
		}
		for i := range rapid.IntRange(1, 60).Draw(t, "joiners") {
			r.Joiners = append(r.Joiners, Member{Name: fmt.Sprint("joiner", i)})
		}
		grown, streams := Striped(r), map[string]int{}
		for stripe, edges := range grown {
			attached := []string{Outside, "source0", "source1", "source2"}
			for _, edge := range edges {
				for _, elder := range grown.Lineage(stripe, edge.Child) {
					if !slices.Contains(attached, elder) {
						t.Fatalf("%s may wait on %s, which was attached after it", edge.Child, elder)
					}
				}
				attached = append(attached, edge.Child)
				streams[edge.Parent]++
			}
			if len(edges) != len(r.Joiners) {
				t.Fatalf("stripe %d reaches %d of %d joiners", stripe, len(edges), len(r.Joiners))
			}
		}
		for name, count := range streams {
			if count > r.Stripes {
				t.Fatalf("%q sends %d streams, which is more than one image of %d", name, count, r.Stripes)
			}
		}
	})
}

func TestOrphansFormAChain(t *testing.T) {
	grown := Tree{{{"root", "parent"}, {"parent", "a"}, {"parent", "b"}, {"parent", "c"}}}
	for child, want := range map[string][]string{"a": {"parent", "root"}, "b": {"parent", "a", "root"}, "c": {"parent", "b", "root"}} {
		if got := grown.Lineage(0, child); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", child, got, want)
		}
	}
}

func TestAnOrphanOfOneSourceSparesTheOther(t *testing.T) {
	grown := Tree{{{"one", "a"}, {"other", "b"}, {"other", "c"}}}
	for child, want := range map[string][]string{"a": {"one"}, "b": {"other", "a"}, "c": {"other", "b"}} {
		if got := grown.Lineage(0, child); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", child, got, want)
		}
	}
}

func TestSmallMachinesRelayLast(t *testing.T) {
	sent := func(holderSends, joinerSends time.Duration, joiners int) (byHolders, byJoiners int) {
		r := Request{Stripes: 8, Transfer: time.Second, Machines: true, RoundTrip: func(string, string) time.Duration { return time.Millisecond }}
		for i := range 4 {
			r.Sources = append(r.Sources, Member{Name: fmt.Sprint("holder", i), Send: holderSends, Busy: true})
		}
		for i := range joiners {
			r.Joiners = append(r.Joiners, Member{Name: fmt.Sprint("joiner", i), Send: joinerSends})
		}
		for _, edge := range slices.Concat(Striped(r)...) {
			if edge.Parent[0] == 'h' {
				byHolders++
			} else {
				byJoiners++
			}
		}
		return byHolders, byJoiners
	}
	if byHolders, _ := sent(time.Second, time.Second, 4); byHolders != 8 {
		t.Errorf("among large machines the busy holders send %d streams; want one image, which is 8", byHolders)
	}
	if _, byJoiners := sent(time.Second/2, 3*time.Second, 4); byJoiners > 4*2 {
		t.Errorf("small joiners relay %d streams, and have time for two each", byJoiners)
	}
	if _, byJoiners := sent(time.Second/2, 9*time.Second, 4); byJoiners != 0 {
		t.Errorf("joiners that have no time for one stream relay %d, although there is a holder for each", byJoiners)
	}
	if byHolders, byJoiners := sent(time.Second/2, 3*time.Second, 16); byJoiners < byHolders/2 {
		t.Errorf("of sixteen images the holders send %d streams and the joiners only %d", byHolders, byJoiners)
	}
}
