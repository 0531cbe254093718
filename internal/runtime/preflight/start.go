package preflight

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
)

// checkStart takes one clone's exchanges. If they are too few to condemn the
// snapshot, since that clone did not last, it asks further clones.
func checkStart(ctx context.Context, fn manifest.Function, start Starter, exchanges []exchange) error {
	for len(exchanges) < leastSamples && judgeStart(fn, exchanges) != nil {
		more, _ := sample(ctx, fn, start)
		if len(more) == 0 {
			break
		}
		exchanges = slices.Concat(exchanges, more)
	}
	return judgeStart(fn, exchanges)
}

// ErrNeverReady quotes nothing of the answers, which may hold secrets.
var ErrNeverReady = errors.New("no instance would ever be ready")

// judgeStart refuses a snapshot whose clones would never become ready. To be
// ready, one must answer the sample within the deadline, and not with 5xx.
func judgeStart(fn manifest.Function, exchanges []exchange) error {
	var times []time.Duration
	var answer abi.Response
	for _, e := range exchanges {
		if answer, _ = abi.ParseResponse(e.answer); answer.Status < http.StatusInternalServerError {
			times = append(times, e.took)
		}
	}
	const never = "%w: a trial clone answered %s "
	if len(times) == 0 && fn.Runtime == manifest.RuntimeProcess && answer.Status == http.StatusServiceUnavailable {
		return fmt.Errorf(never+"with 503 each time. A server that sheds load may take the snapshot's age for lag: "+
			"reset that measure in the after_clone hook, or have ready fail for as long as it sheds", ErrNeverReady, sampleName(fn))
	} else if len(times) == 0 {
		return fmt.Errorf(never+"with %d each time", ErrNeverReady, sampleName(fn), answer.Status)
	}
	if best := slices.Min(times); best > fn.Deadline {
		return fmt.Errorf(never+"in %v at best; raise the manifest's deadline above %v, or choose a quicker sample",
			ErrNeverReady, sampleName(fn), best.Round(time.Millisecond), fn.Deadline)
	}
	return nil
}
