package faults_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/anishathalye/porcupine"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
)

var (
	commandsSeed = flag.Uint64("commands.seed", 1, "draws the commands and the faults of TestCommandsAreLinearizable")
	commandsEach = flag.Int("commands.each", 3, "how often each kind of command must have been confirmed")
)

// world is the sequential model. Each part of a history touches fields of its own.
type world struct {
	generation   int32
	main, former revision // zero if there is none
	codes        [1024]int32
	window       int32 // its instances, or zero
	secret       int64 // its version, or zero
	held         int32
	draining     bool
}

type revision struct{ number, code int32 }

func (w *world) promote(r revision) {
	if r != w.main && (r.code != w.main.code || w.former.code == 0 || w.former.code == w.main.code) {
		w.former = w.main
	}
	w.main, w.codes[r.number] = r, r.code
}

func (w *world) canRollBack() bool {
	return w.former.number != 0 && (w.former.code < w.main.code || w.former.code == w.main.code && w.former.number < w.main.number)
}

// apply carries out a command, and reports whether it can be.
func (w *world) apply(verb string, n int32) bool {
	deployed := w.main.number != 0
	switch verb {
	case "deploy":
		w.generation++
		w.promote(revision{w.generation, w.generation})
	case "refresh":
		w.generation++
		w.promote(revision{w.generation, w.main.code})
		return deployed
	case "traffic":
		w.promote(revision{n, w.codes[n]})
		return w.main.code != 0
	case "rollback":
		possible := w.canRollBack()
		w.promote(w.former)
		return possible
	case "delete":
		*w = world{generation: w.generation}
		return w.generation > 0
	case "schedule":
		w.window = n
		return deployed
	case "unschedule":
		had := w.window != 0
		w.window = 0
		return had
	case "set-secret":
		w.secret++
	case "delete-secret":
		had := w.secret != 0
		w.secret = 0
		return had
	case "scale":
		w.held = n
	case "drain", "resume":
		w.draining = verb == "drain"
	}
	return true
}

// A record is what one client saw of one call.
type record struct {
	text    string
	part    string // calls of different parts are independent
	subject string // of a command; empty for a read
	verdict verdict
	next    func(world) []any // the states that it can lead to
}

type verdict int

const (
	confirmed verdict = iota
	refused
	uncertain
)

var commandsModel = (&porcupine.NondeterministicModel{
	Init:  func() []any { return []any{world{}} },
	Step:  func(state, _, output any) []any { return output.(record).next(state.(world)) },
	Equal: func(a, b any) bool { return a == b },
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		parts := map[string][]porcupine.Operation{}
		for _, op := range history {
			parts[op.Output.(record).part] = append(parts[op.Output.(record).part], op)
		}
		return slices.Collect(maps.Values(parts))
	},
}).ToModel()

var subjects = map[string]string{
	"deploy": "release", "refresh": "release", "traffic": "release", "rollback": "release", "delete": "release",
	"schedule": "window", "unschedule": "window", "set-secret": "secret", "delete-secret": "secret",
	"scale": "hold", "drain": "node", "resume": "node",
}

// give runs a command, and records what its outcome claims.
func give(o operator, part, verb string, n int32) record {
	err := o.do(fmt.Sprint(verb, " ", n))
	r := record{text: fmt.Sprintf("%s %d: %v", verb, n, err), part: part, subject: subjects[verb], verdict: uncertain}
	impossible := connect.CodeOf(err) == connect.CodeNotFound || strings.Contains(r.text, "no release to undo")
	switch {
	case err == nil:
		r.verdict = confirmed
	case errors.Is(err, client.ErrUncertain), r.subject == "node": // a drain goes on after its error
	case impossible, connect.CodeOf(err) == connect.CodeAborted, strings.Contains(r.text, "no stored revision"):
		r.verdict = refused
	}
	r.next = func(before world) (states []any) {
		after := before
		possible := after.apply(verb, n)
		if possible && r.verdict != refused {
			states = append(states, after)
		}
		if r.verdict == uncertain || r.verdict == refused && !(impossible && possible) {
			states = append(states, before)
		}
		return states
	}
	return r
}

// look reads one thing. An answer that says it may be out of date claims nothing.
func look(o operator, part, subject string) record {
	var seen any
	var model func(world) any
	var err error
	var stale string
	switch ctx := o.t.Context(); subject {
	case "release":
		var list *apiv1.RevisionsResponse
		list, err = o.Revisions(ctx, o.name)
		var main revision
		for _, r := range list.GetRevisions() {
			if r.Percent == 100 {
				main = revision{r.Number, r.Code}
			}
		}
		seen, stale, model = main, list.GetCatalogError(), func(w world) any { return w.main }
	case "window":
		var list *apiv1.WindowsResponse
		list, err = o.Windows(ctx, o.name)
		seen, stale, model = int32(0), list.GetCatalogError(), func(w world) any { return w.window }
		for _, w := range list.GetWindows() {
			seen = w.Instances
		}
	case "secret":
		var list *apiv1.SecretsResponse
		list, err = o.Secrets(ctx)
		seen, stale, model = int64(0), list.GetCatalogError(), func(w world) any { return w.secret }
		for _, s := range list.GetSecrets() {
			seen = s.Version
		}
	default:
		var status *apiv1.StatusResponse
		if status, err = o.Status(ctx); err != nil || len(status.Unreachable) > 0 {
			stale = "not every node answered"
		} else if subject == "hold" {
			seen, model = o.held(status), func(w world) any { return w.held }
		} else {
			seen, model = status.Nodes[len(status.Nodes)-1].Draining, func(w world) any { return w.draining }
		}
	}
	silent := stale != "" || err != nil && connect.CodeOf(err) != connect.CodeNotFound
	return record{text: fmt.Sprintf("read %s: %v %s %v", subject, seen, stale, err), part: part, next: func(w world) []any {
		if silent || model(w) == seen {
			return []any{w}
		}
		return nil
	}}
}

type commandHistory struct {
	began time.Time

	mu         sync.Mutex
	operations []porcupine.Operation
	confirmed  map[string]int // by verb
}

func (h *commandHistory) note(verb string, call func() record) {
	began := time.Since(h.began)
	r := call()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.operations = append(h.operations, porcupine.Operation{Call: int64(began), Return: int64(time.Since(h.began)), Output: r})
	if r.subject != "" && r.verdict == confirmed {
		h.confirmed[verb]++
	}
}

func (h *commandHistory) lacks() (verbs []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(subjects)), func(verb string) bool { return h.confirmed[verb] >= *commandsEach })
}

// check asks for more than linearizability, which lets a command whose outcome is
// unknown take effect at any time. Here it may do so only until a later command on
// its subject has been confirmed.
func (h *commandHistory) check() porcupine.CheckResult {
	operations := slices.Clone(h.operations)
	for i, op := range h.operations {
		if r := op.Output.(record); r.verdict == uncertain {
			operations[i].Return = math.MaxInt64
			for _, later := range h.operations {
				if l := later.Output.(record); l.subject == r.subject && l.verdict == confirmed && later.Call > op.Return {
					operations[i].Return = min(operations[i].Return, later.Return)
				}
			}
		}
	}
	return porcupine.CheckOperationsTimeout(commandsModel, operations, 5*time.Minute)
}

// A desk is one client's share of the work.
type desk struct {
	function, part string
	verbs          []string
	reads          []string
}

var desks = []desk{
	{"shop", "shop", []string{"deploy", "refresh", "refresh", "traffic", "traffic", "rollback", "rollback", "delete"}, []string{"release"}},
	{"shop", "shop", []string{"schedule", "schedule", "unschedule"}, []string{"window", "release"}},
	{"key", "secret", []string{"set-secret", "set-secret", "delete-secret"}, []string{"secret"}},
	{"key", "secret", []string{"set-secret", "delete-secret"}, []string{"secret"}},
	{"steady", "hold", []string{"scale"}, []string{"hold"}},
	{"steady", "hold", []string{"scale"}, []string{"hold"}},
	{"", "node", []string{"drain", "resume"}, []string{"node"}},
}

func (d desk) work(h *commandHistory, o operator, random *rand.Rand, stop *atomic.Bool) {
	for ; !stop.Load(); time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond) {
		verb, n := d.verbs[random.IntN(len(d.verbs))], 1+random.Int32N(4)
		if d.reads[0] == "release" { // most commands mean something only for a deployed function
			list, _ := o.Revisions(o.t.Context(), o.name)
			if revisions := list.GetRevisions(); len(revisions) == 0 {
				verb = "deploy"
			} else {
				n = revisions[random.IntN(len(revisions))].Number
			}
		}
		if verb == "deploy" {
			n = 8
		}
		h.note(verb, func() record { return give(o, d.part, verb, n) })
		for _, subject := range d.reads {
			h.note("", func() record { return look(o, d.part, subject) })
		}
	}
}

// Clients give every kind of command through nodes that freeze and whose clocks are
// wrong. Some copies arrive seconds late, and some answers are lost.
func TestCommandsAreLinearizable(t *testing.T) {
	cluster, clocks := startWithClocks(t, local.Config{Sites: []int{5}})
	must(t, operator{cluster.Client(), t, "steady"}.do("deploy 20"))
	h := &commandHistory{began: time.Now(), confirmed: map[string]int{}}

	var planted atomic.Bool
	var late, lost, freezes atomic.Int64
	var underWay sync.WaitGroup
	var mu sync.Mutex // guards faults
	faults := rand.New(rand.NewPCG(*commandsSeed, 99))
	draw := func(n int) int {
		mu.Lock()
		defer mu.Unlock()
		return faults.IntN(n)
	}
	var urls []string
	doors := cluster.Nodes[:4]
	for _, node := range doors {
		urls = append(urls, startRelay(t, cluster, node, func(call delayedCall) bool {
			switch draw(6) {
			case 0:
				if late.Add(1); planted.Load() {
					call = call.bare()
				}
				delay := time.Duration(draw(3000)) * time.Millisecond
				underWay.Go(func() { time.Sleep(delay); call.deliver(t) })
				return true
			case 1:
				lost.Add(1)
				call.deliver(t)
				return true
			}
			return false
		}))
	}

	var rounds uint64
	run := func(done func() bool) {
		var stop atomic.Bool
		var workers sync.WaitGroup
		defer underWay.Wait()
		defer workers.Wait()
		defer stop.Store(true)
		rounds++
		for i, d := range desks {
			first := i % len(urls)
			o := operator{client.New(cluster.APIToken(), slices.Concat(urls[first:], urls[:first])...), t, d.function}
			workers.Go(func() { d.work(h, o, rand.New(rand.NewPCG(*commandsSeed, rounds<<8+uint64(i))), &stop) })
		}
		for first := true; first || !done(); first = false {
			if time.Since(h.began) > 15*time.Minute {
				t.Fatalf("these were hardly ever confirmed: %v; the flaw was planted: %v", h.lacks(), planted.Load())
			}
			// No more than one clock is ahead: most must be right.
			for i, at := range rand.New(rand.NewPCG(uint64(draw(1000)), 0)).Perm(len(doors)) {
				setClock(t, filepath.Join(clocks, doors[at].Name), []time.Duration{30 * time.Hour, -30 * time.Hour, 0, 0}[i])
			}
			frozen := doors[draw(len(doors))]
			must(t, frozen.Pause())
			time.Sleep(time.Duration(200+draw(2500)) * time.Millisecond)
			must(t, frozen.Resume())
			freezes.Add(1)
			time.Sleep(2 * time.Second)
		}
	}

	run(func() bool { return len(h.lacks()) == 0 })
	t.Logf("%d calls, with %d late copies, %d lost answers and %d freezes; confirmed: %v", len(h.operations), late.Load(), lost.Load(), freezes.Load(), h.confirmed)
	if result := h.check(); result != porcupine.Ok {
		for _, op := range h.operations {
			t.Log(time.Duration(op.Call), "to", time.Duration(op.Return), op.Output.(record).text)
		}
		t.Fatalf("the history is %s", result)
	}

	// The check has teeth: it fails once late copies pass for new commands.
	planted.Store(true)
	for sound := len(h.operations); ; {
		if run(func() bool { return true }); h.check() == porcupine.Illegal {
			t.Logf("with the flaw planted, the history was illegal after %d more calls", len(h.operations)-sound)
			return
		}
	}
}
