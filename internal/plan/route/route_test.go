package route

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

func TestSilentPeersAreWaitedForOnlyByANodeWithNoInstance(t *testing.T) {
	r := New("self", 0, rand.New(rand.NewPCG(1, 2)), func(string) bool { return false })
	r.SetTable(&Table{Peers: []Peer{{Node: "peer", Weight: 1}}}, func(string) {})
	r.Sent("peer")
	r.Replied(0, "peer", 0)
	for wait, want := range map[time.Duration]Verdict{pool.Never: Park, time.Second: Refuse} {
		q := Question{Origin: Client, Budget: 250 * time.Millisecond, Wait: wait, Service: 3 * time.Millisecond}
		if got := r.Choose(0, q).Verdict; got != want {
			t.Errorf("with a wait of %v here, the verdict is %v; want %v", wait, got, want)
		}
	}
}
