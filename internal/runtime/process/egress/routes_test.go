package egress

import (
	"testing"

	"github.com/forktree/forktree/internal/testenv"
)

func TestLoopbackUnderBothItsNamesNeedsOneListener(t *testing.T) {
	bug := testenv.KnownBug(t, "J830")
	routes := Routes([]string{"localhost:5432", "127.0.0.1:5432"})
	if len(routes) == 0 {
		t.Fatal("there is no route")
	} else if len(routes) > 1 && routes[0].Inside == routes[1].Inside {
		bug.Errorf("two routes would listen at %v", routes[0].Inside)
	}
}
