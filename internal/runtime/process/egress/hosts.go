package egress

import (
	"maps"
	"strings"
	"time"
)

// A Host is what a session has learnt of one that has answered it.
type Host struct {
	Protocol Protocol
	TLS      bool // from a connection's first byte on
	Unread   bool // some of its answers were encrypted, or in an unknown protocol
}

// answered notes the host of a connection that has had bytes from it.
func (o *outcomes) answered(target string, d *dialogue) {
	o.mu.Lock()
	defer o.mu.Unlock()
	host := o.hosts[target]
	host.Protocol, host.Unread = max(host.Protocol, d.protocol), host.Unread || d.begun && d.unread()
	if host.TLS = host.TLS || d.tls; host.Protocol == Unknown && d.tls && strings.HasSuffix(target, ":443") {
		host.Protocol = HTTP
	}
	o.hosts[target] = host
}

// Hosts returns those that answered before EndStart, by name and port.
func (s *Session) Hosts() map[string]Host {
	s.outcomes.mu.Lock()
	defer s.outcomes.mu.Unlock()
	return maps.Clone(s.outcomes.hosts)
}

// Unanswered counts each host's calls that were made before a time, and still wait.
func (s *Session) Unanswered(before time.Time) map[string]int {
	waiting := map[string]int{}
	s.each(func(c *connection) {
		c.note(func() {
			asks := !c.done && (c.asked || c.dialogue.answer.partial() && !c.dialogue.left) && !c.dialogue.blocks()
			if (asks || c.outside.Load() == nil) && c.since.Before(before) {
				waiting[c.target]++
			}
		})
	})
	return waiting
}
