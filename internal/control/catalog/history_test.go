package catalog

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

var (
	historySeed   = flag.Uint64("history.seed", 1, "draws the faults and the operations of TestLedgerIsLinearizableUnderFaults")
	historyRounds = flag.Int("history.rounds", 1, "how many times it goes through every kind of fault")
)

// The last node keeps joining, and being removed by the first.
var ledgerNodes = [...]string{"n0", "n1", "n2", "drifter"}

const drifter = len(ledgerNodes) - 1

// ledgerState is the whole of the sequential model.
type ledgerState struct {
	held           [len(ledgerNodes)]int
	minted, quota  int
	generation     int64
	drifterIsThere bool
}

// A step applies an operation to the model, and says whether the outcome that
// the client saw is the model's.
type step struct {
	text  string
	apply func(*ledgerState) bool
}

var ledgerModel = porcupine.Model{
	Init: func() any { return ledgerState{} },
	Step: func(state, _, output any) (bool, any) {
		s := state.(ledgerState)
		ok := output.(step).apply(&s)
		sum := 0
		for _, held := range s.held {
			sum += held
		}
		return ok && sum == s.minted, s
	},
	DescribeOperation: func(_, output any) string { return output.(step).text },
}

type history struct {
	t     *testing.T
	began time.Time

	mu         sync.Mutex
	operations []porcupine.Operation
}

func (h *history) record(operation func() step) {
	call := time.Since(h.began)
	outcome := operation()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.operations = append(h.operations, porcupine.Operation{Call: int64(call), Return: int64(time.Since(h.began)), Output: outcome})
}

func (h *history) check(err error) {
	if err != nil {
		h.t.Error(err)
	}
}

func (h *history) publish(node client, me, quota int) step {
	f, err := node.Publish(patient(h.t), spec(quota), newSnapshot(), twoNodes)
	h.check(err)
	return step{fmt.Sprintf("%d published quota %d: generation %d, minted %d", me, quota, f.Generation, f.Minted), func(s *ledgerState) bool {
		s.held[me] += max(0, quota-s.minted)
		s.minted, s.quota, s.generation = max(s.minted, quota), quota, s.generation+1
		return f.Generation == s.generation && f.Minted == s.minted
	}}
}

// give gives up after a moment and calls again, to meet its own earlier tries.
func (h *history) give(node client, me, to int, random *rand.Rand) step {
	spend, total := node.parcels()
	if len(spend) == 0 || len(spend) > MaxSpend {
		return step{"nothing to give", func(*ledgerState) bool { return true }}
	}
	burnt := random.IntN(min(total, 2) + 1)
	given := random.IntN(total - burnt + 1)
	err := context.DeadlineExceeded
	for wait := time.Duration(random.IntN(5000)+1) * time.Microsecond; errors.Is(err, context.DeadlineExceeded) && wait < forever; wait *= 2 {
		err = node.Give(within(h.t, wait), "f", spend, total-burnt-given, map[string]int{ledgerNodes[to]: given, Burn: burnt})
	}
	if !errors.Is(err, ErrRefused) {
		h.check(err)
	}
	return step{fmt.Sprintf("%d spent %d, gave %d to %d, burnt %d: %v", me, total, given, to, burnt, err), func(s *ledgerState) bool {
		allowed := burnt <= s.minted-s.quota && (to != drifter || given == 0 || s.drifterIsThere)
		if err != nil {
			return !allowed
		}
		enough := s.held[me] >= total
		s.held[me] -= given + burnt
		s.held[to] += given
		s.minted -= burnt
		return allowed && enough
	}}
}

func (h *history) read(node client) step {
	parcels, err := node.Ledger(patient(h.t))
	h.check(err)
	held := map[string]int{}
	for _, parcel := range parcels {
		held[parcel.Node] += parcel.Count
	}
	return step{fmt.Sprint("read ", held), func(s *ledgerState) bool {
		for i, name := range ledgerNodes {
			if s.held[i] != held[name] {
				return false
			}
		}
		return true
	}}
}

func (h *history) work(node client, me int, random *rand.Rand, stop *atomic.Bool) {
	for last := node.View(); !stop.Load() && !h.t.Failed(); time.Sleep(5 * time.Millisecond) {
		h.record(func() step {
			switch random.IntN(4) {
			case 0:
				return h.publish(node, me, 20+random.IntN(30))
			case 1:
				return h.read(node)
			}
			return h.give(node, me, random.IntN(len(ledgerNodes)), random)
		})
		view := node.View()
		if view.Revision < last.Revision || view.Functions["f"].Generation < last.Functions["f"].Generation {
			h.t.Errorf("%s's view went back from %+v to %+v", ledgerNodes[me], last, view)
		}
		last = view
	}
}

// drift races a node's Give against its removal.
func (h *history) drift(c *cluster, remover client, stop *atomic.Bool) {
	for !stop.Load() && !h.t.Failed() {
		var node client
		var err error
		h.record(func() step {
			node, err = c.tryJoin(ledgerNodes[drifter])
			return step{"the drifter joined", func(s *ledgerState) bool { s.drifterIsThere = true; return true }}
		})
		if h.check(err); err != nil {
			return
		}
		time.Sleep(100 * time.Millisecond)
		var race sync.WaitGroup
		if spend, total := node.parcels(); total > 0 && len(spend) <= MaxSpend {
			race.Go(func() { h.record(func() step { return h.giveAllAway(node, spend, total) }) })
		}
		h.record(func() step {
			h.check(remover.RemoveNode(patient(h.t), Command{}, ledgerNodes[drifter]))
			return step{"the drifter was removed", func(s *ledgerState) bool {
				s.held[0], s.held[drifter], s.drifterIsThere = s.held[0]+s.held[drifter], 0, false
				return true
			}}
		})
		race.Wait()
		select {
		case <-node.Done():
		case <-time.After(forever):
		}
		if !errors.Is(node.Err(), ErrRemoved) {
			h.t.Error("the removed node ended with", node.Err())
		}
		node.stop()
	}
}

// A removed node cannot learn whether its Give came first. It gives to its
// remover, so that the model need not know either.
func (h *history) giveAllAway(node client, spend []string, total int) step {
	err := node.Give(patient(h.t), "f", spend, 0, map[string]int{ledgerNodes[0]: total})
	if !errors.Is(err, ErrRemoved) {
		h.check(err)
	}
	return step{fmt.Sprintf("the drifter gave %d: %v", total, err), func(s *ledgerState) bool {
		if !s.drifterIsThere {
			return err != nil
		}
		s.held[drifter] -= total
		s.held[0] += total
		return s.held[drifter] >= 0
	}}
}

func (h *history) logWhereItBreaks(info porcupine.LinearizationInfo) {
	explained := 0
	for _, order := range info.PartialLinearizations()[0] {
		explained = max(explained, len(order))
	}
	for _, op := range h.operations[max(0, explained-20):min(len(h.operations), explained+10)] {
		h.t.Log(time.Duration(op.Call), "to", time.Duration(op.Return), op.Output.(step).text)
	}
	// A failure may never come again, so all of it outlives the test.
	page := filepath.Join(os.TempDir(), fmt.Sprintf("forktree-history-%d-%d.html", *historySeed, os.Getpid()))
	h.check(porcupine.VisualizePath(ledgerModel, info, page))
	h.t.Log("the whole history is in", page)
}

// faults spoil one disk at most, and end with all voters serving.
func faults(c *cluster, random *rand.Rand) []func(p *process) {
	old := map[*process]disk{}
	for _, p := range c.voters {
		old[p] = p.saveDisk()
	}
	pause := func() { time.Sleep(time.Duration(1200+random.IntN(800)) * time.Millisecond) }
	return []func(p *process){
		func(p *process) { p.kill(); p.restoreDisk(nil) },
		func(p *process) { p.kill(); p.restoreDisk(old[p]) },
		func(p *process) { p.kill(); p.corrupt("") },
		func(p *process) { p.signal(syscall.SIGSTOP); pause(); p.signal(syscall.SIGCONT) },
		func(p *process) { defer c.cut(p.config.Name, false)(); pause() },
		func(p *process) { defer c.cut(p.config.Name, true)(); pause() },
		func(*process) { defer c.cut(ledgerNodes[random.IntN(drifter)], true)(); pause() },
		func(p *process) { p.kill(); c.votersBut(p)[0].kill(); p.restoreDisk(old[p]) },
		func(p *process) { c.killAll(); p.restoreDisk(old[p]) },
		func(p *process) { // everything dies, twice, in the middle of a recovery
			p.kill()
			p.restoreDisk(nil)
			for range 2 {
				for _, q := range c.voters {
					if q.cmd == nil {
						q.start()
					}
				}
				time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
				c.killAll()
			}
		},
	}
}

func TestLedgerIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2*time.Millisecond, ledgerNodes[:drifter]...).start()
	h := &history{t: t, began: time.Now()}
	var stop atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop.Store(true)
	var nodes []client
	for _, name := range ledgerNodes[:drifter] { // the model takes these for members from the start
		nodes = append(nodes, c.join(name))
	}
	for me, node := range nodes {
		workers.Go(func() { h.work(node, me, rand.New(rand.NewPCG(*historySeed, uint64(me))), &stop) })
	}
	workers.Go(func() { h.drift(c, nodes[0], &stop) })

	random := rand.New(rand.NewPCG(*historySeed, 99))
	for range *historyRounds {
		for i, fault := range faults(c, random) {
			victim := c.leader()
			if random.IntN(3) == 0 {
				victim = c.votersBut(victim)[random.IntN(2)]
			}
			t.Logf("%.1f s: fault %d on %s", time.Since(h.began).Seconds(), i, victim.config.Name)
			fault(victim)
			c.start()
			time.Sleep(300 * time.Millisecond)
		}
	}
	stop.Store(true)
	workers.Wait()
	h.record(func() step { return h.read(nodes[0]) })

	t.Log(len(h.operations), "operations")
	if result, info := porcupine.CheckOperationsVerbose(ledgerModel, h.operations, forever); result != porcupine.Ok {
		h.logWhereItBreaks(info)
		t.Fatalf("the history is %s", result)
	}
	// The check has teeth: one forgotten publish fails it.
	h.record(func() step { return h.publish(nodes[0], 0, 1000) })
	h.record(func() step { return h.publish(nodes[0], 0, 1000) })
	last := len(h.operations) - 1
	if porcupine.CheckOperations(ledgerModel, append(h.operations[:last-1], h.operations[last])) {
		t.Fatal("the model accepts a history with a publish missing")
	}
}
