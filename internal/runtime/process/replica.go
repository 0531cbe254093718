package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/image/memfile"
	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

// replicaSamples is how often a second cold start answers each sample.
const replicaSamples = 4

const secondStart = "starting the server a second time, to see what differs between replicas"

// A replica is what a second cold start showed.
type replica struct {
	calls    []preflight.Call // for the samples too
	seeds    []string         // see reseed.TakeSeeds
	twisters []reseed.Twister
	goValues map[string]string // see goOwners
}

// another returns a warm-up of the same function, which says nothing.
func (w *warmup) another() *warmup {
	w.progress(secondStart)
	return &warmup{runtime: w.runtime, fn: w.fn, artifact: w.artifact, progress: func(string) {}, secrets: w.secrets, given: w.given, whole: make(chan struct{})}
}

// runReplica has a second cold start answer the samples, and end.
func (w *warmup) runReplica(ctx context.Context) (r replica, err error) {
	other := w.another()
	defer func() {
		if other.container.close(); err != nil {
			err = fmt.Errorf("%s: %w", secondStart, err)
		}
	}()
	_, j, err := other.newJail(w.artifact)
	if err != nil {
		return r, err
	}
	defer j.Close()
	server, _, err := other.startParent(ctx, j, w.artifact)
	if err != nil {
		return r, err
	}
	defer server.letFinish()
	defer other.limit(ctx, server, "choose a quicker sample")()
	if _, err := other.sendSamples(server, 1, replicaSamples*len(w.fn.WarmupSamples()), w.fn.WarmupTimeout); err != nil && !errors.Is(err, errManyZombies) {
		return r, server.postMortem("sending it the sample", err)
	}
	search := func() []reseed.Twister {
		server.awaitRest(ctx, restLimit) // a state cannot be told in mid-twist
		return w.findTwisters(server.cell, server.cell.PIDs())
	}
	if len(w.twisters) > 0 {
		r.twisters = search()
	}
	r.calls, r.seeds, r.goValues = other.sent.all(), takeSeeds(server.cell), w.goOwners(server.cell)
	fewer := func() bool { return countSeeds(r.twisters) < countSeeds(w.twisters) || len(r.seeds) < len(w.seeds) }
	lookAgain := func() {
		if r.seeds = append(r.seeds, takeSeeds(server.cell)...); len(w.twisters) > 0 {
			r.twisters = append(r.twisters, search()...)
		}
	}
	// A later request may have made one of the parent's, from a constant.
	if more := w.answered - other.answered; more > 0 && fewer() {
		if _, err := other.sendSamples(server, w.fn.Lanes(), more, w.fn.WarmupTimeout/4); err != nil && !errors.Is(err, errManyZombies) {
			return r, server.postMortem("sending it the sample", err)
		}
		lookAgain()
	}
	// So may a timer, at any time until the checkpoint, and so may the hook before that.
	if fewer() && poll.Sleep(ctx, min(w.frozen.Sub(w.began)+time.Second-time.Since(other.began), w.fn.WarmupTimeout/2)) {
		lookAgain()
	}
	if fewer() && w.fn.BeforeCheckpoint != "" {
		if err := other.beforeCheckpoint(server); err != nil {
			return r, server.postMortem("calling its hook", err)
		}
		lookAgain()
	}
	return r, nil
}

func countSeeds(twisters []reseed.Twister) int {
	seeds := map[uint64]bool{}
	for _, t := range twisters {
		seeds[t.Seed] = true
	}
	return len(seeds)
}

// unusedReplicasCalls is callsAhead for the snapshot of a second cold start that has had no sample.
func (w *warmup) unusedReplicasCalls(ctx context.Context, view outlook) (calls []preflight.Call, err error) {
	err = w.withUnusedReplica(ctx, func(other *warmup, t *template) {
		view.working = other.connections
		calls = other.callsAhead(ctx, t, view)
	})
	return calls, err
}

func (w *warmup) withUnusedReplica(ctx context.Context, use func(*warmup, *template)) (err error) {
	other := w.another()
	other.unused = true
	if other.memory, err = memfile.New("forktree-warmup", 0); err != nil {
		return err
	}
	defer other.Close()
	var t *template
	if err = other.captureSurely(ctx, w.artifact); err == nil {
		t, err = other.trialTemplate()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", secondStart, err)
	}
	defer t.jail.Close()
	use(other, t)
	return nil
}

// effectOf takes a held-back call. Nothing is reloaded on SIGTERM, whatever the method.
func effectOf(call preflight.Call) egress.Effect {
	if call.Idle && egress.Subject(call.Bytes) != "" {
		return egress.Write
	}
	return egress.EffectOf(call.Bytes)
}

func withEffect(calls []preflight.Call, effect egress.Effect) []preflight.Call {
	return slices.DeleteFunc(slices.Clone(calls), func(c preflight.Call) bool { return effectOf(c) != effect })
}

// judgeRepeats looks for work that one replica would do once, and every clone would do
// again. due are the calls that were held back in a clone with that outlook.
func (w *warmup) judgeRepeats(ctx context.Context, t *template, due []preflight.Call, view outlook) error {
	if !slices.ContainsFunc(due, func(c preflight.Call) bool { return c.Later && !c.Idle }) {
		view.lateLimit = 0
	}
	// Only a job's first call is seen, since that fails. It may be a read of what the real ending then wrote to, or of what the parent had taken.
	reads := withEffect(due, egress.Read)
	jobs := slices.Concat(preflight.SharingValues(reads, withEffect(w.lastSent.all(), egress.Write)), w.readsOfNewItems(due), withEffect(due, egress.Write))
	answered := view
	answered.answers = w.answers
	furtherWrites := sync.OnceValue(func() []preflight.Call { return withEffect(w.callsAhead(ctx, t, answered), egress.Write) })
	after, compared := w.writesAfterReads(reads, furtherWrites), view
	if jobs = append(jobs, after...); len(after) > 0 {
		compared = answered
	}
	err := preflight.CheckLeftovers(w.fn, jobs, preflight.Lookups{Reads: reads, Taken: w.taken.all()},
		func() ([]preflight.Call, error) { return w.unusedReplicasCalls(ctx, compared) },
		func() []preflight.Call { return w.callsAhead(ctx, t, compared) })
	if err != nil {
		return err
	}
	for _, call := range withEffect(due, egress.Hidden) {
		_, used := w.hosts[call.To]
		reloads := used && slices.ContainsFunc(due, func(c preflight.Call) bool { return c.To == call.To && !c.Idle }) // which judgeStaleness sees to
		if !reloads && !outbound.Lists(w.fn.RepeatingJobs, call.To) {
			return fmt.Errorf("with no request open, a trial clone called %s in a way that a deploy cannot read, as under TLS. The call was held back.\n"+
				"If it finishes a job that the parent had taken, reports what that counted or ends a session from start-up, every clone would do so again. "+
				"Begin such work in the after_clone hook, and send nothing if there is nothing to send.\n%s", call.To, preflight.RepeatingJobsAdvice(w.fn, call.To))
		}
	}
	if err := w.judgeSchedules(ctx, t, due, view); err != nil {
		return err
	}
	if err := w.judgeDistantJobs(ctx, t, due, view); err != nil {
		return err
	}
	return w.judgeDistantJobs(ctx, t, w.writesBehindKnownCalls(due, furtherWrites), answered)
}

// writesAfterReads returns those of a clone whose HTTP calls are answered that carry a value from a read which
// the parent never made. A job's do, and not those that follow a reload with a cursor.
func (w *warmup) writesAfterReads(reads []preflight.Call, writes func() []preflight.Call) []preflight.Call {
	sent := w.sent.all()
	reads = slices.DeleteFunc(slices.Clone(reads), func(read preflight.Call) bool {
		line, _, _ := bytes.Cut(read.Bytes, []byte("\n"))
		return egress.Subject(line) == "" || !numericQuery.Match(line) || slices.ContainsFunc(sent, func(c preflight.Call) bool { return bytes.HasPrefix(c.Bytes, line) })
	})
	if len(reads) == 0 {
		return nil
	}
	return preflight.SharingValues(writes(), reads)
}

var numericQuery = regexp.MustCompile(`\?\S*\d`)

// itemPath matches a request for a path of which a part is a number or an id, and no version such as v2.
var itemPath = regexp.MustCompile(`/(\d+|[\w-]*\d[\w-]{6,}|[\w-]{6,}\d[\w-]*)(/|$)`)

// readsOfNewItems returns the requests for such paths that the parent never made. Their
// queries are left out, since a reload may well ask for the changes since the parent's.
func (w *warmup) readsOfNewItems(due []preflight.Call) (reads []preflight.Call) {
	sent := w.sent.all()
	for _, call := range withEffect(due, egress.Read) {
		subject := egress.Subject(call.Bytes)
		if itemPath.MatchString(subject) && !slices.ContainsFunc(sent, func(c preflight.Call) bool { return c.To == call.To && egress.Subject(c.Bytes) == subject }) {
			call.Bytes = []byte(subject + " HTTP/1.1\r\n\r\n")
			reads = append(reads, call)
		}
	}
	return reads
}

// kindOf is the same for calls that may well come from one place in a program.
func kindOf(c preflight.Call) string {
	return fmt.Sprint(c.To, egress.Subject(c.Bytes), egress.EffectOf(c.Bytes))
}

// judgeSchedules refuses a job that only the wall clock made due. A replica that starts
// after its time waits for the next, and each clone would run it.
func (w *warmup) judgeSchedules(ctx context.Context, t *template, due []preflight.Call, view outlook) error {
	kinds := map[string]bool{}
	for _, call := range w.sent.all() {
		if egress.Subject(call.Bytes) != "" { // the parent has made it as it started, or for a request
			kinds[kindOf(call)] = true
		}
	}
	view.wallClock = false
	for tried := false; len(due) > 0; {
		call := due[0]
		_, used := w.hosts[call.To]
		harmless := used && egress.Subject(call.Bytes) == "" && effectOf(call) != egress.Write
		switch {
		case call.Idle, harmless, kinds[kindOf(call)], outbound.Lists(w.fn.RepeatingJobs, call.To):
			due = due[1:]
		case !tried:
			for _, c := range w.callsAhead(ctx, t, view) {
				kinds[kindOf(c)] = true
			}
			tried = true
		default:
			return fmt.Errorf("with the date moved a month ahead, a trial clone called %s, as a job for a time of day does. The call was held back.\n"+
				"Every clone that is made after the job's time would run it again. Schedule it in the after_clone hook, or in a program of its own.\n%s", call.To, preflight.RepeatingJobsAdvice(w.fn, call.To))
		}
	}
	return nil
}

// moveGosDate does for a stopped trial clone's Go programs what the preloaded library does for others.
func moveGosDate(cell *jail.Cell, ahead time.Duration) {
	if ahead == 0 {
		return
	}
	for _, pid := range cell.PIDs() {
		if reseed.IsGo(cell.Path(fmt.Sprint("/proc/", pid, "/exe"))) {
			if err := criu.MoveDate(cell, pid, ahead); err != nil {
				cell.Kill(fmt.Errorf("moving the date of process %d: %w", pid, err))
			}
		}
	}
}

// An outlook says how a trial clone whose timers are due differs from a real one.
type outlook struct {
	ahead     time.Duration
	wallClock bool             // that is ahead too
	working   []heldConnection // those of the parent's that are not dead
	lateLimit time.Duration    // bounds the watch for late calls
	answers   *answerBook      // unless it is nil, each plain HTTP call is answered from it, and each read that it has
	// Unless it is nil, then gets the clone once that has been watched.
	then func(in *instance, held *transcript)
}

// takeSeeds must come before the server's /tmp is looked at, or packed. It removes all the agents' notes.
func takeSeeds(cell *jail.Cell) []string {
	tmp, err := os.OpenRoot(cell.Path("/tmp"))
	if err != nil {
		return nil // the cell has ended
	}
	defer tmp.Close()
	reseed.ForgetIDs(tmp)
	return reseed.TakeSeeds(tmp)
}

// renewSeeds keeps those of the parent's seeds that a second cold start does not have, such as
// the time, and has clones renew the generators that were given them.
func (w *warmup) renewSeeds(t *template, second func() (replica, error)) error {
	if len(w.seeds) == 0 && len(w.twisters) == 0 {
		return nil
	}
	time.Sleep(time.Second) // a seed may be the time in seconds
	r, err := second()
	if err != nil {
		return err
	}
	w.seeds = slices.DeleteFunc(w.seeds, func(seed string) bool { return slices.Contains(r.seeds, seed) })
	w.twisters = slices.DeleteFunc(w.twisters, func(own reseed.Twister) bool {
		return slices.ContainsFunc(r.twisters, func(other reseed.Twister) bool { return other.Seed == own.Seed })
	})
	if reseed.HasCopyThatLags(w.twisters) {
		w.warn("the server has a copy of an mt19937 that has drawn less than its original. Each clone's are seeded anew, so the copy does not replay " +
			"what was drawn before the snapshot. If it is kept for that, keep the seed instead, and make a generator from that for each use")
	}
	t.seeds, t.twisters = w.seeds, w.twisters
	return nil
}

func (w *warmup) findTwisters(cell *jail.Cell, pids []int) []reseed.Twister {
	if w.fn.Env[reseed.Switch] == "off" {
		return nil
	}
	return reseed.FindTwisters(cell.Path("/proc"), pids)
}
