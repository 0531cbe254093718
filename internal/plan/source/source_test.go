package source

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"pgregory.net/rapid"
)

// TestScenarios runs the scripts in testdata. Pass -rewrite to accept new output.
// An image is 10,000 chunks, and a node sends 5,000 a second unless it is told otherwise.
//
//	new      starts afresh.
//	node name=(a,b) [state=S] [rate=N] [rtt=MS] [slots=BOOL] [ramp=BOOL] [chunks=N] [to=CHILD]
//	         makes holders, or changes nodes. With to, the rate is for that pair alone.
//	         Ramp is TCP's slow start, and needs an rtt. Chunks is how many a holder has.
//	fetch name=(a,b) [holders=(a,b)] [strangers=N] [lazy=(a,b)] [patient]
//	         starts fetches that are each other's peers. Each line below lists one stripe's
//	         sources, and the stripes are dealt to the nodes in turn. Strangers are frozen holders.
//	regroup name=(a,b)   the same, but those that are running only follow their new feeds.
//	lazy name=a parents=(a,b)   adds a lazy link.
//	prefer name=(a,b) from=N to=N   adds chunks to the working set.
//	fault name=a chunk=N
//	run ms=N                    lets time pass.
//	traffic                     prints the images that each parent has sent.
//	has name=a from=N to=N      prints how much it has of those chunks, and of all.
//	probes name=a               prints how many nodes the search dialled.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		w := newWorld(10_000)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			w.log.Reset()
			var names, parents []string
			var ms, from, to int
			d.MaybeScanArgs(t, "name", &names)
			switch d.Cmd {
			case "new":
				w = newWorld(w.chunks)
			case "node":
				scanNodes(t, d, w, names)
			case "fetch":
				scanFetches(t, d, w, names)
			case "regroup":
				w.regroup(names, stripesOf(d), Config{})
			case "lazy":
				d.ScanArgs(t, "parents", &parents)
				w.node(names[0]).machine.Follow(w.now, Feed{Lazy: parents})
				w.act(w.node(names[0]))
			case "prefer", "has":
				d.ScanArgs(t, "from", &from)
				d.ScanArgs(t, "to", &to)
				span := FullSet(w.chunks)
				for i := range span {
					span[i] = Word{i, span[i]}.within(to).Bits &^ Word{i, span[i]}.within(from).Bits
				}
				if have := w.node(names[0]).have; d.Cmd == "has" {
					lacking := slices.Clone(have)
					lacking.CatchUp(span)
					return fmt.Sprintf("%d of %d, and %d in all", to-from-lacking.Count()+have.Count(), to-from, have.Count())
				}
				for _, name := range names {
					w.node(name).machine.Prefer(NewSet(w.chunks).CatchUp(span))
				}
			case "fault":
				d.ScanArgs(t, "chunk", &from)
				w.node(names[0]).machine.Faulted(from)
			case "run":
				d.ScanArgs(t, "ms", &ms)
				w.run(time.Duration(ms) * time.Millisecond)
			case "traffic":
				return w.traffic()
			case "probes":
				return fmt.Sprintf("%d, at most %d at once", w.node(names[0]).probes, w.node(names[0]).mostProbes)
			default:
				d.Fatalf(t, "unknown command %q", d.Cmd)
			}
			return w.log.String()
		})
	})
}

func (w *world) traffic() string {
	sent := map[string]int{}
	for _, n := range w.nodes {
		for parent, chunks := range n.from {
			sent[parent] += chunks
		}
	}
	var parts []string
	for _, parent := range slices.Sorted(maps.Keys(sent)) {
		parts = append(parts, fmt.Sprintf("%s %.2f", parent, float64(sent[parent])/float64(w.chunks)))
	}
	return strings.Join(parts, ", ")
}

func scanFetches(t *testing.T, d *datadriven.TestData, w *world, names []string) {
	var holders, lazy []string
	var strangers int
	d.MaybeScanArgs(t, "holders", &holders)
	d.MaybeScanArgs(t, "strangers", &strangers)
	d.MaybeScanArgs(t, "lazy", &lazy)
	for i := range strangers {
		holders = append(holders, fmt.Sprint("stranger", i))
		w.node(holders[len(holders)-1]).state = "frozen"
	}
	w.startGroup(names, stripesOf(d), Config{Feed: Feed{Lazy: lazy}, Holders: func() []string { return holders }, Patient: d.HasArg("patient")})
	if len(names) > 1 {
		w.log.Reset() // of the first one's dials
	}
}

func stripesOf(d *datadriven.TestData) (stripes [][]string) {
	for line := range strings.Lines(d.Input) {
		stripes = append(stripes, strings.Fields(line))
	}
	return stripes
}

func (w *world) startGroup(names []string, stripes [][]string, config Config) {
	for _, name := range names {
		w.node(name).machine = nil
	}
	w.regroup(names, stripes, config)
}

func (w *world) regroup(names []string, stripes [][]string, config Config) {
	for i, name := range names {
		config.Self, config.Feed.Peers, config.Feed.Stripes = name, names, make([][]string, len(stripes))
		for stripe := i; stripe < len(stripes); stripe += len(names) {
			config.Feed.Stripes[stripe] = stripes[stripe]
		}
		if n := w.node(name); n.machine == nil {
			w.start(config)
		} else {
			n.machine.Follow(w.now, config.Feed)
			w.act(n)
		}
	}
}

func scanNodes(t *testing.T, d *datadriven.TestData, w *world, names []string) {
	for _, name := range names {
		n, rtt, child := w.node(name), 0, ""
		d.MaybeScanArgs(t, "state", &n.state)
		d.MaybeScanArgs(t, "slots", &n.slots)
		d.MaybeScanArgs(t, "ramp", &n.ramp)
		if chunks := 0; d.MaybeScanArgs(t, "chunks", &chunks) {
			n.have = NewSet(w.chunks)
			copy(n.have, FullSet(chunks))
		}
		if d.MaybeScanArgs(t, "rtt", &rtt) {
			n.rtt = time.Duration(rtt) * time.Millisecond
		}
		if rate := 0.0; d.MaybeScanArgs(t, "rate", &rate) && d.MaybeScanArgs(t, "to", &child) {
			n.pairs[child] = rate
		} else if d.HasArg("rate") {
			n.rate = rate
		}
	}
}

// Whatever the other nodes do, a fetch ends with every connection closed, and
// it is lost only if no holder stays healthy.
func TestEveryFetchEnds(t *testing.T) {
	const chunks = 600 // which three nodes can take from the slowest holder in a minute
	names := []string{"a", "b", "c", "d", "e"}
	some := rapid.SliceOfN(rapid.SampledFrom(append(names, "self", "peer1")), 0, 3)
	change := func(t *rapid.T, n *node) {
		n.state = rapid.SampledFrom([]string{"up", "up", "dead", "frozen", "empty", "corrupt"}).Draw(t, "state")
		n.rate = rapid.SampledFrom([]float64{0, 30, 1500}).Draw(t, "rate")
		n.rtt = time.Duration(rapid.IntRange(0, 60).Draw(t, "rtt")) * time.Millisecond
		n.slots = rapid.Bool().Draw(t, "slots")
	}
	hurry := func(t *rapid.T, feed Feed) Feed {
		feed.Intake, feed.Spares = rapid.SampledFrom([]float64{0, 1e5, 1e9}).Draw(t, "intake"), some.Draw(t, "spares")
		feed.Starts = rapid.SliceOfN(rapid.Int(), 0, 3).Draw(t, "starts")
		return feed
	}
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(chunks)
		healthy := rapid.Bool().Draw(t, "a healthy holder")
		if healthy {
			w.node("healthy").rtt, w.node("healthy").rate = 60*time.Millisecond, 1500
		}
		for _, name := range names {
			change(t, w.node(name))
			w.node(name).have = append(FullSet(rapid.SampledFrom([]int{0, 200, chunks}).Draw(t, "has")), NewSet(chunks)...)[:len(NewSet(chunks))]
		}
		group := []string{"self", "peer1", "peer2"}[:rapid.IntRange(1, 3).Draw(t, "group")]
		w.startGroup(group, rapid.SliceOfN(some, 0, 4).Draw(t, "stripes"), Config{
			Feed: hurry(t, Feed{Lazy: some.Draw(t, "lazy")}), Holders: func() []string { return append(names, "healthy") },
		})
		self := w.node("self")
		for range rapid.IntRange(0, 10).Draw(t, "changes") {
			w.run(time.Duration(rapid.IntRange(1, 600).Draw(t, "ms")) * time.Millisecond)
			change(t, w.node(rapid.SampledFrom(slices.Concat(names, group[1:])).Draw(t, "who")))
			if rapid.IntRange(0, 3).Draw(t, "regroup") == 0 {
				w.regroup(group, rapid.SliceOfN(some, 0, 4).Draw(t, "stripes"), Config{Feed: hurry(t, Feed{})})
			}
			if self.count(func(c *wire) bool { return c.Role == Lazy }) > 1 {
				t.Fatalf("two lazy links:\n%s", &w.log)
			}
		}
		for end := w.now + 100*time.Second; w.now < end && self.verdict == ""; {
			w.run(100 * time.Millisecond)
		}
		if self.verdict == "" || len(self.wires) > 0 || healthy && self.verdict != Done {
			t.Fatalf("verdict %q with %d chunks and %d connections open:\n%s", self.verdict, self.have.Count(), len(self.wires), &w.log)
		}
	})
}
