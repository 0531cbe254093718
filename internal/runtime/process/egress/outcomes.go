package egress

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const maxFailures = 256

// aConnection is the subject of opening one.
const aConnection = "a connection"

// outcomes keeps the calls that failed, and have not been made again with success.
type outcomes struct {
	over atomic.Bool // nothing more is followed

	mu        sync.Mutex
	failed    map[call]string
	succeeded map[Kind]bool
	exact     map[Kind]bool   // apart, since calls with ids would crowd the others out
	news      map[string]bool // the hosts that have answered more than upkeep, within pollTime or with a body
	hosts     map[string]Host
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
		if delete(o.failed, c); len(o.succeeded) < maxKinds {
			o.succeeded[c.kind()] = true
		}
	} else if len(o.failed) < maxFailures {
		o.failed[c] = failure
	}
}

// EndStart has the session read no more of what it carries.
func (s *Session) EndStart() { s.outcomes.over.Store(true) }

// ForgetAnswered takes each call whose host has spoken last for finished, and for a success.
func (s *Session) ForgetAnswered() {
	s.each(func(c *connection) { c.note(func() { c.delivered = time.Time{} }) })
	s.outcomes.mu.Lock()
	defer s.outcomes.mu.Unlock()
	clear(s.outcomes.failed)
}

// ForgetUnreachable forgets that connections to these hosts could not be opened.
func (s *Session) ForgetUnreachable(targets []string) {
	s.outcomes.mu.Lock()
	defer s.outcomes.mu.Unlock()
	for _, target := range targets {
		delete(s.outcomes.failed, call{target, aConnection})
	}
}

// Failure returns an error if a call so far has failed for good. It names no path,
// which may hold a secret.
func (s *Session) Failure() error {
	o := &s.outcomes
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
