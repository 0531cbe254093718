package sim

import (
	"bytes"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
)

// A packed message builds on the one before, and shares its parts. If a planner or a node changed one that it has sent
// or read, the two ends would differ from then on.
func TestNoPlanningMessageIsChangedOnceSentOrRead(t *testing.T) {
	for _, name := range []string{"chaos-16", "lost-site-chain-6"} {
		w := newWorld(options(t, name, policy.Default))
		type copied struct {
			message *plan.Message
			named   []byte
		}
		var kept []copied
		sorted, _ := cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()
		keep := func(m *plan.Message) {
			named, _ := sorted.Marshal(m)
			kept = append(kept, copied{m, named})
		}
		w.overhear = func(_ *node, sent agent.Envelope) { keep(sent.Message) }
		w.overhearRead = keep
		if err := w.play(t.Context()); err != nil || len(kept) < 1000 {
			t.Fatal(err, len(kept))
		}
		for _, c := range kept {
			if now, _ := sorted.Marshal(c.message); !bytes.Equal(now, c.named) {
				was, _ := cbor.Diagnose(c.named)
				is, _ := cbor.Diagnose(now)
				t.Fatalf("in %s, a message was\n%s\nand is now\n%s", name, was, is)
			}
		}
	}
}
