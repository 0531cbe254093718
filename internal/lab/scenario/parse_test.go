package scenario

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func shippedFiles(t testing.TB) []string {
	files, _ := filepath.Glob("../../../scenarios/*.yaml")
	varied, _ := filepath.Glob("../../../scenarios/*/*.yaml")
	if len(files) == 0 || len(varied) == 0 {
		t.Fatal("found no scenarios")
	}
	return append(files, varied...)
}

func TestShippedScenariosParseAndSurviveJSON(t *testing.T) {
	for _, file := range shippedFiles(t) {
		s, err := Load(file)
		if err != nil {
			t.Error(err)
			continue
		}
		data, _ := json.Marshal(s)
		var again Scenario
		if err := json.Unmarshal(data, &again); err != nil || !reflect.DeepEqual(s, &again) || s.Name+".yaml" != filepath.Base(file) {
			t.Errorf("%s is named %s, and comes back from JSON as %+v, %v", file, s.Name, again, err)
		}
	}
}

// The reference in the README is parsed, so that it cannot drift.
func TestDocumentedExample(t *testing.T) {
	readme, err := os.ReadFile("../../../scenarios/README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, text, _ := strings.Cut(string(readme), "```yaml\n")
	text, _, _ = strings.Cut(text, "```")
	const s, ms = time.Second, time.Millisecond
	want := &Scenario{
		Name: "example", Seed: 1, Deadline: 250 * ms, Score: Window{2 * s, 12 * s},
		Fleet: Fleet{
			Sites: []int{4, 4}, SiteLinkMbit: 10000, NodeLinkMbit: 10000, MinSiteRTT: 10 * ms, MaxSiteRTT: 60 * ms,
			NodeRTT: ms / 5, LinkSlots: 16, InstancesPerNode: 8, NodeMemoryMB: 4096, DiskCacheMB: 1024, DiskMBPerS: 1000,
		},
		Functions: []Function{{
			Name: "checkout", HeapMB: 600, Incompressible: 0.3, WorkingSet: 1, ColdStart: 4 * s, Service: 3 * ms, ServiceP99: 9 * ms,
			Lookups: 20, Quota: 96, Start: Start{Instances: 2, Where: Spread},
			Traffic: Traffic{RPS: []Point{{0, 800}, {2 * s, 800}, {5 * s, 18000}, {12 * s, 18000}}, Retry: Retry{100 * ms, 2}},
		}},
		Events: []Event{{At: 2400 * ms, Do: Kill, Target: BusiestParent, Count: 1, Disk: DiskKept}},
	}
	if got, err := Parse("README.md", []byte(text)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}

	want.Score.From, want.Fleet.NodeMemoryMB, want.Events = 0, 0, nil
	want.Functions[0].ServiceP99, want.Functions[0].Traffic.Retry = 0, Retry{}
	got, err := Parse("dir/example.yaml", []byte(`{fleet: {sites: {count: 2, nodes: 4}}, functions: [{name: checkout, heap_mb: 600,
service_ms: 3, quota: 96, traffic: {rps: [[0, 800], [2, 800], [5, 18000], [12, 18000]]}}]}`))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("with defaults, got %+v, %v\nwant %+v", got, err, want)
	}
}

const sound = `seed: 7
fleet:
  sites: [2, 2]
  site_rtt_ms: [10, 60]
functions:
  - name: checkout
    heap_mb: 600
    service_ms: 3
    quota: 20
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 800], [12, 800]]
score: [2, 12]
events:
  - {at_s: 9, do: scale, function: checkout, instances: 30}
  - {at_s: 3, do: partition, target: any-site, count: 2, one_way: true, for_s: 1.5}
  - {at_s: 3, do: slow_link, target: all, mbit: 500}
`

func TestEventsAreInOrderOfTime(t *testing.T) {
	s, err := Parse("x.yaml", []byte(sound))
	want := []Event{
		{At: 3 * time.Second, Do: Partition, Target: AnySite, Count: 2, OneWay: true, For: 1500 * time.Millisecond},
		{At: 3 * time.Second, Do: SlowLink, Target: All, Count: 1, Mbit: 500},
		{At: 9 * time.Second, Do: Scale, Function: "checkout", Instances: 30},
	}
	if err != nil || !reflect.DeepEqual(s.Events, want) {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestMistakesNameFileAndLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{sound, "", "1: the file is empty"},
		{sound, "- a", "1: the scenario must be a mapping"},
		{"seed: 7", "seed: 7\nseed: 8", "2: seed is given twice"},
		{"seed: 7", "seed: -1", "1: seed must be a whole number"},
		{"score:", "---\nscore:", "13: a file holds one scenario"},
		{"heap_mb: 600", "heap_mb: a: b", "7: mapping values are not allowed"},
		{"heap_mb", "heap_gb", `7: unknown key "heap_gb" in a function`},
		{"heap_mb: 600", "heap_mb: 1.5", "7: heap_mb must be a whole number"},
		{"    heap_mb: 600\n", "", "6: heap_mb is missing"},
		{"[2, 2]", "[1]", "3: sites must hold at least two nodes"},
		{"[2, 2]", "[2, 0]", "3: sites must be a whole number"},
		{"[10, 60]", "[60, 10]", "4: site_rtt_ms must give the least"},
		{"[10, 60]", "10", "4: site_rtt_ms must have the form"},
		{"name: checkout", "name: a/b", "6: name must be"},
		{"service_ms: 3", "service_ms: .nan", "8: service_ms must be a number"},
		{"service_ms: 3", "service_ms: 3\n    service_p99_ms: 2", "9: service_p99_ms must be from"},
		{"quota: 20", "quota: 3", "10: start asks for more instances than the quota"},
		{"quota: 20", "quota: 20\n    concurrency: 0", "10: concurrency must be a whole number from 1 to 1024"},
		{"quota: 20", "quota: 20\n    runtime: perl", `10: there is no runtime "perl"`},
		{"4, where: spread", "17, where: publishers", "10: the two publishers have room for only 16"},
		{"[2, 2]", "[1, 1]\n  instances_per_node: 1", "11: the fleet has room for 2 fewer"},
		{"spread", "here", "10: where must be one of"},
		{"[12, 800]]", "[12, 800],\n        [11, 800]]", "13: the seconds in rps must not go back"},
		{", [12, 800]", "", "12: rps needs at least two points"},
		{"[2, 12]", "[2, 13]", "13: score must be"},
		{"at_s: 9", "at_s: 13", "15: at_s is after the traffic"},
		{"function: checkout", "function: other", `15: no function is named "other"`},
		{"do: partition", "do: explode", "16: do must be one of"},
		{"do: partition", "do: pause", `16: unknown key "one_way" in a pause event`},
		{"count: 2", "count: 3", "16: count must be a whole number from 1 to 2"},
		{"one_way: true", "one_way: 1", "16: one_way must be true or false"},
		{"target: all", "target: any-instance", "17: an instance can only be killed or paused"},
		{", mbit: 500", "", "17: mbit is missing"},
	} {
		_, err := Parse("x.yaml", []byte(strings.Replace(sound, c.old, c.new, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), "x.yaml:"+c.want) {
			t.Errorf("with %q: got %v, want x.yaml:%s", c.new, err, c.want)
		}
	}
}

// Whatever parses must be safe to draw from.
func FuzzParse(f *testing.F) {
	f.Add([]byte(sound))
	for _, file := range shippedFiles(f) {
		data, _ := os.ReadFile(file)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse("x.yaml", data)
		if err != nil {
			if e, ok := errors.AsType[*Error](err); !ok || e.Line < 1 {
				t.Fatalf("an error with no line: %v", err)
			}
			return
		}
		records := make([]uint64, len(s.Functions))
		for i := range records {
			records[i] = 1000
		}
		arrivals, nodes, last := s.Arrivals(Share{}, records), s.Fleet.NodeCount(), time.Duration(0)
		for range 100 {
			a, ok := arrivals.Next()
			if !ok {
				break
			}
			if a.Due < last || a.Due >= s.Duration() || a.Node >= nodes || a.Key >= 1000 {
				t.Fatalf("after %v came %+v", last, a)
			}
			last = a.Due
		}
	})
}
