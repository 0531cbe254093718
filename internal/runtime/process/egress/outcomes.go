package egress

import (
	"fmt"
	"sync"
	"sync/atomic"
)

const maxFailures = 256

// outcomes keeps the calls that failed, and have not been made again with success.
type outcomes struct {
	over atomic.Bool // nothing more is followed

	mu     sync.Mutex
	failed map[call]string
}

type call struct{ target, subject string }

// note takes an empty failure for a success.
func (o *outcomes) note(c call, failure string) {
	if c.subject == "" || o.over.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if failure == "" {
		delete(o.failed, c)
	} else if len(o.failed) < maxFailures {
		o.failed[c] = failure
	}
}

// EndStart returns an error if a call so far has failed for good. From then on the
// session reads nothing of what it carries. The error names no path, which may hold a secret.
func (s *Session) EndStart() error {
	o := &s.outcomes
	o.over.Store(true)
	o.mu.Lock()
	defer o.mu.Unlock()
	for c, failure := range o.failed {
		return fmt.Errorf("a call to %s %s", c.target, failure)
	}
	return nil
}

// Holds returns what hosts keep for the connections that are open. It is of no use after EndStart.
func (s *Session) Holds() (holds []Hold) {
	s.each(func(c *connection) {
		c.note(func() {
			for kind, count := range c.dialogue.holds {
				if count > 0 && !c.done {
					holds = append(holds, Hold{c.target, kind})
				}
			}
		})
	})
	return holds
}
