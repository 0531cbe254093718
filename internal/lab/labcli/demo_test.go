package labcli

import (
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/host"
)

func TestDemoFitsTheMachine(t *testing.T) {
	for machine, nodes := range map[host.Machine]int{
		{Cores: 1, MemoryMB: 6500}:    3,
		{Cores: 2, MemoryMB: 7800}:    3,
		{Cores: 4, MemoryMB: 7800}:    4,
		{Cores: 8, MemoryMB: 16000}:   6,
		{Cores: 64, MemoryMB: 16000}:  9,
		{Cores: 32, MemoryMB: 128000}: 16,
	} {
		s, err := demoScenario(machine)
		if err != nil {
			t.Fatal(err)
		}
		f := s.Functions[0]
		busy := f.Traffic.PeakRate() * f.Service.Seconds()
		if s.Fleet.NodeCount() != nodes || busy < 2*float64(f.Start.Instances) || busy > 0.7*float64(f.Quota) {
			t.Errorf("%v: %d nodes (want %d), and a peak of %.1f busy instances for a quota of %d", machine, s.Fleet.NodeCount(), nodes, busy, f.Quota)
		}
	}
	if _, err := demoScenario(host.Machine{Cores: 2, MemoryMB: 4000}); err == nil || !strings.Contains(err.Error(), "memory") {
		t.Errorf("with too little memory: %v", err)
	}
}
