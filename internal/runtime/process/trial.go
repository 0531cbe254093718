package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/standin"
)

const (
	// farAhead passes a monthly timer, but not the 49 days that 32 bits of milliseconds hold.
	farAhead = 32 * 24 * time.Hour
	// nearAhead fits in 31 bits of milliseconds. Beyond those libuv looks at its sockets
	// before its timers, and so notices a dead connection sooner than a real clone does.
	nearAhead = 20 * 24 * time.Hour
	// A trial clone whose timers are due is watched for watchTime at least. Each of
	// its calls fails after holdTime, so that it goes on to the next.
	watchTime, holdTime = time.Second, 30 * time.Millisecond
	// The first is then watched for lateTime more, for calls that follow a further
	// delay, and for as long again while it counts sleeps without a call.
	lateTime = 5 * time.Second
	// maxHeldBytes is how much is kept of a call that is held back.
	maxHeldBytes = 64 << 10
	// mostResults are given on one connection to a database.
	mostResults = 16
	// flushTime is how long it is then watched after SIGTERM.
	flushTime = 500 * time.Millisecond
	// manyCalls in watchTime are more than any timer's period explains.
	manyCalls = 15
	// trialSteps is how many times warmup_timeout all trials may take. They may start the server twice more.
	trialSteps = 4
)

// tryClones shows that the snapshot works, and that its clones will behave as
// replicas do, before anyone relies on it. It also finds the memory that a new
// clone needs first.
func (w *warmup) tryClones(ctx context.Context) error {
	t, err := w.trialTemplate()
	if err != nil {
		return err
	}
	defer t.jail.Close()
	t.reconnects = w.reconnects
	ctx, cancel := context.WithTimeout(ctx, trialSteps*w.fn.WarmupTimeout)
	defer cancel()
	replica := sync.OnceValues(func() (replica, error) { return w.runReplica(ctx) })
	if err := w.renewSeeds(t, replica); err != nil {
		return err
	}
	w.progress(preflight.Step(w.fn))
	w.findCuts(ctx, t)
	due, err := w.tryHeldBack(ctx, t)
	if err != nil {
		return err
	}
	dead := sync.OnceValue(func() []preflight.Call { return w.callsAhead(ctx, t, outlook{ahead: nearAhead, wallClock: true}) })
	hook := hookTrial{fails: sync.OnceValue(func() bool { return w.hookFailsAlone(ctx, t) })}
	// A call that cannot be read may be a job's. Where no hook can excuse it, no trial clone must make it.
	if slices.ContainsFunc(due, w.mayFailUnseen) && (w.fn.AfterClone == "" || !hook.fails()) {
		return w.judgeStaleness(due, dead, hook)
	}

	// Only from here on do trial clones' calls reach their hosts.
	var sent []*transcript
	var atBirth []preflight.Call
	err = preflight.CheckSamples(ctx, w.fn, func(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
		calls := &transcript{}
		sent = append(sent, calls)
		return w.startTrial(ctx, t, birth{caughtUp: func() { atBirth = calls.all() }, tap: egress.Tap{Copy: func(target string, data []byte) {
			calls.add(preflight.Call{To: target, Bytes: data})
			trial.Observe(preflight.Call{To: target, Bytes: data})
		}}})
	}, w.warn)
	if errors.Is(err, preflight.ErrNeverReady) {
		return w.adviseOnConnections(err)
	} else if err != nil {
		return err
	}
	if w.fn.AfterClone != "" {
		hook.calls = atBirth
	}
	if err := w.judgeStaleness(due, dead, hook); err != nil {
		return err
	}
	if len(sent) > 1 {
		replicasCalls := func() ([]preflight.Call, error) { r, err := replica(); return r.calls, err }
		if err := preflight.CheckOwners(w.fn, sent[0].all(), sent[len(sent)-1].all(), replicasCalls, w.cameWith); err != nil {
			return err
		}
	}

	w.progress("trying a clone")
	w.takeHot()
	clone, err := w.startTrial(ctx, t, birth{})
	if err != nil {
		return fmt.Errorf("trying a clone: %w", err)
	}
	defer clone.letFinish()
	defer context.AfterFunc(ctx, func() { clone.dismiss(context.Cause(ctx)) })()
	if err = clone.sample(w.fn.SampleRequest()); err == nil {
		err = clone.Settle(ctx)
	}
	if err == nil {
		close(w.whole) // no further chunk is hot
		err = w.weigh(clone)
	}
	if err != nil {
		return w.adviseOnConnections(clone.postMortem("trying a clone", err))
	}
	if err := w.judgeConnections(clone, due, dead, hook); err != nil {
		return err
	}
	if err := w.judgeGoOwners(clone, sent, replica); err != nil {
		return err
	}
	if err := w.judgeScriptOwners(clone.cell); err != nil {
		return err
	}
	return w.judgeOwners(ctx, clone, sent)
}

// tryHeldBack makes the checks in which no clone's call reaches its host. It returns the
// calls of the clone whose timers were due, without those after SIGTERM.
func (w *warmup) tryHeldBack(ctx context.Context, t *template) ([]preflight.Call, error) {
	var held transcript
	view := outlook{ahead: farAhead, wallClock: true, working: w.connections, lateLimit: w.fn.WarmupTimeout / 4}
	err := preflight.CheckBackground(ctx, w.fn, func(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
		return w.startAhead(ctx, t, view, trial.Observe, &held)
	}, w.warn)
	if err != nil {
		return nil, err
	}
	due := held.all()
	again := sync.OnceValue(func() []preflight.Call {
		return w.callsAhead(ctx, t, outlook{ahead: farAhead, wallClock: true, working: w.connections})
	})
	atTheEnd := slices.DeleteFunc(held.all(), func(c preflight.Call) bool { return !c.Idle })
	if err := preflight.CheckLogout(w.fn, atTheEnd, again, w.cameWith, w.warn); err != nil {
		return nil, err
	}
	if err := preflight.CheckBuffered(w.fn, due, again, w.isConstant); err != nil {
		return nil, err
	}
	err = w.judgeRepeats(ctx, t, due, view)
	return slices.DeleteFunc(due, func(c preflight.Call) bool { return c.Idle }), err
}

// trialTemplate unpacks the snapshot, and first has a clone of it end as the parent would have.
func (w *warmup) trialTemplate() (*template, error) {
	var files io.ReaderAt
	if w.container != nil {
		files = &w.container.clonesRead
	}
	t, err := w.runtime.unpack(bytes.NewReader(w.code.Bytes()), files)
	if err == nil {
		w.finishParentsWork(t)
	}
	return t, err
}

// finishParentsWork gives SIGTERM and its grace to a clone that has had neither hook nor
// request. A job that the parent had taken is then done, also if the deploy is refused or cancelled.
func (w *warmup) finishParentsWork(t *template) {
	if len(w.fn.AllowHosts) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(w.runtime.ctx, w.fn.WarmupTimeout)
	defer cancel()
	heir := w.runtime.newInstance("warm-up", w.fn)
	if heir.restore(ctx, t, birth{memory: w, files: jail.Files{Memory: w.memory}, tap: w.lastSent.tap()}) == nil { // or the next trial clone says why not
		heir.letFinish()
	}
}

// callsAhead returns the calls of a further clone whose timers are due.
func (w *warmup) callsAhead(ctx context.Context, t *template, view outlook) []preflight.Call {
	var sent transcript
	quiet := &warmup{runtime: w.runtime, fn: w.fn, progress: func(string) {}, memory: w.memory}
	if in, err := quiet.startAhead(ctx, t, view, func(preflight.Call) {}, &sent); err == nil { // it may well die of a call that was held back
		in.end()
	}
	return sent.all()
}

// hookFailsAlone reports whether a clone that can reach no host gets no further than
// its after_clone hook, or then says that it is not ready.
func (w *warmup) hookFailsAlone(ctx context.Context, t *template) bool {
	in := w.runtime.newInstance("warm-up", w.fn)
	if in.restore(ctx, t, birth{memory: w, files: jail.Files{Memory: w.memory}, tap: egress.Tap{StandIn: func(string, net.Conn) {}}}) != nil {
		return false
	}
	defer in.end()
	if in.callAfterClone(in.client) != nil {
		return true
	}
	_, err := in.awaitReady(ctx, restLimit)
	return err != nil
}

// cameWith reports whether the function's manifest, secrets or files hold a value.
func (w *warmup) cameWith(value string) bool {
	return strings.Contains(fmt.Sprint(w.fn.Env, w.fn.Command, w.fn.Sample)+fmt.Sprintf("%s", w.secrets), value) || bytes.Contains(w.code.Bytes(), []byte(value)) || w.container.holds(value)
}

// isConstant reports whether the function came with a value, or has sent it before.
func (w *warmup) isConstant(value string) bool {
	return w.cameWith(value) || slices.ContainsFunc(w.sent.all(), func(c preflight.Call) bool { return bytes.Contains(c.Bytes, []byte(value)) })
}

func (w *warmup) startTrial(ctx context.Context, t *template, b birth) (*instance, error) {
	in := w.runtime.newInstance("warm-up", w.fn)
	b.memory, b.files = w, jail.Files{Memory: w.memory}
	if b.tap.Copy == nil {
		b.tap.Copy = func(string, []byte) {
			if in.slowCalls.Load() {
				time.Sleep(holdTime)
			}
		}
	}
	b.whileStopped = func() {
		in.inherited = socketsOf(in.cell, w.connections)
		if err := checkHeldFiles(ctx, w.held, in.cell); err != nil {
			in.cell.Kill(err)
		}
	}
	if err := in.start(ctx, t, b); err != nil {
		return in, err
	}
	err := w.judgeCutReloads(t, in)
	if err != nil {
		in.letFinish()
	}
	return in, err
}

// startAhead returns a clone whose timers have come due, once it has been watched.
// It gets no after-clone hook: what that starts is meant for every clone. held gets
// the calls that asked for work, with those after SIGTERM marked as idle, since they
// reload nothing.
func (w *warmup) startAhead(ctx context.Context, t *template, view outlook, observe func(preflight.Call), held *transcript) (*instance, error) {
	var calls atomic.Int64
	var late, stopped, unlisted atomic.Bool
	var called sync.Map // by host: whether that was first after SIGTERM
	standIn := func(target string, conn net.Conn) {
		inherited := slices.ContainsFunc(view.working, func(c heldConnection) bool { return c.port == conn.RemoteAddr().(*net.TCPAddr).Port })
		report := func(idle bool) {
			if !stopped.Load() {
				observe(preflight.Call{To: target, Idle: idle})
			}
		}
		greets := standin.Greets(target) || w.hosts[target].Protocol == egress.MySQL
		for results := 0; results <= mostResults; results++ {
			heard := &overheard{Conn: conn}
			if !standin.Serve(heard, greets, inherited || results > 0, func() { report(true) }) || stopped.Load() && inherited && standin.IsQuit(heard.bytes) {
				return
			}
			call := preflight.Call{To: target, Later: late.Load(), Idle: stopped.Load(), Inherited: inherited}
			if !outbound.Lists(w.fn.BackgroundHosts, target) {
				unlisted.Store(true)
			}
			calls.Add(1)
			called.LoadOrStore(target, stopped.Load())
			report(false)
			_ = conn.SetReadDeadline(time.Now().Add(holdTime)) // on a closed connection the read fails too
			_, _ = io.Copy(io.Discard, heard)
			call.Bytes = heard.bytes
			held.add(call)
			if view.answers == nil {
				return
			}
			answer, recorded := view.answers.to(target, call.Bytes)
			_, _ = conn.Write(answer) // the client may have left
			if !recorded || egress.Subject(call.Bytes) != "" || conn.SetReadDeadline(time.Time{}) != nil {
				return
			}
		}
	}
	mayCall := len(w.fn.AllowHosts) > 0
	var dateAhead time.Duration
	if mayCall && view.wallClock {
		dateAhead = view.ahead
	}
	in := w.runtime.newInstance("warm-up", w.fn)
	err := in.restore(ctx, t, birth{
		memory: w, files: jail.Files{Memory: w.memory}, tap: egress.Tap{StandIn: standIn}, ahead: view.ahead, dateAhead: dateAhead,
		whileStopped: func() { reconnect(in.cell, view.working); moveGosDate(in.cell, dateAhead); restGosPools(in.cell) },
	})
	if err != nil {
		return nil, err
	}
	rested := in.awaitRest(ctx, restLimit)
	if mayCall {
		poll.Sleep(ctx, watchTime)
	}
	if err := in.cell.Err(); err != nil {
		return nil, in.postMortem("with its clock moved a month ahead, as an old snapshot's is", err)
	}
	if !mayCall && w.fn.AfterClone == "" { // nothing that it could be waiting for has been withheld
		_, err := in.awaitReady(ctx, restLimit)
		if err == nil {
			err = in.shedsSample()
		}
		if err != nil {
			w.warn(fmt.Sprintf("with its clock moved a month ahead, a trial clone stayed out of service (%v). If the server takes the snapshot's age for lag and sheds load, "+
				"clones of an old snapshot start late, or not at all; reset that measure in the after_clone hook", err))
		}
	}
	if !rested && w.rested || calls.Load() > manyCalls {
		w.warn("with its clock moved a month ahead, a trial clone kept working or calling without a pause. A schedule that makes up for every missed period " +
			"does that in each new clone, the more the older the snapshot is. In Java, use scheduleWithFixedDelay or Timer.schedule in place of scheduleAtFixedRate")
	}
	if mayCall {
		late.Store(true)
		for until := time.Now().Add(view.lateLimit); !unlisted.Load() && in.cell.Err() == nil && time.Until(until) > 0; {
			naps, before := in.cell.Naps(), calls.Load()
			if !poll.Sleep(ctx, min(lateTime, time.Until(until))) || in.cell.Naps() == naps || calls.Load() > before {
				break
			}
		}
		if view.then != nil {
			view.then(in, held)
		}
		stopped.Store(true)
		in.Stop()
		poll.Sleep(ctx, flushTime)
	}
	for target, onlyAtTheEnd := range called.Range {
		if onlyAtTheEnd.(bool) && !outbound.Lists(w.fn.BackgroundHosts, target.(string)) {
			w.warn(fmt.Sprintf("on SIGTERM, a trial clone that had served nothing called %s. If it sends what start-up had buffered, every clone will send that again. "+
				"If it logs out of a session from start-up, the first clone to end logs out all the others; log in from the after_clone hook. "+
				"If it does neither, list the host under background_hosts", target))
		}
	}
	return in, nil
}

// shedsSample returns an error if the sample gets the answer of a server that is overloaded.
func (in *instance) shedsSample() error {
	if answer, err := in.ask(in.fn.SampleRequest()); err == nil && answer.Status == http.StatusServiceUnavailable {
		return errors.New("it answered the sample with 503")
	}
	return nil
}

// An overheard connection keeps the first of what is read from it.
type overheard struct {
	net.Conn
	bytes []byte
}

func (o *overheard) Read(p []byte) (int, error) {
	n, err := o.Conn.Read(p)
	o.bytes = append(o.bytes, p[:min(n, maxHeldBytes-len(o.bytes))]...)
	return n, err
}
