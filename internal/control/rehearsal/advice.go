package rehearsal

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// headroom is how many times the instances that would just keep up are advised.
const headroom = 1.25

const hostAdvice = "Look at how those fared, and at the function's own pools of workers and connections. " +
	"More instances will not help a slow host."

// mostAdvisedLanes bounds the concurrency that is advised, since pools of threads and connections seldom hold more.
const mostAdvisedLanes = 64

// word says what shows a cause, and what to change.
func (d *diagnosis) word(v verdict, s State) (evidence, advice string) {
	evidence, advice = d.wordShortage(v, s)
	// On full cores, more lanes save only the turns that a crowd of instances takes on them.
	lacksInstances := v.cause == Quota || v.cause == Room || v.cause == Cores && float64(s.Ready) > s.Cores
	lanes, computes := s.Places/max(s.Ready, 1), time.Duration(d.cost[v.function]*float64(time.Second))
	takes := min(cmp.Or(d.best[v.function], s.RunTime), s.RunTime) // the first may include a queue, and the second a wait for a core
	if !lacksInstances || lanes == 0 || computes == 0 {
		return evidence, advice
	}
	fillCore := min(int(math.Round(float64(takes)/float64(computes))), mostAdvisedLanes)
	if fillCore < 2*lanes {
		return evidence, advice
	}
	return fmt.Sprintf("%s Its `concurrency` is %d, and a request computes for only %s of its %s.", evidence, lanes, span(computes), span(takes)),
		fmt.Sprintf("If the program can overlap so many requests, deploy it with `concurrency: %d`. If not, or if it still falls short: %s",
			max(fillCore, manifest.MostAutoLanes), advice)
}

func (d *diagnosis) wordShortage(v verdict, s State) (evidence, advice string) {
	name, needed := v.function, d.instancesNeeded(v.function)
	load := fmt.Sprintf("%s answered %.0f of %.0f requests a second with %s", name, s.Answered, s.Offered, instances(s.Ready))
	ahead := fmt.Sprintf("Have about %s ready before the sale, with `forktree schedule` or `forktree set %s --min %d`.",
		instances(min(needed, s.Quota)), name, min(needed, s.Quota))
	switch {
	case v.cause == Quota && s.Ready < s.Quota:
		return fmt.Sprintf("%s. Its quota is %d, but the nodes that answer hold only %d of that.", load, s.Quota, s.Rights),
			"Bring the other nodes back, or remove them; `forktree status` names them."
	case v.cause == Quota:
		return load + ", which is its whole quota.", fmt.Sprintf("Raise the quota: `forktree set %s --quota %d`.", name, max(needed, s.Quota+1))
	case v.cause == Room:
		return fmt.Sprintf("%s. Its quota is %d, but no node had the room or the memory for another.", load, s.Quota),
			fmt.Sprintf("It needs about %s. Add nodes or raise their --room, or take room from other functions with `forktree set %s --priority N`.",
				instances(needed), name)
	case v.cause == Cores:
		return fmt.Sprintf("%s. It used %.1f of its machines' %s cores, and %.1f were idle.", load, s.UsedCores, plot.Rounded(s.Cores), s.IdleCores),
			fmt.Sprintf("It needs about %.1f cores of its own. Add machines, move other work off them, or make a request compute less. "+
				"A higher quota alone will not help.", max(d.cost[name]*s.Offered, s.UsedCores)*headroom)
	case v.cause == Image:
		return fmt.Sprintf("%s, while its image was on its way to %d of the nodes.", load, s.Arriving),
			ahead + " For a sale with no notice, set `every_site: true`, give the nodes more standby memory, or make the image smaller."
	case v.cause == Starts && s.Failure != "":
		return fmt.Sprintf("%s, and failed to start more on %s", load, s.Failure), fmt.Sprintf("See `forktree logs %s`.", name)
	case v.cause == Starts && s.Replicas:
		return fmt.Sprintf("%s, while more replicas were starting. Each takes about %s.", load, span(s.StartTime)),
			ahead + " Or add `clone:` to its manifest, so that instances start warm."
	case v.cause == Starts:
		return fmt.Sprintf("%s, while more clones were starting. Each takes about %s.", load, span(s.StartTime)), ahead
	case v.cause == Host && d.lateUnloaded && name == d.Function:
		return fmt.Sprintf("%s. Even requests that found an instance free were late. It may call %s.", load, plot.Some(d.unseen(s))), hostAdvice
	case v.cause == Host:
		return fmt.Sprintf("%s. A request ran for %s, nearly all of it waiting. It may call %s.", load, span(max(s.RunTime, s.Held)), plot.Some(d.unseen(s))),
			hostAdvice
	case v.cause == Handler:
		return fmt.Sprintf("A request to %s runs for %s, and the deadline is %s.", name, span(s.RunTime), span(d.Plan.Deadline)),
			"Make the handler quicker, or raise the deadline. More instances will not help."
	case v.cause == Errors:
		return "Requests ended in errors: " + plot.Some(errorList(d.Tally.Errors)) + ".",
			fmt.Sprintf("See `forktree logs %s` and `forktree status`.%s", name, d.ifRehearsed(" If a status is a right answer, name it in --accept."))
	}
	return load + ", and the nodes showed nothing short.",
		fmt.Sprintf("See `forktree explain %s` and `forktree events`%s.", name, d.ifRehearsed(", and look at the network between here and the gateways"))
}

func (d *diagnosis) ifRehearsed(text string) string {
	if d.Real {
		return ""
	}
	return text
}

// instancesNeeded goes by the highest demand, and by what an instance answered while there was more than it could take.
func (d *diagnosis) instancesNeeded(function string) int {
	var answered, ready float64
	most := 0
	for _, m := range d.Moments {
		s := m.Functions[function]
		most = max(most, s.Ready+s.Starting)
		if s.Answered > 0 && (s.Dropped > 0 || s.Queued > 0) {
			answered, ready = answered+s.Answered, ready+float64(s.Ready)
		}
	}
	return max(most, 1, int(math.Ceil(headroom*d.demand[function]*score.Ratio(ready, answered))))
}

// errorList words the kinds of error, the commonest first.
func errorList(errors map[string]int64) (list []string) {
	commonest := func(a, b string) int { return cmp.Or(cmp.Compare(errors[b], errors[a]), cmp.Compare(a, b)) }
	for _, kind := range slices.SortedFunc(maps.Keys(errors), commonest) {
		list = append(list, fmt.Sprintf("%s (%s)", kind, plot.Grouped(errors[kind])))
	}
	return list
}

func instances(n int) string {
	if n == 1 {
		return "1 instance"
	}
	return fmt.Sprint(n, " instances")
}

func span(d time.Duration) string {
	if d >= time.Second {
		return plot.Rounded(d.Seconds()) + " s"
	}
	return plot.Rounded(score.Millis(d)) + " ms"
}
