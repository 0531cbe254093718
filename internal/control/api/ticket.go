package api

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

const (
	ticketLife = 10 * time.Minute
	maxTickets = 256 // beyond it, the oldest lapse early
)

// Dashboard implements FleetService.
func (s *Server) Dashboard(ctx context.Context, _ *apiv1.DashboardRequest) (*apiv1.DashboardResponse, error) {
	ticket := s.guard.tickets.issue(s.guard.session(callerOf(ctx)), time.Now())
	return &apiv1.DashboardResponse{Path: dashboardPath + "?ticket=" + ticket}, nil
}

// tickets each open this node's dashboard once. A link stays in histories and in
// logs, so what it carries must soon be worthless.
type tickets struct {
	mu     sync.Mutex
	unused []ticket // oldest first
}

type ticket struct {
	secret  string
	session string // that it opens
	issued  time.Time
}

func (t *tickets) issue(session string, now time.Time) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	secret := rand.Text()
	t.unused = append(t.unused[max(0, len(t.unused)+1-maxTickets):], ticket{secret, session, now})
	return secret
}

func (t *tickets) redeem(secret string, now time.Time) (session string, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.IndexFunc(t.unused, func(u ticket) bool { return sameSecret(secret, u.secret) && now.Sub(u.issued) < ticketLife })
	if at >= 0 {
		session = t.unused[at].session
		t.unused = slices.Delete(t.unused, at, at+1)
	}
	return session, at >= 0
}
