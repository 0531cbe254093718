package preflight

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/forktree/forktree/internal/manifest"
)

// Outages collects the hosts and databases that failed a call of a warm-up. A program may carry on without their data,
// and its snapshot would then give that gap to every clone. The zero value is ready for use.
type Outages struct {
	mu    sync.Mutex
	hosts []string
}

// Note records a failed call.
func (o *Outages) Note(to string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.hosts) < mostFailing {
		o.hosts = appendNew(o.hosts, to)
	}
}

// Check fails a start that nobody attends, since its clones would replace ones that have the data. It warns whoever deploys.
func (o *Outages) Check(fn manifest.Function, warn func(string)) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	failed := slices.DeleteFunc(slices.Clone(o.hosts), func(to string) bool { return !lists(fn.Clone.WarmupHosts, to) })
	if len(failed) == 0 {
		return nil
	}
	problem := fmt.Sprintf("a call to %s failed during the warm-up, so the snapshot may lack what start-up loads from there",
		strings.Join(failed, " and "))
	if fn.Start.Renewal {
		return fmt.Errorf("%s; the running instances keep their data", problem)
	}
	warn(problem + ". A renewal fails while that is so")
	return nil
}
