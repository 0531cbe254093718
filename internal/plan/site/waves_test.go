package site

import (
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/tuning"
)

func TestWavesFormOnlyWhereCopiesCompeteForCores(t *testing.T) {
	site := func(report heat.Report, holders int) *survey {
		s := &survey{step: &step{}, function: &function{}, copyTime: time.Second, hold: plan.Hold{Instances: 32}}
		for i := range 4 {
			n := &surveyed{Node: &Node{Name: fmt.Sprint(i), Heat: report}, NodeReport: &plan.NodeReport{}, current: true}
			if i < holders {
				n.Copy = plan.Whole
			}
			s.members = append(s.members, n)
		}
		return s
	}
	shared := heat.Report{Cores: 32, Neighbours: 15, Link: 10e9 / 8}
	for name, c := range map[string]struct {
		report        heat.Report
		holders, want int
	}{
		"small machines of their own": {heat.Report{Cores: 2, Link: 10e9 / 8}, 0, 4},
		"shared cores":                {shared, 1, 2},
		"shared cores, and an import": {shared, 0, 1},
		"shared cores and slow links": {heat.Report{Cores: 32, Neighbours: 15, Link: 1e9 / 8}, 0, 4},
	} {
		if got := min(4, site(c.report, c.holders).waveSize()); got != c.want {
			t.Errorf("%s: %d of 4 nodes copy at once, want %d", name, got, c.want)
		}
	}
	s := site(shared, 1)
	s.hold = plan.Hold{}
	if got := s.waveSize(); got != 1 {
		t.Errorf("with no scale request %d nodes copy at once", got)
	}
	s.placed = map[string]placement{"0": {at: time.Second}, "1": {}, "2": {at: time.Second}}
	s.Now = tuning.WaveLasts * s.copyTime
	if got := s.inWave(); got != 1 {
		t.Errorf("of a whole, an overdue and a running copy, %d hold up others", got)
	}
}
