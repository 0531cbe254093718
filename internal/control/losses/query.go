package losses

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

var errBehind = errors.New("it has not recorded the last seconds yet")

// A Query asks a node about one function, in the seconds that end after From and up to To. Those are Unix times.
type Query struct {
	Stream     string
	From, To   int64
	Rehearsals bool // their requests count too
	MaxSpans   int
}

// A Span is one second's losses, or those of several that it stands for.
type Span struct {
	At, From int64 // the end of the second to judge by, and of the first
	Lost     score.Counts
	Several  bool `json:",omitempty"`
}

// A Gap is a time in which a node did not run.
type Gap struct {
	From, To int64
	Abrupt   bool // it did not stop in good order
}

// lookBack is how many seconds before a query may show how the function ran in a calm. Without that, a slow host looks like a low quota.
const lookBack = 3600

// maxGaps bounds those of one node. The last covers all that are beyond.
const maxGaps = 8

// A Summary is a node's answer to a Query.
type Summary struct {
	Counts
	Spans []Span
	// First and Last are the seconds with requests, or 0. First may be up to lookBack before the query.
	First, Last int64
	Deadline    time.Duration

	Oldest   int64 // it has no record from before
	Deployed int64 // its first sign of the function in or near the time of the query, or 0
	Gaps     []Gap
	Left     map[string]int64 // members that it saw go, and when
	Joined   map[string]int64
	Trouble  string // with its disk
}

// between wants the segments that may have the seconds from one to another. A record may be written a little before or after its time.
func between(first, last int64) func(from, to time.Time) bool {
	return func(from, to time.Time) bool { return from.Unix() <= last+deadAfter && to.Unix() >= first-deadAfter }
}

// Summarize answers a query, once its last second is over.
func (r *Recorder) Summarize(ctx context.Context, q Query) (sum Summary) {
	trouble := r.await(ctx, q.To)
	var s sample
	decode, worst := s.decoder(), int64(0)
	for record, err := range r.disk.Read(q.Stream, between(q.From-lookBack, q.To)) {
		if err = cmp.Or(err, decode(record)); err != nil || ctx.Err() != nil {
			trouble = cmp.Or(trouble, err, ctx.Err())
			continue
		}
		lost := s.outcomes(q.Rehearsals)
		if lost.Offered() > 0 && s.at > q.From-lookBack && s.at <= q.To {
			sum.First, sum.Last = min(cmp.Or(sum.First, s.at), s.at), max(sum.Last, s.at)
		}
		if sum.Deployed = cmp.Or(sum.Deployed, s.at); s.at <= q.From || s.at > q.To {
			continue
		}
		sum.add(s.Counts, 1)
		if lost[score.Good] = 0; lost.Offered() > 0 {
			sum.Spans = append(sum.Spans, Span{At: s.at, From: s.at, Lost: lost})
		}
		if lost.Offered() >= worst && s.deadline > 0 {
			worst, sum.Deadline = lost.Offered(), micros(s.deadline)
		}
	}
	sum.Spans = thin(sum.Spans, q.MaxSpans)
	if trouble = cmp.Or(trouble, r.findAbsences(q, &sum)); trouble != nil {
		sum.Trouble = trouble.Error()
	}
	return sum
}

// findAbsences reads on beyond the query, since a node that has left since then has taken its part along too.
func (r *Recorder) findAbsences(q Query, sum *Summary) (trouble error) {
	sum.Oldest, sum.Left, sum.Joined = max(r.disk.Oldest().Unix(), 0), map[string]int64{}, map[string]int64{}
	var p pulse
	before := pulse{at: max(q.From, sum.Oldest), last: 1}
	for record, err := range r.disk.Read(pulseStream, between(q.From, 1<<62)) {
		if err = cmp.Or(err, p.decode(record)); err != nil {
			trouble = cmp.Or(trouble, err)
			continue
		}
		away := p.at-before.at > deadAfter || p.first != 0 && before.cores > 0 || p.stalledFrom != 0
		if gap := (Gap{max(before.at, p.stalledFrom), p.at, before.last == 0}); away && p.at > q.From && gap.From < q.To {
			if n := len(sum.Gaps); n == maxGaps {
				gap, sum.Gaps = Gap{sum.Gaps[n-1].From, gap.To, gap.Abrupt || sum.Gaps[n-1].Abrupt}, sum.Gaps[:n-1]
			}
			sum.Gaps = append(sum.Gaps, gap)
		}
		for _, name := range p.left {
			if p.at > q.From {
				sum.Left[name] = p.at
			}
		}
		for _, name := range p.joined {
			sum.Joined[name] = cmp.Or(sum.Joined[name], p.at)
		}
		before = p
	}
	return trouble
}

// thin sorts spans, and joins neighbours until there are no more than most. Each then has about an equal part of the losses,
// or is a single second with more, and is judged by its worst second.
func thin(spans []Span, most int) []Span {
	slices.SortStableFunc(spans, func(a, b Span) int { return cmp.Compare(a.At, b.At) })
	spans = join(spans, func(last, next Span) bool { return last.At == next.At })
	var all int64
	for _, s := range spans {
		all += s.Lost.Offered()
	}
	for part := all/int64(4*max(most, 1)) + 1; len(spans) > max(most, 1); part += part/2 + 1 {
		if fewer := join(slices.Clone(spans), func(last, next Span) bool { return last.Lost.Offered()+next.Lost.Offered() <= part }); len(fewer) <= max(most, 1) {
			return fewer
		}
	}
	return spans
}

func join(spans []Span, together func(last, next Span) bool) []Span {
	joined, worst := spans[:0], int64(0)
	for _, s := range spans {
		if len(joined) == 0 || !together(joined[len(joined)-1], s) {
			joined, worst = append(joined, s), s.Lost.Offered()
			continue
		}
		last := &joined[len(joined)-1]
		last.Several = last.Several || s.Several || s.At != last.At
		if s.Lost.Offered() > worst {
			last.At, worst = s.At, s.Lost.Offered()
		}
		last.From = min(last.From, s.From)
		last.Lost.Add(s.Lost)
	}
	return joined
}

// Recall returns the node's pulse and then each stream's sample, for each of some rising seconds. A pulse is empty where
// the node did not run. Counters run from some moment before the first second.
func (r *Recorder) Recall(streams []string, seconds []int64) (records [][]byte) {
	wanted := func(from, to time.Time) bool {
		i, _ := slices.BinarySearch(seconds, from.Unix()-deadAfter)
		return i < len(seconds) && between(seconds[i], seconds[i])(from, to)
	}
	width := 1 + len(streams)
	records = make([][]byte, width*len(seconds))
	// follow gives each second the last record up to it.
	follow := func(column int, stream string, read func([]byte) (at int64, err error), keep func(), latest func(second int64) []byte) {
		next := 0
		fill := func(before int64) {
			for ; next < len(seconds) && seconds[next] < before; next++ {
				records[next*width+column] = latest(seconds[next])
			}
		}
		for record, err := range r.disk.Read(stream, wanted) {
			if at, unread := read(record); err == nil && unread == nil { // Summarize has told of it
				fill(at)
				keep()
			}
		}
		fill(1 << 62)
	}
	var p, lastPulse pulse
	var began int64
	runBegan := map[int64]int64{} // by second
	keepPulse := func() { lastPulse, began = p, max(began, p.first*p.at) }
	follow(0, pulseStream, func(b []byte) (int64, error) { err := p.decode(b); return p.at, err }, keepPulse, func(second int64) []byte {
		runBegan[second] = began
		if second-lastPulse.at > deadAfter || lastPulse.last != 0 && second > lastPulse.at {
			return nil
		}
		return encode(lastPulse.numbers(), words{})
	})
	for i, stream := range streams {
		var s, last sample
		decode := s.decoder()
		keep := func() {
			s.addCounters(&last, 1)
			last, last.Counts = s, Counts{}
		}
		follow(1+i, stream, func(b []byte) (int64, error) { err := decode(b); return s.at, err }, keep, func(second int64) []byte {
			if last.at < runBegan[second] || second-last.at > 3600+deadAfter { // any other state is recorded at each start, and each hour
				last.state, last.usedCores = state{}, 0
			}
			return last.encode()
		})
	}
	return records
}
