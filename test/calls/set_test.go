package calls_test

import (
	"fmt"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestCallsOfARunningInstanceCarryThePriorityThatWasSet(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{2})
	s.deploy(s.function("pricing"))
	s.deploy(s.function("checkout", "pricing"))
	s.place("checkout", "s0-n1")
	s.run("set checkout --priority 9")
	clustertest.Eventually(t, func() error {
		if l := s.ask("checkout", "to=pricing", nil); l.path() != "checkout pricing" || l.Next.Header["forktree-priority"] != "9" {
			return fmt.Errorf("the answer is %v", l)
		}
		return nil
	})
}
