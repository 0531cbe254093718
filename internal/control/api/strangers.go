package api

import (
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/audit"
)

// Of each kind of stranger, a node records this many requests at once, and then one in each period.
const strangersBurst, strangersPeriod = 20, 10 * time.Second

// A stranger is a kind of request with no valid token. None crowds another out, as a dashboard that was left open would.
type stranger struct {
	token   string
	changes bool
}

// strangers has at most two limiters for each token's name, and only for those in recent use.
type strangers struct {
	mu       sync.Mutex
	limiters map[stranger]*rate.Limiter
}

func (s *strangers) allow(kind stranger) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.limiters[kind] == nil {
		maps.DeleteFunc(s.limiters, func(_ stranger, l *rate.Limiter) bool { return l.Tokens() >= strangersBurst })
		s.limiters[kind] = rate.NewLimiter(rate.Every(strangersPeriod), strangersBurst)
	}
	return s.limiters[kind].Allow()
}

// recordStrangers returns what the guard tells of requests with no valid token. Any use of one that was valid once
// is recorded. Of others' reads only the ping is, since a command that is refused there never sends its change.
func (s *Server) recordStrangers() func(*http.Request, caller, error) {
	seen := strangers{limiters: map[stranger]*rate.Limiter{}}
	return func(r *http.Request, who caller, why error) {
		asked, _ := ruleFor(r.Method+" "+r.URL.Path, r)
		kind := stranger{who.name, asked.change != ""}
		if !kind.changes && (who.name != access.UnknownName || r.URL.Path == apiv1.FleetServiceFunctionsProcedure) {
			asked.change = "connect"
		}
		if asked.change != "" && seen.allow(kind) {
			e := s.newEntry(r, who, asked)
			e.Pool = audit.Strangers
			reason, _, _ := strings.Cut(plainError(why).Error(), ";") // without the advice
			_, _ = s.record(e, audit.Refused, reason)
		}
	}
}
