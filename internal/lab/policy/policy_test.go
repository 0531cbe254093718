package policy

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tree"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func named(t *testing.T, name string) Policy {
	t.Helper()
	p, err := Named(name)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func onsale(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/onsale-16.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestUnknownPolicyListsTheKnown(t *testing.T) {
	if _, err := Named("warm"); err == nil || !strings.Contains(err.Error(), "knative-clone") {
		t.Errorf("got %v", err)
	}
}

func TestStart(t *testing.T) {
	for _, test := range []struct {
		start scenario.Start
		want  string
	}{
		{scenario.Start{Instances: 4, Where: scenario.Spread}, "s0-n2 s3-n1 s1-n0 s2-n0"},
		{scenario.Start{Instances: 6, Where: scenario.Spread}, "s0-n2 s3-n1 s1-n0 s2-n0 s0-n0 s1-n1"},
		{scenario.Start{Instances: 1, Where: scenario.Spread}, "s0-n2"},
		{scenario.Start{Instances: 3, Where: scenario.Publishers}, "s0-n2 s3-n1 s0-n2"},
	} {
		s := onsale(t)
		s.Functions[0].Start = test.start
		got := named(t, Default).Start(s, [][]string{{"s0-n2", "s3-n1"}})[0]
		if strings.Join(got, " ") != test.want {
			t.Errorf("%+v starts on %v, not on %s", test.start, got, test.want)
		}
	}
}

func TestPrestartedCarriesEachSitesPeak(t *testing.T) {
	s := onsale(t)
	inSite, onNode := map[string]int{}, map[string]int{}
	for _, node := range named(t, "prestarted").Start(s, [][]string{nil})[0] {
		site, _, _ := strings.Cut(node, "-")
		inSite[site]++
		if onNode[node]++; onNode[node] > s.Fleet.InstancesPerNode {
			t.Errorf("%s gets more than its room", node)
		}
	}
	f := s.Functions[0]
	for site, share := range s.SiteShares(0) {
		if busy, got := share*f.Traffic.PeakRate()*f.Service.Seconds(), inSite[scenario.SiteName(site)]; float64(got) <= busy {
			t.Errorf("site %d has %d instances for a load of %.1f", site, got, busy)
		}
	}
}

func TestStarDrawsEvenlyOnPublishersAlone(t *testing.T) {
	planned := source.Feed{Stripes: [][]string{{"relay"}}, Lazy: []string{"relay"}}
	feed := named(t, "star").Plan.Feed(planned, []string{"p", "q"})
	first := map[string]int{}
	for _, parents := range feed.Stripes {
		first[parents[0]]++
	}
	if len(first) != 2 || first["p"] != first["q"] || len(feed.Lazy) > 0 {
		t.Errorf("got %+v", feed)
	}
}

func TestDoublingDoubles(t *testing.T) {
	request := tree.Request{Stripes: 1, Sources: []tree.Member{{Name: "root"}}, Transfer: time.Second, RoundTrip: func(_, _ string) time.Duration { return 0 }}
	for i := range 31 {
		request.Joiners = append(request.Joiners, tree.Member{Name: fmt.Sprintf("n%02d", 30-i)})
	}
	edges := binomial(request)[0]
	// Play it as parents do: one child at a time, in the order of ServeFirst.
	slices.SortFunc(edges, func(a, b tree.Edge) int { return ServeFirst(Child{Name: a.Child}, Child{Name: b.Child}) })
	free, rounds := map[string]int{"root": 0}, 0
	for _, e := range edges {
		if _, whole := free[e.Parent]; !whole {
			t.Fatalf("%s would wait for %s, which comes later", e.Child, e.Parent)
		}
		free[e.Parent]++
		free[e.Child], rounds = free[e.Parent], max(rounds, free[e.Parent])
	}
	if len(free) != 32 || rounds != 5 {
		t.Errorf("%d holders after %d rounds; want 32 after 5", len(free), rounds)
	}
}

func TestKnativeDecides(t *testing.T) {
	_, err := exec.LookPath("go")
	testenv.Need(t, err == nil, "the Go toolchain")
	program, err := BuildDecider(t.Context(), "../../..", t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	decider, err := StartDecider(program)
	if err != nil {
		t.Fatal(err)
	}
	defer decider.Close()
	// Four requests in service, and forty refused that count for a quarter second each.
	load := Concurrency(3.9, 40, 250*time.Millisecond, time.Second)
	for second, want := range []int{0, 20} {
		wanted, decided, err := decider.Observe(Sample{Second: second + 1, Concurrency: load, Ready: 4})
		if err != nil || wanted != want || decided != (want > 0) {
			t.Errorf("second %d: wants %d, decided %v, error %v; want %d", second+1, wanted, decided, err, want)
		}
	}
}
