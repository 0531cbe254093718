package fleet

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// WriteFloor tabulates a fleet's probes, and works out its floor for an image:
// the slower of moving it and of filling memory with it, on the median machine.
// An image has eight stripes, so it moves as fast as eight connections do.
func WriteFloor(out io.Writer, probes []Probe, wireMB, memoryMB float64) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d machines\tleast\t10%%\tmedian\t90%%\tmost\tfailed\n", len(probes))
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
		fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\n", name, at(0), at(10), at(50), at(90), at(100), failed)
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
	if err := w.Flush(); err != nil {
		return err
	}
	move := 8 * wireMB / mbit
	_, err := fmt.Fprintf(out, "moving %.0f MB takes %.2f s; filling %.0f MB takes %.2f s fresh and %.2f s touched\nfloor_s=%.2f\n",
		wireMB, move, memoryMB, memoryMB/fresh, memoryMB/touched, max(move, memoryMB/touched))
	return err
}
