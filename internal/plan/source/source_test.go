package source

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"pgregory.net/rapid"
)

// TestScenarios runs the scripts in testdata. Pass -rewrite to accept new output.
//
//	fetch [chunks=N] [holders=(a,b)] [strangers=N] [lazy=(a,b)] [far=(a,b)] [patient]
//	        starts a fetch; each line below lists one stripe's sources.
//	        Strangers are frozen holders, named after the others.
//	peer name=(a,b) [state=S] [rate=N] [rtt=MS] [offer=none|some|all] [slots=BOOL] [waits=BOOL] [ramp=BOOL]
//	        changes how peers behave; see type peer.
//	lazy parents=(a,b)   adds a lazy link.
//	run ms=N [behind]    lets time pass, with the child too busy to read if behind.
//	pause ms=N           lets time pass with the child stopped.
//	parents              prints each stripe's parent.
//	probes               prints how many probes were made.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		w := &world{peers: map[string]*peer{}}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			w.log.Reset()
			var ms int
			d.MaybeScanArgs(t, "ms", &ms)
			switch d.Cmd {
			case "fetch":
				w = &world{peers: w.peers}
				w.start(scanFetch(t, d, w))
			case "peer":
				scanPeer(t, d, w)
			case "lazy":
				var parents []string
				d.ScanArgs(t, "parents", &parents)
				w.machine.AddLazy(w.now, parents)
				w.act()
			case "run":
				w.behind = d.HasArg("behind")
				w.run(time.Duration(ms) * time.Millisecond)
			case "pause":
				w.now += time.Duration(ms) * time.Millisecond
				w.machine.Tick(w.now) // the timer may well fire before the sockets are read
				w.act()
			case "parents":
				return strings.Join(w.machine.Parents(), " ")
			case "probes":
				return fmt.Sprintf("%d, at most %d at once", w.probes, w.mostOpen)
			default:
				d.Fatalf(t, "unknown command %q", d.Cmd)
			}
			return w.log.String()
		})
	})
}

func scanFetch(t *testing.T, d *datadriven.TestData, w *world) Config {
	config := Config{Self: "self", Chunks: 10_000, Patient: d.HasArg("patient")}
	var holders []string
	var strangers int
	d.MaybeScanArgs(t, "chunks", &config.Chunks)
	d.MaybeScanArgs(t, "holders", &holders)
	d.MaybeScanArgs(t, "strangers", &strangers)
	d.MaybeScanArgs(t, "lazy", &config.Feed.Lazy)
	d.MaybeScanArgs(t, "far", &config.Feed.Far)
	for i := range strangers {
		holders = append(holders, fmt.Sprint("stranger", i))
		w.peers[holders[len(holders)-1]] = &peer{state: "frozen"}
	}
	config.Holders = func() []string { return holders }
	for line := range strings.Lines(d.Input) {
		config.Feed.Stripes = append(config.Feed.Stripes, strings.Fields(line))
	}
	return config
}

func scanPeer(t *testing.T, d *datadriven.TestData, w *world) {
	var names []string
	d.ScanArgs(t, "name", &names)
	for _, name := range names {
		if w.peers[name] == nil {
			w.peers[name] = &peer{state: "up", rate: 5000, offer: All, slots: true}
		}
		p := w.peers[name]
		d.MaybeScanArgs(t, "state", &p.state)
		d.MaybeScanArgs(t, "rate", &p.rate)
		d.MaybeScanArgs(t, "slots", &p.slots)
		d.MaybeScanArgs(t, "waits", &p.waits)
		d.MaybeScanArgs(t, "ramp", &p.ramp)
		var rtt int
		if d.MaybeScanArgs(t, "rtt", &rtt) {
			p.rtt = time.Duration(rtt) * time.Millisecond
		}
		var offer string
		if d.MaybeScanArgs(t, "offer", &offer) {
			p.offer = map[string]Offer{"none": None, "some": Some, "all": All}[offer]
		}
	}
}

// Whatever the other nodes do, a fetch ends with every connection closed, and
// it is lost only if no holder stays healthy.
func TestEveryFetchEnds(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e"}
	some := rapid.SliceOfN(rapid.SampledFrom(append(names, "self")), 0, 3)
	anyPeer := rapid.Custom(func(t *rapid.T) *peer {
		p := &peer{
			state: rapid.SampledFrom([]string{"up", "up", "dead", "frozen", "empty", "corrupt"}).Draw(t, "state"),
			rate:  rapid.SampledFrom([]float64{0, 30, 5000}).Draw(t, "rate"),
			rtt:   time.Duration(rapid.IntRange(0, 60).Draw(t, "rtt")) * time.Millisecond,
			waits: rapid.Bool().Draw(t, "waits"), slots: rapid.Bool().Draw(t, "slots"),
		}
		if p.rate > 0 && p.state != "empty" {
			p.offer = Offer(rapid.IntRange(int(Some), int(All)).Draw(t, "offer"))
		}
		return p
	})
	rapid.Check(t, func(t *rapid.T) {
		w := &world{peers: map[string]*peer{}}
		healthy := rapid.Bool().Draw(t, "a healthy holder")
		if healthy {
			w.peers["healthy"] = &peer{state: "up", rate: 5000, rtt: 60 * time.Millisecond, offer: All}
		}
		for _, name := range names {
			w.peers[name] = anyPeer.Draw(t, name)
		}
		feed := Feed{Stripes: rapid.SliceOfN(some, 0, 4).Draw(t, "stripes"), Lazy: some.Draw(t, "lazy")}
		feed.Far = some.Draw(t, "far")
		w.start(Config{Self: "self", Feed: feed, Chunks: 2000, Holders: func() []string { return append(names, "healthy") }})
		for range rapid.IntRange(0, 10).Draw(t, "changes") {
			w.run(time.Duration(rapid.IntRange(1, 600).Draw(t, "ms")) * time.Millisecond)
			w.peers[rapid.SampledFrom(names).Draw(t, "who")] = anyPeer.Draw(t, "becomes")
			if w.count(Lazy) > 1 {
				t.Fatalf("two lazy links:\n%s", &w.log)
			}
		}
		w.run(100 * time.Second)
		if w.verdict == "" || len(w.wires) > 0 || healthy && w.verdict != Done {
			t.Fatalf("verdict %q with %d connections open:\n%s", w.verdict, len(w.wires), &w.log)
		}
	})
}
