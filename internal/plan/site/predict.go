package site

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A placement is a copy that the planner has ordered, kept to check its prediction. None
// is made for a node that serves an older snapshot meanwhile, as its copy is paced.
type placement struct {
	snapshot  string
	at        time.Duration
	predicted time.Duration
	unhurried bool
}

// describeJob works out what is the same for a copy to any of the site's nodes.
func (s *survey) describeJob() {
	reports := make([]heat.Report, len(s.members))
	for i, n := range s.members {
		reports[i] = n.Heat
	}
	s.job = heat.Job{Bytes: s.fn.WireBytes, Start: s.startTime, Connect: tuning.SitePeriod, Typical: heat.Typical(reports)}
	s.copyTime = heat.Predict(heat.Candidate{Report: s.job.Typical}, s.job).Serves

	// Holders send the image once between them, however many nodes join. Without
	// one, no copy can end before the first that is running.
	links, first := 0.0, time.Duration(math.MaxInt64)
	for _, n := range s.members {
		if n.complete() {
			links += cmp.Or(n.Heat.Link, s.job.Typical.Link, tuning.DefaultLink)
		} else if n.current && n.Remaining > 0 {
			first = min(first, n.Remaining)
		}
	}
	switch {
	case links > 0:
		s.job.Sources = time.Duration(float64(s.job.Bytes) / links * float64(time.Second))
	case first < math.MaxInt64:
		s.job.Sources = first
	default:
		s.job.Connect += tuning.SlowStartRounds * s.importRoundTrip()
	}

	// Copies make cores busy, which must not be taken as a reason to start more of them.
	calm := s.job.Typical
	calm.IdleCPU = 1
	s.lookahead = min(heat.Predict(heat.Candidate{Report: calm}, heat.Job{Bytes: s.job.Bytes, Connect: s.job.Connect}).Serves, tuning.MaxLookahead)
}

// importRoundTrip is the distance to the nearest site that serves the function.
func (s *survey) importRoundTrip() time.Duration {
	nearest := tuning.UnknownRoundTrip
	for i, to := range s.plan.Spill {
		if i == 0 || to.RoundTrip < nearest {
			nearest = to.RoundTrip
		}
	}
	return nearest
}

func (s *survey) predict(n *surveyed) heat.Prediction {
	c := heat.Candidate{Node: n.Name, Report: n.Heat, Room: s.counted(n), Cached: s.mayLoad(n)}
	if n.receiving() {
		c.Remaining = n.Remaining
	} else if s.Now-n.HeatAt < tuning.OrderLasts { // an older report may be wrong, and asking costs little
		makesWay := n.runs() && plan.FunctionOf(s.fn.Name) == s.fn.Name // an older snapshot does, but not for a canary
		c.Full = n.Heat.FreeMemory < s.fn.ImageBytes && !makesWay
	}
	for i := range n.Report.Functions {
		other := &n.Report.Functions[i]
		c.OtherCopies += btoi(other.Function != s.fn.Name && (other.Copy == plan.Arriving || s.state(other.Function).ordered[n.Name] != nil))
	}
	return s.policy.Predict(c, s.job)
}

// predictAll leaves out the nodes that would never serve.
func (s *survey) predictAll(nodes []*surveyed) (predictions []heat.Prediction) {
	for _, n := range nodes {
		if p := s.predict(n); !p.Never {
			predictions = append(predictions, p)
		}
	}
	return predictions
}

// supply counts the nodes that have the image, or are getting it.
func (s *survey) supply() *heat.Supply {
	supply := &heat.Supply{}
	for _, n := range s.members {
		if n.Serving && !n.Slow || n.equipped() && !n.receiving() {
			supply.Add(heat.Prediction{Room: s.counted(n)})
		} else if n.receiving() {
			supply.Add(s.predict(n))
		}
	}
	return supply
}

// rank orders nodes by what each would save if its room were all needed. Those
// that run an older snapshot come first, as they will get the image in any case.
func (s *survey) rank(predictions []heat.Prediction) []heat.Prediction {
	ranked := slices.Clone(predictions)
	for i, p := range ranked {
		ranked[i].Saves = new(heat.Supply).Saves(p, math.Inf(1), s.copyTime+tuning.Horizon)
	}
	s.policy.Rank(ranked, s.random)
	slices.SortStableFunc(ranked, func(a, b heat.Prediction) int { return btoi(s.member(b.Node).Serving) - btoi(s.member(a.Node).Serving) })
	return ranked
}

// markLate finds the copies that are not worth waiting for. Their nodes get no part of
// the floor and no rights until they serve. A request for a mode or for nodes does wait,
// as does a minimum that is Spreading.
func (s *survey) markLate(supply *heat.Supply) {
	enough, ever := supply.Reaches(float64(max(s.plan.Outlook.Floor, s.want)))
	if !ever || s.hold.Mode != "" || s.pins != nil || s.plan.Spreading {
		return
	}
	worthWaiting := enough + enough/4 + tuning.RightsMove
	if s.fullMinimumHolders() > 1 { // its instances cannot move later
		worthWaiting += tuning.OrderLasts
	}
	for _, n := range s.members {
		n.late = n.receiving() && !n.fast() && s.predict(n).Serves > worthWaiting
	}
}

// slow says that a copy would take more than twice as long as one to a typical node.
func (s *survey) slow(p heat.Prediction) bool { return p.Serves > 2*max(s.copyTime, s.job.Sources) }

// lagging says that a node waits for a slow copy. One that serves meanwhile does not wait.
func (s *survey) lagging(n *surveyed) bool { return !n.fast() && s.slow(s.predict(n)) }

// byFaultTime orders lazy parents, given the links that this step has already sent them.
func (s *survey) byFaultTime(holders []*surveyed, links map[string]int) []*surveyed {
	shaken := make(map[*surveyed]float64, len(holders))
	for _, h := range holders {
		p := s.policy.FaultTime(h.Heat, h.Heat.Slots-h.Heat.FreeSlots+links[h.Name])
		shaken[h] = float64(p) * (1 + tuning.Jitter*s.random.Float64())
	}
	return slices.SortedStableFunc(slices.Values(holders), func(a, b *surveyed) int { return cmp.Compare(shaken[a], shaken[b]) })
}

// ratings puts the first few predictions in terms for people.
func (s *survey) ratings(ranked []heat.Prediction) (ratings []event.Rating) {
	for _, p := range ranked[:min(tuning.Few, len(ranked))] {
		way := "seconds on its link"
		if p.FromDisk {
			way = "seconds on its disk"
		}
		ratings = append(ratings, event.Rating{Node: p.Node, Score: math.Round(p.Saves / s.service.Seconds()), Terms: []event.Term{
			{Name: way, Value: p.Link.Seconds()},
			{Name: "seconds on its cores", Value: p.CPU.Seconds()},
			{Name: "seconds at its parents", Value: p.Sources.Seconds()},
			{Name: "seconds until it serves", Value: p.Serves.Seconds()},
			{Name: "room for instances", Value: float64(p.Room)},
		}})
	}
	return ratings
}

// checkPredictions logs how long each placement took, beside what was predicted.
func (s *survey) checkPredictions() {
	for _, n := range s.members {
		p, open := s.placed[n.Name]
		if !open || p.snapshot == s.fn.Snapshot && n.receiving() {
			continue
		}
		delete(s.placed, n.Name)
		if p.snapshot == s.fn.Snapshot && n.current && n.Copy == plan.Whole {
			s.log(event.Event{Kind: event.Serving, Function: s.fn.Name, Snapshot: p.snapshot, Node: n.Name, Took: s.Now - p.at + s.startTime, Predicted: p.predicted})
		}
	}
}

// member returns nil for a node that is not reporting.
func (s *survey) member(node string) *surveyed {
	if at := slices.IndexFunc(s.members, func(n *surveyed) bool { return n.Name == node }); at >= 0 {
		return s.members[at]
	}
	return nil
}
