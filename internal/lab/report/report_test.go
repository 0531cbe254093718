package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// Set this to look at the pages after changing them. It is off because no check needs the files. It has no measurement or
// journal page.
var samples = flag.String("samples", "", "a folder in which to leave pages drawn from made-up runs, to look at")

const ms = time.Millisecond

func loadScenario(t testing.TB, name string) *scenario.Scenario {
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func near(got, want, part float64) bool { return math.Abs(got-want) <= part*math.Abs(want) }

// The figures here are worked out by hand from the definitions.
func TestFigures(t *testing.T) {
	s := loadScenario(t, "onsale-16") // scored from 2 to 12 s; 3 ms a request
	tally := NewTally(s)
	add := func(n, site int, due, latency time.Duration, o Outcome) {
		for range n {
			tally.Add(0, site, due, latency, o)
		}
	}
	add(50, 0, 1999*ms, 0, Refused) // before the window
	for due := 2000 * ms; due < 12000*ms; due += Step {
		add(99, 0, due, 4*ms, Good)
	}
	add(1, 0, 2000*ms, 250*ms, Good)
	add(2, 1, 2000*ms, 251*ms, Good) // late
	add(3, 1, 2500*ms, 0, Refused)
	add(4, 1, 3400*ms, 0, Failed) // after only eight good steps in a row
	add(1, 2, 3600*ms, 0, Wrong)  // leaves its step exactly 99% good
	add(1, 2, 11999*ms, 0, Unanswered)
	add(1, 1, 11000*ms, 4*ms, Good)

	r := Build(s, tally, Observations{Functions: map[string]FunctionObservations{"checkout": {
		Instances: []InstanceSample{
			{At: -time.Second, Count: 90}, {At: time.Second, Count: 4}, {At: 3 * time.Second, Count: 10}, {At: 13 * time.Second, Count: 99},
		},
		Executions: 9913,
		Tree:       []Holder{{Node: "a"}, {Node: "b", Parent: "a"}, {Node: "c", Parent: "b"}},
	}}})
	f := r.Functions["checkout"]
	if got := []int64{f.Offered, f.Good, f.Late, f.Refused, f.Failed, f.Wrong, f.Unanswered}; !slices.Equal(got, []int64{9913, 9902, 2, 3, 4, 1, 1}) {
		t.Errorf("counts are %v", got)
	}
	for name, pair := range map[string][2]float64{
		"lost":         {r.LostPct, 100 * 11.0 / 9913},
		"worst second": {f.WorstSecondLostPct, 100 * 5.0 / 995},
		"worst site":   {f.WorstSiteLostPct, 100},
		"site 1":       {f.SiteLostPct[1], 90},
		"capacity":     {*f.CapacityS, 1.5},
		"cost":         {f.CostRatio, (4 + 9*10) / (9902 * 0.003)},
		"peak":         {float64(f.PeakInstances), 10},
		"executions":   {f.ExecutionsPerRequest, 1},
		"depth":        {float64(f.TreeDepth), 2},
	} {
		if !near(pair[0], pair[1], 1e-9) {
			t.Errorf("%s is %v, want %v", name, pair[0], pair[1])
		}
	}
	if want := []Second{{0, 0, 90}, {50, 0, 4}, {996, 991, 4}, {995, 990, 10}}; len(f.Seconds) != 12 || !slices.Equal(f.Seconds[:4], want) {
		t.Errorf("seconds are %v", f.Seconds)
	}
	if !near(f.P50MS, 4, 0.01) || r.Err() == nil {
		t.Errorf("p50 is %v; a wrong answer gives the error %v", f.P50MS, r.Err())
	}
}

func TestValidity(t *testing.T) {
	s := loadScenario(t, "onsale-16")
	for name, c := range map[string]struct {
		lag         time.Duration
		seen        Observations
		valid, fine bool
	}{
		"clean":         {24 * ms, Observations{Events: []Event{{Do: "scale"}, {Do: "kill", Hit: []string{"s0-n0"}}}}, true, true},
		"lagging":       {26 * ms, Observations{}, false, false},
		"missed fault":  {0, Observations{Events: []Event{{Do: "kill"}}}, false, false},
		"told so":       {0, Observations{InvalidBecause: []string{"why"}}, false, false},
		"broke a quota": {0, Observations{Promises: Promises{Quota: 1}}, true, false},
	} {
		tally := NewTally(s)
		tally.Lag.Add(c.lag)
		if r := Build(s, tally, c.seen); r.Valid != c.valid || (r.Err() == nil) != c.fine {
			t.Errorf("%s: valid is %v, and the error %v", name, r.Valid, r.Err())
		}
	}
}

// A run in which nothing went well must still give every name, and no NaN.
func TestReportHasTheAgreedNames(t *testing.T) {
	s := loadScenario(t, "onsale-16")
	tally := NewTally(s)
	for due := time.Duration(0); due < s.Duration(); due += Step {
		tally.Add(0, 0, due, 0, Refused)
	}
	dir := t.TempDir()
	r := Build(s, tally, Observations{ScaleOuts: []ScaleOut{{}}})
	if err := r.Write(dir); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	for name := range strings.FieldsSeq(`scenario policy seed testbed valid invalid_because functions offered good late
		refused failed wrong unanswered lost_pct worst_second_lost_pct worst_site_lost_pct p50_ms p99_ms p999_ms capacity_s
		cost_ratio peak_instances executions_per_request staged_images forks local lazy full tree_depth orphans seen rescued
		killed seconds instances scale_outs function wanted ready outcome took_s automatic_scale_outs count longest_s network
		peak_links max_images_into_site max_images_out_of_node host cpu_pct generator_lag_p99_ms promises published_twice
		one_snapshot one_response scale_out_ends quota link_slots standby idle_mb recovered_s copy_cpu_s clone_ms publishes`) {
		if !bytes.Contains(data, []byte(`"`+name+`":`)) {
			t.Errorf("report.json has no %s", name)
		}
	}
	unknown := []string{"capacity_s", "copy_cpu_s", "clone_ms"}
	for _, name := range unknown {
		if !bytes.Contains(data, []byte(`"`+name+`": null`)) || bytes.Count(data, []byte("null")) != len(unknown) {
			t.Fatalf("%v, and nothing else, should be null", unknown)
		}
	}
	if again, err := Read(filepath.Join(dir, "report.json")); err != nil || !reflect.DeepEqual(again, r) {
		t.Errorf("the report changed on disk: %v", err)
	}
	var text bytes.Buffer
	if r.WriteSummary(&text); !strings.HasSuffix(text.String(), "\nlost_pct=100\n") {
		t.Errorf("the summary is:\n%s", &text)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "report.html"))
	checkDrawings(t, page)
}

func TestQuantilesAgreeWithSorting(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	h := Histogram{Bits: score.FineBits}
	all := make([]time.Duration, 100_000)
	for i := range all {
		all[i] = time.Duration(math.Exp(r.NormFloat64()*2) * float64(20*ms))
		h.Add(all[i])
	}
	slices.Sort(all)
	for _, q := range []float64{0.01, 0.5, 0.99, 0.999} {
		if got, want := h.Quantile(q), all[int(q*float64(len(all)))-1]; !near(float64(got), float64(want), 0.01) {
			t.Errorf("quantile %v is %v, want %v", q, got, want)
		}
	}
}

func TestSharesAreSmallAndMergeIntoTheWhole(t *testing.T) {
	for _, name := range []string{"chaos-16", "onsale-800"} {
		s := loadScenario(t, name)
		r := rand.New(rand.NewPCG(1, 1))
		whole, merged := NewTally(s), NewTally(s)
		for site := range 3 {
			share := NewTally(s)
			for range 300_000 {
				due, outcome := time.Duration(r.Int64N(int64(s.Duration()))), Outcome(max(r.IntN(12)-6, 0))
				latency := time.Duration(math.Exp(r.Float64()*11) * float64(ms/2)) // up to 30 s
				for _, tally := range []*Tally{share, whole} {
					tally.Add(0, site, due, latency, outcome)
					tally.Lag.Add(latency / 100)
				}
			}
			data, _ := json.Marshal(share)
			var read Tally
			if err := json.Unmarshal(data, &read); err != nil || len(data) > 48_000 {
				t.Fatalf("%s: %d bytes, %v", name, len(data), err)
			}
			if err := merged.Merge(&read); err != nil {
				t.Fatal(err)
			}
		}
		if !reflect.DeepEqual(whole, merged) {
			t.Errorf("%s: the merged shares differ from the whole", name)
		}
		if s.Seed++; merged.Merge(NewTally(s)) == nil {
			t.Errorf("%s: merged a tally of another seed", name)
		}
	}
}

func FuzzMerge(f *testing.F) {
	s, err := scenario.Parse("f.yaml", []byte(`{fleet: {sites: [2]},
functions: [{name: f, heap_mb: 9, service_ms: 1, quota: 2, traffic: {rps: [[0, 9], [0.2, 9]]}}]}`))
	if err != nil {
		f.Fatal(err)
	}
	seed := NewTally(s)
	seed.Add(0, 0, 0, ms, Good)
	data, _ := json.Marshal(seed)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var read Tally
		if tally := NewTally(s); json.Unmarshal(data, &read) == nil && tally.Merge(&read) == nil {
			Build(s, tally, Observations{}).WriteSummary(io.Discard)
		}
	})
}

func TestForestPlacesEveryHolderOnce(t *testing.T) {
	f := newForest([]Holder{
		{Node: "a", Parent: "b"}, {Node: "b", Parent: "a"}, {Node: "c", Parent: "gone"}, {Node: "d", Parent: "d"},
	})
	if !slices.Equal(f.roots, []int{2, 0, 3}) || !slices.Equal(f.children[0], []int{1}) || f.depth != 1 {
		t.Errorf("forest is %+v", f)
	}
}

// madeUpRun is a run to draw: capacity trails the load by the given time.
func madeUpRun(t *testing.T, name, policy string, trail time.Duration) *Report {
	s := loadScenario(t, name)
	r, tally, traffic := s.Rand("made up"), NewTally(s), s.Functions[0].Traffic
	for arrivals := s.Arrivals(scenario.Share{Parts: s.Fleet.NodeCount() / 16}, nil); ; {
		a, ok := arrivals.Next()
		if !ok {
			break
		}
		if served := 1.2 * traffic.Rate(max(a.Due-trail, 0)) / traffic.Rate(a.Due); r.Float64() > served {
			tally.Add(0, a.Site, a.Due, 0, Refused)
		} else {
			tally.Add(0, a.Site, a.Due, 3*ms+time.Duration(r.ExpFloat64()/served/served*float64(ms)), Good)
		}
	}
	var seen FunctionObservations
	o := Observations{Policy: policy, Testbed: Simulated, Notes: []string{"made up <script>"}, ScaleOuts: []ScaleOut{{"checkout", 64, 64, "ready", 0.81, ""}}}
	for at := time.Duration(0); at < s.Duration(); at += Step {
		seen.Instances = append(seen.Instances, InstanceSample{At: at, Count: int(traffic.Rate(max(at-trail, 0)) * 0.0036)})
		use := 9500 * math.Exp(-math.Pow(2*(at-s.Score.From).Seconds()-1, 4))
		o.Network.Links = append(o.Network.Links, LinkSample{at.Seconds(), use, use * 0.9, use * 0.7})
	}
	for i, n := range s.Fleet.Nodes() {
		h := Holder{Node: n.Name, Site: n.Site, Instances: r.IntN(8)}
		if first := s.Fleet.FirstNode(n.SiteIndex); i > 0 {
			parent, mode := seen.Tree[min(first+(i-first-1)/2, i-1)], "lazy"
			if i == first {
				parent, mode = seen.Tree[s.Fleet.FirstNode(max(n.SiteIndex-1-r.IntN(3), 0))], "full"
			}
			h.Parent, h.Mode, h.StartS = parent.Node, mode, max(parent.StartS, s.Score.From.Seconds())+0.04*r.Float64()
			h.WholeS = h.StartS + 0.45 + r.Float64()/10
		}
		seen.Tree = append(seen.Tree, h)
	}
	for _, e := range s.Events {
		o.Events = append(o.Events, Event{AtS: e.At.Seconds(), ForS: e.For.Seconds(), Do: string(e.Do), Target: string(e.Target), Hit: []string{"s0-n1"}})
	}
	seen.Tree[len(seen.Tree)-1].Node = "<script>"
	o.Functions = map[string]FunctionObservations{"checkout": seen}
	return Build(s, tally, o)
}

func checkDrawings(t *testing.T, page []byte) {
	t.Helper()
	if bad := regexp.MustCompile(`<script|src=|href=|url\(|@import|NaN|Inf\b|%!`).Find(page); bad != nil {
		t.Errorf("the page has %q", bad)
	}
	drawings := regexp.MustCompile(`(?s)<svg.*?</svg>`).FindAll(page, -1)
	if len(drawings) == 0 {
		t.Error("there are no drawings")
	}
	for _, drawing := range drawings {
		if err := xml.Unmarshal(drawing, new(struct{})); err != nil {
			t.Error(err)
		}
	}
}

func TestPagesAreWellFormedAndSelfContained(t *testing.T) {
	files := map[string][]byte{}
	for _, name := range []string{"chaos-16", "orphans-16", "burst-800"} {
		page, err := madeUpRun(t, name, "forktree", 700*ms).HTML()
		if err != nil {
			t.Fatal(err)
		}
		files[name+".html"] = page
	}
	pair := []*Report{madeUpRun(t, "onsale-16", "cold", 4*time.Second), madeUpRun(t, "onsale-16", "forktree", 0)}
	var chart, table bytes.Buffer
	if err := WriteLoadChart(&chart, pair...); err != nil {
		t.Fatal(err)
	}
	files["load.svg"] = chart.Bytes()
	WriteComparison(&table, pair...)
	if !regexp.MustCompile(`checkout +cold +forktree\n +lost checkouts +[\d.]+% +0%\n`).Match(table.Bytes()) {
		t.Errorf("the comparison is:\n%s", &table)
	}
	for name, data := range files {
		if checkDrawings(t, data); *samples != "" {
			os.WriteFile(filepath.Join(*samples, name), data, 0o644)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	tally := NewTally(loadScenario(b, "onsale-800"))
	for i := 0; b.Loop(); i++ {
		tally.Add(0, i&31, 2*time.Second+time.Duration(i%1e7)*1000, time.Duration(3e6+i&0xffff*200), Good)
	}
}

func TestASpellWithoutBuyersIsNotCapacity(t *testing.T) {
	idle, refused, good := Counts{}, Counts{Refused: 5}, Counts{Good: 5}
	steps := slices.Concat(slices.Repeat([]Counts{idle}, 20), slices.Repeat([]Counts{refused}, 10), slices.Repeat([]Counts{idle}, 20))
	if at := score.Capacity(steps); at != nil {
		t.Errorf("a fleet that answered nobody had capacity at %v s", *at)
	}
	thin := slices.Concat(steps[:30], slices.Repeat([]Counts{good, idle}, 5))
	if at := score.Capacity(thin); at == nil || *at != 3 {
		t.Errorf("with a buyer in every other step, capacity should come at 3 s: %v", at)
	}
}
