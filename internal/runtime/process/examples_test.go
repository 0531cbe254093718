package process_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

var examples = []string{"checkout-node", "seats-python", "seats-java", "seats-go"}

// order places one, and returns its random parts and the rest.
func order(t testing.TB, in runtime.Instance, n int) (random []string, rest string) {
	t.Helper()
	body := ask(t, in, request("POST", fmt.Sprint("/orders/", n*487), fmt.Sprintf(`{"key":%d}`, n*487)))
	var answer struct{ Order, Raffle string }
	if err := json.Unmarshal([]byte(body), &answer); err != nil || answer.Order == "" {
		t.Fatalf("%v: %s", err, body)
	}
	for _, part := range []string{answer.Order, answer.Raffle} {
		if part != "" {
			random, body = append(random, part), strings.ReplaceAll(body, part, "")
		}
	}
	return random, body
}

func TestClonesAnswerAsTheirParentAndRepeatNoOrder(t *testing.T) {
	for _, name := range examples {
		t.Run(name, func(t *testing.T) { bothWays(t, func(t *testing.T) { compareWithParent(t, name) }) })
	}
}

func compareWithParent(t *testing.T, name string) {
	fn, artifact := processtest.Example(t, name)
	fn.CopyMemory, fn.DirtyBudgetBytes = !strings.HasSuffix(t.Name(), sharing), 1<<30
	fn.Env["NODE_OPTIONS"] = "--expose-gc"
	s := warm(t, fn, artifact)
	parent, err := process.ColdStart(t.Context(), s.Runtime, fn, artifact)
	if err != nil {
		t.Fatal(err)
	}
	lazy, _ := s.lazy()
	clones := []runtime.Instance{s.clone(lazy.Image)}
	// Count now: left to itself, a server's collector goes on to touch everything.
	if have, all := lazy.Image.Count(), lazy.Image.Manifest().Chunks(); have == all {
		t.Errorf("the lazy clone needed all %d chunks to start", all)
	}
	whole := s.whole()
	clones = append(clones, s.clone(whole), s.clone(whole))

	seen := map[string]bool{}
	collect := request("GET", "/checksum?collect=1", "")
	for n := range 200 {
		_, want := order(t, parent, n)
		for i, clone := range clones {
			if n == 100 && ask(t, clone, collect) != ask(t, parent, collect) {
				t.Errorf("after a full collection clone %d has other data than its parent", i)
			}
			random, got := order(t, clone, n)
			if got != want {
				t.Fatalf("clone %d answers %s, and its parent %s", i, got, want)
			}
			for _, part := range random {
				if seen[part] {
					t.Fatalf("clone %d repeats %s in order %d", i, part, n)
				}
				seen[part] = true
			}
		}
	}
}

var checkouts = []string{"checkout-node", "checkout-java"}

func TestCheckoutsMeetTheSpecification(t *testing.T) {
	for _, name := range checkouts {
		t.Run(name, func(t *testing.T) { judgeCheckout(t, name, 0.3) })
	}
	t.Run("whole heap", func(t *testing.T) { judgeCheckout(t, "checkout-node", 1) })
}

func judgeCheckout(t *testing.T, name string, workingSet float64) {
	fn, artifact := processtest.Example(t, name)
	fn.Env["WORKING_SET"] = fmt.Sprint(workingSet)
	s := warm(t, fn, artifact)
	clone := s.clone(s.whole())
	judge := oracle.New(oracle.Settings{HeapMB: processtest.HeapMB, Incompressible: 0.3, WorkingSet: workingSet, Lookups: 20, DataSeed: 1})
	for _, key := range []uint64{0, 42, 1<<53 + 1, 1<<64 - 1} {
		asked := oracle.Request{Key: key, Quantity: 3}
		if _, err := judge.Check(asked, []byte(ask(t, clone, request("POST", "/", string(asked.AppendBody(nil, 1024)))))); err != nil {
			t.Errorf("key %d: %v", key, err)
		}
	}
}

func TestATracedCloneShowsWhatItsRequestsRead(t *testing.T) {
	fn, artifact := processtest.Example(t, "checkout-node")
	s := warm(t, fn, artifact)
	clone, err := s.Clone(t.Context(), runtime.CloneSpec{ID: "traced", Function: fn, Image: s.whole(), Trace: true})
	if err != nil {
		t.Fatal(err)
	}
	before := clone.(runtime.Tracer).Touched()
	ask(t, clone, request("GET", "/checksum", ""))
	after := clone.(runtime.Tracer).Touched()
	if after == nil {
		return // this machine took longer than a trace lasts
	}
	if offers := processtest.HeapMB << 20 / snapshot.ChunkSize; after.Count()-before.Count() < offers/4 {
		t.Errorf("a birth touched %d chunks, and reading all %d chunks of offers made that %d", before.Count(), offers, after.Count())
	}
}
