package fleet

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// The sites differ in size, and the first has fewer nodes than there are other sites.
func TestProbesCoverEveryPairOfSites(t *testing.T) {
	nodes := scenario.Fleet{Sites: []int{1, 2, 1}}.Nodes()
	layout, network := Layout{Nodes: nodes, Port: 7700}, rand.IntN(1<<14)
	for i := range nodes {
		layout.Hosts = append(layout.Hosts, fmt.Sprintf("127.%d.%d.%d", 192+network>>8, network&255, i+1))
	}
	probes, start := make([]Probe, len(nodes)), time.Now()
	var machines errgroup.Group
	for i := range nodes {
		machines.Go(func() error {
			p, err := RunProbe(t.Context(), layout, i, start)
			if err == nil {
				probes[i] = *p
			}
			return err
		})
	}
	if err := machines.Wait(); err != nil {
		t.Fatal(err)
	}
	pairs := map[[2]string]bool{}
	for i, p := range probes {
		if p.Cores == 0 || p.HashMB == 0 || p.LocalCalls.Count == 0 || p.TouchedFillMB == 0 {
			t.Errorf("a step is missing from %+v", p)
		}
		for site := range p.SiteRTTMS {
			pairs[[2]string{nodes[i].Site, site}] = true
		}
	}
	if len(pairs) != 6 {
		t.Errorf("round trips were measured for %v, want all six pairs", pairs)
	}
}

func TestProbeThatHasFallenBehindStillCallsItself(t *testing.T) {
	network := rand.IntN(1 << 14)
	layout := Layout{Nodes: scenario.Fleet{Sites: []int{1}}.Nodes(), Port: 7700, Hosts: []string{fmt.Sprintf("127.%d.%d.1", 192+network>>8, network&255)}}
	p, err := RunProbe(t.Context(), layout, 0, time.Now().Add(-fillAt))
	if err != nil {
		t.Fatal(err)
	}
	if p.LocalCalls.Count == 0 {
		t.Errorf("no local calls in %+v", p)
	}
}
