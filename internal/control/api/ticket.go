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
func (s *Server) Dashboard(context.Context, *apiv1.DashboardRequest) (*apiv1.DashboardResponse, error) {
	return &apiv1.DashboardResponse{Path: dashboardPath + "?ticket=" + s.guard.tickets.issue(time.Now())}, nil
}

// tickets each open this node's dashboard once. A link stays in histories and in
// logs, so what it carries must soon be worthless.
type tickets struct {
	mu     sync.Mutex
	unused []ticket // oldest first
}

type ticket struct {
	secret string
	issued time.Time
}

func (t *tickets) issue(now time.Time) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	secret := rand.Text()
	t.unused = append(t.unused[max(0, len(t.unused)+1-maxTickets):], ticket{secret, now})
	return secret
}

func (t *tickets) redeem(secret string, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.IndexFunc(t.unused, func(u ticket) bool { return sameSecret(secret, u.secret) && now.Sub(u.issued) < ticketLife })
	if at >= 0 {
		t.unused = slices.Delete(t.unused, at, at+1)
	}
	return at >= 0
}
