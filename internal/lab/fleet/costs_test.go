package fleet

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/sim"
)

// probed has a tunnel that takes 2 ms for each megabyte, in or out.
func probed(node string, cores int, speed float64, trips map[string]float64) Probe {
	path := Path{RTTMS: 1, Mbit: 1000, CPUMS: 5}
	return Probe{
		Node: node, Cores: cores, Near: path, Far: path, SiteRTTMS: trips,
		HashMB: speed * unitHashMB, TouchedFillMB: speed * unitFillMB,
		LocalCalls:   Calls{Usage: Usage{Elapsed: 1, All: 0.1}, Count: 2000},
		SiteCalls:    Calls{Usage: Usage{Elapsed: 1, All: 0.9}, Count: 2000},
		CrowdedCalls: Calls{Count: 50, MeanMS: 21},
		Streams:      Streams{Usage: Usage{Elapsed: 1, Own: 0.25, All: 1.25}, SentMB: 300, ReceivedMB: 200},
	}
}

func TestCostsComeFromProbes(t *testing.T) {
	probes := []Probe{
		probed("s0-n0", 4, 1, map[string]float64{"s1": 20, "s2": 40}),
		probed("s1-n0", 2, 0.4, map[string]float64{"s2": 30}),
		probed("s1-n0", 2, 0.6, nil),
		{Node: "s2-n0"}, // failed
	}
	costs, err := Costs(probes)
	if err != nil {
		t.Fatal(err)
	}
	const ms = time.Millisecond
	if m := costs.Machines["s1-n0"]; len(costs.Machines) != 2 || m.Cores != 2 || m.Speed != 0.5 || m.NodeMbit != 2400 ||
		m.TunnelMB != 2*ms || m.StandingQueue != 10*ms || m.TunnelMessage < ms/10 {
		t.Errorf("the costs are %+v", costs)
	}
	if want := [][]time.Duration{{ms, 20 * ms, 40 * ms}, {20 * ms, ms, 30 * ms}, {40 * ms, 30 * ms, ms}}; !reflect.DeepEqual(costs.SiteRTTs, want) {
		t.Errorf("the round trips are %v, want %v", costs.SiteRTTs, want)
	}
	path := filepath.Join(t.TempDir(), "new", "costs.yaml")
	if err := costs.Write(path); err != nil {
		t.Fatal(err)
	}
	if read, err := sim.LoadCosts(path); err != nil || !reflect.DeepEqual(read, costs) {
		t.Errorf("read back %+v, %v; want %+v", read, err, costs)
	}
	if _, err := Costs(probes[:1]); err == nil || !strings.Contains(err.Error(), "between s1 and s2") {
		t.Errorf("a missing round trip gave %v", err)
	}
	if _, err := Costs(probes[3:]); err == nil {
		t.Error("a failed probe described a fleet")
	}
}
