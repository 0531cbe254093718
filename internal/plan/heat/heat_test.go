package heat

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/event"
)

const imageBytes = 600 << 20

func idle() Candidate {
	return Candidate{ImageBytes: imageBytes, Report: Report{
		Room: 8, FreeRoom: 8, Slots: 16, FreeSlots: 16, Cores: 4, IdleCPU: 1, FreeMemory: 2 * imageBytes,
	}}
}

func TestWhatMovesARating(t *testing.T) {
	const worse, same, better = -1, 0, 1
	for _, c := range []struct {
		name                string
		change              func(*Candidate)
		destination, parent int
	}{
		{"a stored copy", func(c *Candidate) { c.Stored = true }, better, same},
		{"an older snapshot", func(c *Candidate) { c.Outdated = true }, better, same},
		{"demand", func(c *Candidate) { c.Demand = 1 }, better, same},
		{"rights", func(c *Candidate) { c.Rights = 4 }, better, same},
		{"less room", func(c *Candidate) { c.Report.FreeRoom = 2 }, worse, same},
		{"fewer cores", func(c *Candidate) { c.Report.Cores = 2 }, worse, same},
		{"more cores than a copy can use", func(c *Candidate) { c.Report.Cores = 64 }, same, same},
		{"an image on its way", func(c *Candidate) { c.PendingImages = 1 }, worse, same},
		{"busy cores", func(c *Candidate) { c.Report.IdleCPU = 0.2 }, worse, worse},
		{"streams", func(c *Candidate) { c.Report.Streams = 8 }, worse, worse},
		{"slots taken", func(c *Candidate) { c.Report.FreeSlots = 4 }, worse, worse},
		{"slots promised", func(c *Candidate) { c.PendingLinks = 12 }, worse, worse},
	} {
		changed := idle()
		c.change(&changed)
		moved := func(rate Rater) int { return cmp.Compare(rate(changed).Score, rate(idle()).Score) }
		if d, p := moved(Destination), moved(Parent); d != c.destination || p != c.parent {
			t.Errorf("%s moved the ratings as destination and parent by %d and %d, want %d and %d", c.name, d, p, c.destination, c.parent)
		}
	}
}

func TestOnlyAFreshReportRulesANodeOut(t *testing.T) {
	c := idle()
	c.Demand, c.Rights, c.Report.FreeMemory = 1, 8, imageBytes-1
	if score := Destination(c).Score; score >= 0 {
		t.Errorf("a node with no memory for the image scores %v", score)
	}
	c.Age = 10 * halfLife
	if score := Destination(c).Score; score < 0 {
		t.Errorf("a node that once had no memory still scores %v", score)
	}
}

func TestOldReportsCountForLess(t *testing.T) {
	for name, rate := range map[string]Rater{"destination": Destination, "parent": Parent} {
		lead := func(age time.Duration) float64 {
			free, full := idle(), idle()
			full.Report.FreeRoom, full.Report.FreeSlots, full.Report.IdleCPU = 0, 0, 0
			free.Age, full.Age = age, age
			return rate(free).Score - rate(full).Score
		}
		if fresh, old := lead(0), lead(halfLife); fresh <= 0 || math.Abs(old-fresh/2) > 1e-9 {
			t.Errorf("as a %s, an idle node leads a full one by %v, and after one half-life by %v", name, fresh, old)
		}
	}
}

func TestRankShufflesOnlyNearTies(t *testing.T) {
	scores := map[string]float64{"poor": 1 - 2*margin, "good": 1, "best": 1 + margin/5}
	rate := func(c Candidate) event.Rating { return event.Rating{Node: c.Node, Score: scores[c.Node]} }
	random, firsts := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range 200 {
		ranked := Rank([]Candidate{{Node: "poor"}, {Node: "good"}, {Node: "best"}}, rate, random)
		if last := ranked[2]; last.Node != "poor" || last.Score != scores["poor"] {
			t.Fatalf("ranked %v", ranked)
		}
		firsts[ranked[0].Node]++
	}
	if firsts["good"] == 0 || firsts["best"] <= firsts["good"] {
		t.Errorf("the first places went %v", firsts)
	}
}

func TestTemperatureRisesWithUse(t *testing.T) {
	r := idle().Report
	cold := Temperature(r)
	r.FreeRoom, r.IdleCPU = 4, 0.5
	warm := Temperature(r)
	r.FreeRoom, r.FreeSlots, r.IdleCPU, r.Streams = 0, 0, 0, 64
	if hot := Temperature(r); cold != 0 || warm <= cold || hot <= warm || hot > 1 {
		t.Errorf("idle, half used and full are %v, %v and %v", cold, warm, hot)
	}
	if unknown := Temperature(Report{}); !(unknown >= 0 && unknown <= 1) {
		t.Errorf("an empty report has temperature %v", unknown)
	}
}
