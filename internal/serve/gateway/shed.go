package gateway

import "github.com/forktree/forktree/internal/plan/weight"

// Reweigh asks the clients to go that the balancer would no longer have sent here; see weight.Keeps. They come back through it.
// One in HTTP/1 goes with its next answer, since a request could cross with a close.
func (s *Server) Reweigh(to int) {
	before := s.shed.Swap(int64(weight.Full - to))
	if to >= weight.Full-int(before) || weight.Keeps(to, weight.Full) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.clients {
		if weight.Keeps(to, c.standing) || c.outweighed.Swap(true) {
			continue
		}
		c.mu.Lock()
		if c.h2 != nil {
			c.h2.goAway()
		}
		c.mu.Unlock()
	}
}
