package losses

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/telemetry/spool"
)

const (
	// DiskBytes bounds a node's record. A function that has requests in every second takes about 6 MB a day.
	DiskBytes = 256 << 20
	// A node that runs has a pulse at least every pulseEvery seconds, and counts as away after deadAfter without one.
	pulseEvery, deadAfter = 10, 15
	pulseStream           = "node"
	// What is sent to a stalled node waits in the kernel, and then seems to be answered in time.
	stalledAfter = 3
	// A second may seem to end so early, since the agreed time is sometimes set back a little.
	early = 10 * time.Millisecond
)

// A Function is one on a node. Its counters and Counts are since the node started.
type Function struct {
	Name      string
	Deletions int // of earlier ones of its name
	Deleted   bool
	rehearsal.FunctionReading
	Counts
	Deadline time.Duration
}

// StreamOf names a function's records, apart from those of earlier ones of its name.
func StreamOf(function string, deletions int) string { return fmt.Sprint(function, ".", deletions) }

// A Node is all that is recorded of one.
type Node struct {
	Cores, IdleCores float64
	RoomFree         int
	Draining         bool
	Members          []string
	Functions        iter.Seq[*Function] // which may each be overwritten by the next
}

// A Recorder is one node's record. Only one goroutine may call Record and End.
type Recorder struct {
	disk      *spool.Spool
	pulse     pulse    // the last that was written
	members   []string // as of then
	functions map[string]*recorded

	mu      sync.Mutex
	through int64
	next    chan struct{} // closed when through moves on
	trouble error         // of the last write
}

// recorded is a function as of its last sample.
type recorded struct {
	totals   sample
	executed uint64
	busy     bool
}

// Open finds the record in dir.
func Open(dir string) *Recorder {
	return &Recorder{disk: spool.Open(dir, DiskBytes), functions: map[string]*recorded{}, next: make(chan struct{})}
}

// UntilNext is the time to the end of the next second that is to be recorded.
func UntilNext(now time.Time) time.Duration {
	return now.Add(early).Truncate(time.Second).Add(time.Second).Sub(now)
}

// Record takes the node as it is when a second ends. Counts that the disk does not take go into the next sample that it does.
func (r *Recorder) Record(now time.Time, n Node) error {
	return r.record(now, now.Add(early).Unix(), n, false)
}

// End is Record, for a node that has stopped serving in the middle of a second.
func (r *Recorder) End(now time.Time, n Node) error { return r.record(now, now.Unix()+1, n, true) }

func (r *Recorder) record(now time.Time, at int64, n Node, last bool) (err error) {
	busy := false
	for f := range n.Functions {
		before := r.functions[f.Name]
		if before == nil {
			before = &recorded{}
			r.functions[f.Name] = before
		}
		err = cmp.Or(err, r.recordFunction(now, at, f, before))
		busy = busy || before.busy
	}
	p := pulse{
		at: at, cores: thousandths(n.Cores), idleCores: thousandths(n.IdleCores), roomFree: int64(n.RoomFree), draining: flag(n.Draining),
		first: flag(r.pulse.at == 0), last: flag(last),
	}
	if p.first == 0 {
		p.left, p.joined = missingFrom(n.Members, r.members), missingFrom(r.members, n.Members)
		if at-r.through > stalledAfter {
			p.stalledFrom = r.through
		}
	}
	was := r.pulse
	changed := p.roomFree != was.roomFree || p.draining != was.draining || max(p.idleCores-was.idleCores, was.idleCores-p.idleCores) > p.cores/10
	if busy || changed || last || p.stalledFrom != 0 || len(p.left)+len(p.joined) > 0 || at < was.at || at-was.at >= pulseEvery || r.disk.Begins(now, pulseStream) {
		unwritten := r.disk.Append(now, pulseStream, p.encode())
		if err = cmp.Or(err, unwritten); unwritten == nil {
			r.pulse, r.members = p, n.Members
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.next)
	r.through, r.next, r.trouble = at, make(chan struct{}), err
	return err
}

func missingFrom(now, before []string) []string {
	if slices.Equal(now, before) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(before), func(name string) bool { return slices.Contains(now, name) })
}

func (r *Recorder) recordFunction(now time.Time, at int64, f *Function, before *recorded) error {
	totals, was := sampleOf(f), &before.totals
	busy := totals.entered != was.entered || totals.Real != was.Real || totals.Rehearsed != was.Rehearsed || totals.RateLimited != was.RateLimited ||
		totals.Lined != was.Lined || totals.queued > 0 || f.Executed != before.executed
	if !f.Deleted && (busy || before.busy || !totals.dormant() || !was.dormant()) {
		stream := StreamOf(f.Name, f.Deletions)
		if busy || before.busy || totals.state != was.state || r.disk.Begins(now, stream) {
			if err := r.disk.Append(now, stream, totals.since(was, at).encode()); err != nil {
				return err
			}
		}
	}
	*before = recorded{totals, f.Executed, busy}
	return nil
}

// since turns totals into a sample.
func (s sample) since(was *sample, at int64) *sample {
	s.at, s.Errors = at, maps.Clone(s.Errors)
	s.add(was.Counts, -1)
	s.addCounters(was, -1)
	if s.Lined < 0 || s.Passes < 0 { // the waiting room is a new one
		s.Lined, s.Passes, s.Stood = s.Lined+was.Lined, s.Passes+was.Passes, s.Stood+was.Stood
	}
	return &s
}

// await returns once a second has been recorded, or should have been. It returns why the last write failed, if it did.
func (r *Recorder) await(ctx context.Context, second int64) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for {
		r.mu.Lock()
		through, next, trouble := r.through, r.next, r.trouble
		r.mu.Unlock()
		if through >= second {
			return trouble
		}
		select {
		case <-next:
		case <-ctx.Done():
			return cmp.Or(trouble, errBehind)
		}
	}
}
