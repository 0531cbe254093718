package process_test

import (
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestWhatStartUpMadeDiffersInEachClone(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import uuid
session, stock, owner = os.urandom(16), os.urandom(4096), uuid.uuid4()
codes = (stock[at:at + 8].hex() for at in range(0, 4096, 8))`)
	replicas, clones := [2]runtime.Instance{s.replica(s.whole()), s.replica(s.whole())}, [2]runtime.Instance{s.clone(s.whole()), s.clone(s.whole())}
	for value, bug := range map[string]*testenv.Bug{
		"session.hex()": testenv.KnownBug(t, "K7"), "next(codes)": testenv.KnownBug(t, "K8"), "owner": testenv.KnownBug(t, "K9"),
	} {
		question := python("answer = " + value)
		if ask(t, replicas[0], question) == ask(t, replicas[1], question) {
			t.Errorf("two replicas agree on %s", value)
		}
		if ask(t, clones[0], question) == ask(t, clones[1], question) {
			bug.Errorf("two clones agree on %s", value)
		}
	}
}
