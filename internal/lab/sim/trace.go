package sim

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A siteStep is one function in one site during one step of the run.
type siteStep struct {
	offered    int
	executions int          // in the scored window
	exported   int          // hops to other sites
	forwarded  int          // hops of any kind
	results    [results]int // of the buyers who were due here and now
	gauges     [gauges]int  // at the step's end
}

const (
	gaugeLive = iota
	gaugeReady
	gaugeTarget
	gaugeQueued
	gaugeWhole
	gaugeArriving
	gaugeRights
	gaugeSpendable // usable rights on nodes that can fork, within their room
	gauges
)

var gaugeNames = [gauges]string{"instances", "ready", "target", "queued", "holders", "arriving", "rights", "spendable"}

func (f *function) stepAt(at time.Duration, site int) *siteStep {
	return &f.steps[min(max(0, int(at/report.Step)), len(f.steps)-1)][site]
}

func (f *function) step(s *site) *siteStep { return f.stepAt(s.clock.now-f.world.zero, s.index) }

func (f *function) results() (total [results]int) {
	for _, sites := range f.steps {
		for _, step := range sites {
			for r, count := range step.results {
				total[r] += count
			}
		}
	}
	return total
}

func (f *function) executions() (total int64) {
	for _, sites := range f.steps {
		for _, step := range sites {
			total += int64(step.executions)
		}
	}
	return total
}

func (w *world) sampleSites() {
	for n := range w.nodes {
		for _, d := range n.deployments {
			g := &d.fn.stepAt(w.now-w.zero-report.Step, n.site.index).gauges
			g[gaugeLive] += len(d.instances)
			g[gaugeReady] += d.core.Ready()
			g[gaugeTarget] += d.core.Sizer.Target
			g[gaugeQueued] += d.core.Queued()
			g[gaugeRights] += d.core.Purse.Held()
			g[gaugeSpendable] += d.core.State().Limit
			if img := n.image(d.newest); img != nil && img.whole {
				g[gaugeWhole]++
			} else if img != nil {
				g[gaugeArriving]++
			}
		}
	}
}

// columns are the step's figures in the trace's order.
func (s *siteStep) columns() []int {
	return append(append([]int{s.offered, s.exported, s.forwarded}, s.gauges[:]...), s.results[:]...)
}

// writeTrace writes a table with a row for each step, function and site, and one
// for all sites together.
func (w *world) writeTrace(to io.Writer) error {
	out := bufio.NewWriter(to)
	fmt.Fprintf(out, "at_s,function,site,offered,exported,forwarded,%s,%s\n", strings.Join(gaugeNames[:], ","), strings.Join(resultNames[:], ","))
	for _, f := range w.functions {
		for i, sites := range f.steps {
			row := func(site string, columns []int) {
				fmt.Fprintf(out, "%.1f,%s,%s", (time.Duration(i) * report.Step).Seconds(), f.Name, site)
				for _, value := range columns {
					fmt.Fprint(out, ",", value)
				}
				fmt.Fprintln(out)
			}
			all := new(siteStep).columns()
			for at, step := range sites {
				row(w.sites[at].name, step.columns())
				for column, value := range step.columns() {
					all[column] += value
				}
			}
			row("all", all)
		}
	}
	return out.Flush()
}

// writeEvents writes all nodes' events in order. Those of set-up have negative times.
func (w *world) writeEvents(to io.Writer) error {
	out := bufio.NewWriter(to)
	lines := json.NewEncoder(out)
	for i, e := range w.events {
		e.Seq = uint64(i + 1)
		if err := lines.Encode(struct {
			AtS      float64 `json:"at_s"`
			LoggedBy string  `json:"logged_by"`
			event.Event
			Time *time.Time `json:"time,omitempty"` // hides the event's own, which is not set
		}{AtS: report.Seconds(e.at - w.zero), LoggedBy: e.by.name, Event: e.Event}); err != nil {
			return err
		}
	}
	return out.Flush()
}
