package voter

import (
	"errors"
	"testing"
)

// The first runs of all clusters have the same term.
func TestLoneVoterHeedsANodeOfAnotherClusterInTheSameTerm(t *testing.T) {
	t.Parallel()
	l := startLone(t, 0)
	seen := l.child.Load().status().Start
	seen.Cluster++
	if err := l.hear(t.Context(), "node", seen); !errors.Is(err, ErrRolledBack) {
		t.Fatalf("the voter answered %v", err)
	}
}
