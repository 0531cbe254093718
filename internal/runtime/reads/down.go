package reads

import "strings"

// IsDown reports whether a host has had outages so far, and given no answer. Lookups of its name count too.
func (r *Record) IsDown(target string) (down bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for to, h := range r.hosts {
		if to != target && !strings.HasPrefix(target, to+":") {
			continue
		}
		if h.Answered {
			return false
		}
		down = down || h.outage != ""
	}
	return down
}
