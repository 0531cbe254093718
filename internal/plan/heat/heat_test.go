package heat

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

const ms = time.Millisecond

var idle = Report{Room: 8, FreeRoom: 8, Slots: 16, FreeSlots: 16, Cores: 4, IdleCPU: 1, Link: 1e9, CopyCPU: 2e-9}

func TestSlowestResourceSetsThePace(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Candidate, *Job)
		want   time.Duration
	}{
		"a fast link":        {func(*Candidate, *Job) {}, 500 * ms},
		"a slow link":        {func(c *Candidate, _ *Job) { c.Report.Link = 1e8 }, 5000 * ms},
		"busy cores":         {func(c *Candidate, _ *Job) { c.Report.IdleCPU = 0 }, 1000 * ms},
		"slow parents":       {func(_ *Candidate, j *Job) { j.Sources = 2 * time.Second }, 2000 * ms},
		"another copy":       {func(c *Candidate, _ *Job) { c.OtherCopies = 1 }, 1000 * ms},
		"nothing measured":   {func(c *Candidate, j *Job) { c.Report, j.Typical = Report{}, Report{Link: 2e8} }, 2500 * ms},
		"a running copy":     {func(c *Candidate, _ *Job) { c.Remaining = 70 * ms }, 70 * ms},
		"the steps about it": {func(_ *Candidate, j *Job) { j.Connect, j.Start = 100*ms, 20*ms }, 620 * ms},
	} {
		candidate, job := Candidate{Report: idle}, Job{Bytes: 5e8}
		c.change(&candidate, &job)
		if got := Predict(candidate, job).Serves; got.Round(ms) != c.want {
			t.Errorf("%s: serves after %v, want %v", name, got, c.want)
		}
	}
}

func TestSavingsMatchACountByTheMillisecond(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Prediction {
		return Prediction{Room: random.IntN(9), Serves: time.Duration(random.IntN(3)*random.IntN(800)) * ms}
	}
	for range 300 {
		var supply Supply
		for range random.IntN(6) {
			supply.Add(draw())
		}
		p, need, want := draw(), 30*random.Float64(), 0.0
		for at := p.Serves; at < time.Second; at += ms {
			short := need
			for _, other := range supply.byTime {
				if other.Serves <= at {
					short -= float64(other.Room)
				}
			}
			want += max(0, min(short, float64(p.Room))) / 1000
		}
		if got := supply.Saves(p, need, time.Second); math.Abs(got-want) > 1e-6 {
			t.Fatalf("%+v saves %g of a need of %g with %+v, want %g", p, got, need, supply, want)
		}
	}
}

func TestOnlyACopyThatIsFarBehindIsMadeUpFor(t *testing.T) {
	for remaining, want := range map[time.Duration]int{1100 * ms: 0, 5000 * ms: 1} {
		var supply Supply
		supply.Add(Prediction{Room: 8, Serves: remaining})
		if got := supply.Worthwhile([]Prediction{{Room: 8, Serves: time.Second, Costs: 3}}, 8); len(got) != want {
			t.Errorf("with %v to go: %+v", remaining, got)
		}
	}
}

func TestAShortageIsNeverLeftStanding(t *testing.T) {
	if got := new(Supply).Worthwhile([]Prediction{{Room: 1, Serves: time.Minute, Costs: 100}}, 1); len(got) != 1 {
		t.Error("the only node was thought too dear")
	}
}

func TestNearTiesFallAtRandomButSlowNodesComeLast(t *testing.T) {
	random, firsts := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range 300 {
		ranked := new(Supply).Worthwhile([]Prediction{
			{Node: "slow", Room: 8, Serves: 2000 * ms}, {Node: "a", Room: 8, Serves: 1000 * ms}, {Node: "b", Room: 8, Serves: 1020 * ms},
		}, 100)
		Measured{}.Rank(ranked, random)
		firsts[ranked[0].Node]++
	}
	if firsts["slow"] > 0 || firsts["a"] < 50 || firsts["b"] < 50 {
		t.Errorf("first choices: %v", firsts)
	}
}

// runTests gives the meter the results that it asks for, from peers taken in turn.
func runTests(m *Meter, from, to time.Duration, own float64, peers ...float64) (tests int, link float64) {
	for now := from; now < to; now += 25 * ms {
		for due := m.TestDue(now, 1); due; tests++ {
			due = m.Tested(min(own, peers[m.taken%len(peers)]))
		}
	}
	var r Report
	m.Fill(&r)
	return tests, r.Link
}

func TestMeterTellsItsOwnLinkFromItsPeers(t *testing.T) {
	var m Meter
	if _, link := runTests(&m, 0, 600*ms, 1e9, 1e9, 1e8, 1e9); link != 1e9 {
		t.Errorf("beside slow peers it measured %g", link)
	}
	if _, link := runTests(&m, 600*ms, 1600*ms, 1e8, 1e9); link != 1e8 {
		t.Errorf("a second after its link slowed it measured %g", link)
	}
	runTests(&m, 1600*ms, 5*time.Minute, 1e8, 1e9)
	if tests, _ := runTests(&m, 5*time.Minute, 15*time.Minute, 1e8, 1e9); tests > 11 {
		t.Errorf("it ran %d tests in ten steady minutes", tests)
	}
	if m.TestDue(m.testAt, 0.2) || !m.TestDue(m.testAt+tuning.MaxTestGap, 0.2) {
		t.Error("a busy node should test later, but should test")
	}
}

func TestMeterLearnsTheCostOfACopyUnlessTheLinkWasFull(t *testing.T) {
	for took, want := range map[time.Duration]float64{550 * ms: 0, time.Second: 8e-9, time.Minute: 2 * tuning.DefaultCopyCPU} {
		var m Meter
		var r Report
		m.Copied(took, NewProgress(0, idle, 5e8))
		if m.Fill(&r); math.Abs(r.CopyCPU-want) > 1e-12 {
			t.Errorf("after a copy of %v a byte costs %g, want %g", took, r.CopyCPU, want)
		}
	}
}

func TestCopyThatBeatsTheTestsRaisesTheEstimate(t *testing.T) {
	var m Meter
	var r Report
	m.Tested(4e8)
	m.Copied(time.Second, NewProgress(0, idle, 6e8))
	if m.Fill(&r); r.Link != 6e8 {
		t.Errorf("the link is taken for %g", r.Link)
	}
}

func TestRunningCopyShowsItsOwnPace(t *testing.T) {
	for _, lasts := range []time.Duration{500 * ms, 5000 * ms} {
		p, now := NewProgress(0, idle, 5e8), time.Duration(0)
		var remaining time.Duration
		for ; now <= lasts/2; now += 25 * ms {
			remaining = p.Remaining(now, float64(now)/float64(lasts))
		}
		if math.Abs(float64(remaining)/float64(lasts/2)-1) > 0.05 {
			t.Errorf("halfway through %v it predicts %v more", lasts, remaining)
		}
	}
}

func TestTemperatureFollowsTheScarcestResource(t *testing.T) {
	busy := idle
	busy.FreeRoom, busy.IdleCPU = 2, 0.5
	if cold, hot := Temperature(idle), Temperature(busy); cold != 0 || hot != 0.75 {
		t.Errorf("idle: %g, busy: %g", cold, hot)
	}
}
