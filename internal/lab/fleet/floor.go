package fleet

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
)

// A Floor sums up a fleet's probes, and says how fast an image can be forked there.
type Floor struct {
	Machines int      `json:"machines"`
	Spreads  []Spread `json:"spreads"`

	WireMB       float64 `json:"wire_mb"`
	MemoryMB     float64 `json:"memory_mb"`
	MoveS        Seconds `json:"move_s"`
	FreshFillS   Seconds `json:"fresh_fill_s"`
	TouchedFillS Seconds `json:"touched_fill_s"`
	FloorS       Seconds `json:"floor_s"`
}

// A Spread is one figure over the machines that could measure it.
type Spread struct {
	Name   string  `json:"name"`
	Least  float64 `json:"least"`
	P10    float64 `json:"p10"`
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	Most   float64 `json:"most"`
	Failed int     `json:"failed"`
}

// Seconds are infinite, and null in JSON, if no machine could measure their rate.
type Seconds float64

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 0) {
		return json.Marshal(nil)
	}
	return json.Marshal(float64(s))
}

// FloorOf works out a fleet's floor for an image: the slower of moving it and
// of filling memory with it, on the median machine. An image has eight stripes,
// so it moves as fast as eight connections do.
func FloorOf(probes []Probe, wireMB, memoryMB float64) Floor {
	f := Floor{Machines: len(probes), WireMB: wireMB, MemoryMB: memoryMB}
	row := func(name string, figure func(Probe) float64) (median float64) {
		var values []float64
		for _, p := range probes {
			if value := figure(p); value > 0 {
				values = append(values, value)
			}
		}
		failed := len(probes) - len(values)
		if slices.Sort(values); len(values) == 0 {
			values = []float64{0}
		}
		at := func(percent int) float64 { return values[(len(values)-1)*percent/100] }
		f.Spreads = append(f.Spreads, Spread{name, at(0), at(10), at(50), at(90), at(100), failed})
		return at(50)
	}
	row("round trip in a site, ms", func(p Probe) float64 { return p.Near.RTTMS })
	row("round trip to the next site, ms", func(p Probe) float64 { return p.Far.RTTMS })
	mbit := row("one connection in a site, Mbit/s", func(p Probe) float64 { return p.Near.Mbit })
	row("one connection to the next site, Mbit/s", func(p Probe) float64 { return p.Far.Mbit })
	row("CPU to relay a megabyte, ms", func(p Probe) float64 { return p.Near.CPUMS })
	mbit = max(mbit, row("eight connections to as many machines, Mbit/s", func(p Probe) float64 { return p.Streams.Mbit() }))
	row("CPU to relay a megabyte over those, ms", func(p Probe) float64 { return p.Streams.CPUMSPerMB() })
	row("round trip among those, ms", func(p Probe) float64 { return p.CrowdedCalls.MeanMS })
	row("eight connections to one machine, Mbit/s", func(p Probe) float64 { return p.Chain.SentMbit() })
	row("CPU for a call within the machine, µs", func(p Probe) float64 { return p.LocalCalls.CPUMicros() })
	row("CPU for a call within the site, µs", func(p Probe) float64 { return p.SiteCalls.CPUMicros() })
	row("hashing on each core, MB/s", func(p Probe) float64 { return p.HashMB })
	fresh := row("filling fresh memory, MB/s", func(p Probe) float64 { return p.FreshFillMB })
	touched := row("filling touched memory, MB/s", func(p Probe) float64 { return p.TouchedFillMB })
	f.MoveS, f.FreshFillS, f.TouchedFillS = Seconds(8*wireMB/mbit), Seconds(memoryMB/fresh), Seconds(memoryMB/touched)
	f.FloorS = max(f.MoveS, f.TouchedFillS)
	return f
}

// Write prints the floor for people.
func (f Floor) Write(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d machines\tleast\t10%%\tmedian\t90%%\tmost\tfailed\n", f.Machines)
	for _, s := range f.Spreads {
		fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\n", s.Name, s.Least, s.P10, s.Median, s.P90, s.Most, s.Failed)
	}
	if err := w.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(out, "moving %.0f MB takes %.2f s; filling %.0f MB takes %.2f s fresh and %.2f s touched\nfloor_s=%.2f\n",
		f.WireMB, f.MoveS, f.MemoryMB, f.FreshFillS, f.TouchedFillS, f.FloorS)
	return err
}
