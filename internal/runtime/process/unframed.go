package process

import (
	"fmt"
	"sync/atomic"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/jail"
)

var errWorkerKilled = fmt.Errorf("%w: it has no length, and one of the server's workers was killed meanwhile", runtime.ErrBadResponse)

// A workerWatch is for answers that only their connection's end ends. The death of one
// of several workers ends one in just the same way, and another worker then answers the probe.
type workerWatch struct {
	jail.Workers
	begun, needed atomic.Bool // a server that frames its answers is looked at only once
}

// beforeRequest returns what judge takes.
func (w *workerWatch) beforeRequest() (killed int) {
	if w.needed.Load() || !w.begun.Swap(true) {
		return w.Killed()
	}
	return 0
}

// judge follows the end of such an answer.
func (w *workerWatch) judge(killed int) error {
	w.needed.Store(true)
	if w.Killed() > killed {
		return errWorkerKilled
	}
	return nil
}
