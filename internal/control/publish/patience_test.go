package publish

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

func TestCommandsOutwaitTheLongestGraceOfStreams(t *testing.T) {
	fn := catalog.Function{Spec: manifest.New("feed")}
	fn.Spec.StreamGrace = time.Hour
	if patience := StopPatience(fn); patience < time.Hour+fn.Spec.Grace {
		t.Errorf("they give up after %v", patience)
	}
}
