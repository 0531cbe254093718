package soak

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// leastRoundsJudged is how many rounds it takes to judge recovery, since each gives only one second.
const leastRoundsJudged = 6

// A Result sums up a soak.
type Result struct {
	Length   time.Duration `json:"length_ns"`
	Requests int64         `json:"requests"`
	Good     int64         `json:"good"`
	Late     int64         `json:"late"`
	Refused  int64         `json:"refused"`
	// OtherCores is how many went to other programs or were withheld by a virtual machine's host, on average.
	OtherCores float64 `json:"other_cores"`
	// Faults hit something. Missed ones found their target already down.
	Faults    int `json:"faults"`
	Missed    int `json:"missed"`
	Fenced    int `json:"fenced"` // runs of the fencing command
	ScaleOuts int `json:"scale_outs"`
	// Rounds are counted as recovered if 99% of their last second was good.
	Rounds    int `json:"rounds"`
	Recovered int `json:"recovered"`
	// Failures are why the soak did not pass. Slowness is among them only if it hardly ever ends.
	Failures []string `json:"failures"`
}

// Judge reads the report of a run that Draw made. Unlike a benchmark, a soak
// stands even if a fault found no target or the generator fell behind.
func Judge(r *report.Report) Result {
	result := Result{Length: time.Duration(r.DurationS) * time.Second, ScaleOuts: len(r.ScaleOuts), Failures: append([]string{}, r.Violations...)}
	result.OtherCores = r.Host.CPUSeconds["other"] / float64(max(1, r.DurationS))
	for _, e := range r.Events {
		if e.Do == report.Fence {
			result.Fenced++
		} else if len(e.Hit) > 0 {
			result.Faults++
		} else if scenario.Action(e.Do).IsFault() {
			result.Missed++
		}
	}
	for _, reason := range r.InvalidBecause {
		if !strings.HasSuffix(reason, report.HitNothing) && !strings.HasPrefix(reason, report.GeneratorFell) {
			result.Failures = append(result.Failures, reason)
		}
	}
	for _, note := range r.Notes {
		if strings.Contains(note, report.ExitedByItself) || strings.HasPrefix(note, report.NotSettled) {
			result.Failures = append(result.Failures, note)
		}
	}
	for name, f := range r.Functions {
		result.Requests, result.Good = result.Requests+f.Offered, result.Good+f.Good
		result.Late, result.Refused = result.Late+f.Late, result.Refused+f.Refused
		if f.WrongInRun > 0 {
			result.Failures = append(result.Failures, fmt.Sprintf("%d answers of %s were wrong", f.WrongInRun, name))
		}
	}
	for end := Round; end <= result.Length; end += Round {
		var offered, good int64
		for _, f := range r.Functions {
			last := f.Seconds[end/time.Second-1]
			offered, good = offered+last.Offered, good+last.Good
		}
		if result.Rounds++; 100*good >= 99*offered {
			result.Recovered++
		}
	}
	// A fleet that refuses everything breaks no promise, and proves nothing.
	if result.Good*10 < result.Requests {
		result.Failures = append(result.Failures, "under a tenth of the requests got a good answer")
	}
	if result.Rounds >= leastRoundsJudged && result.Recovered < result.Rounds/3 {
		result.Failures = append(result.Failures, "under a third of the rounds recovered")
	}
	return result
}

// Write prints the result for people.
func (r Result) Write(w io.Writer) {
	fmt.Fprintf(w, "%v, %d requests (%d good, %d late, %d refused), %d faults (%d more found no target), %d scale requests\n",
		r.Length, r.Requests, r.Good, r.Late, r.Refused, r.Faults, r.Missed, r.ScaleOuts)
	fmt.Fprintf(w, "%.1f cores went to other programs, or were withheld by the machine's host\n", r.OtherCores)
	if r.Fenced > 0 {
		fmt.Fprintf(w, "the fencing command was run %d times\n", r.Fenced)
	}
	fmt.Fprintf(w, "%d of %d rounds ended with 99%% good answers\n", r.Recovered, r.Rounds)
	for _, failure := range r.Failures {
		fmt.Fprintln(w, "FAILED:", failure)
	}
	if len(r.Failures) == 0 {
		fmt.Fprintln(w, "no promise was broken")
	}
}
