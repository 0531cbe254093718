package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/losses"
)

// Glances are gathered only while somebody looks, and in two steps: the node
// that serves the dashboard asks one relay in each site, which asks the rest.
// Both steps are cached, so however many people watch, a node answers about one
// small request a period for each function that is watched,
// and no node has a connection to every other.

const (
	glancePath, siteGlancesPath = "/glance", "/glances"

	// Short, so that a frozen node does not freeze the picture.
	glancePatience = 500 * time.Millisecond
	relayPatience  = glancePatience + time.Second
	relayTries     = 3
	nextRelayAfter = glancePatience / 2
)

// sweepPeriod is a quarter of a second for a small fleet, and a second for 800 nodes.
func sweepPeriod(members int) time.Duration {
	return max(250*time.Millisecond, time.Duration(members)*time.Second/800)
}

// A cached value is made by one caller at a time, and shared while it is fresh.
type cached[T any] struct {
	mu    sync.Mutex
	value T
	at    time.Time
}

func (c *cached[T]) get(maxAge time.Duration, make func() T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) >= maxAge {
		c.value = make()
		c.at = time.Now()
	}
	return c.value
}

// A sweep is the glances of all the nodes that answered. Nobody changes it.
type sweep struct {
	glances     map[string]*Glance
	catalogDown bool
}

// sweeps are those about one function.
type sweeps struct {
	deletions int // see catalog.Function

	site  cached[[]*Glance]
	fleet cached[sweep]

	wholeHistory, recentHistory histories
	causes                      cached[[]losses.Finding]
}

// functionsWatched bounds the functions whose sweeps are cached.
const functionsWatched = 64

func (s *Server) sweepsOf(function string) *sweeps {
	return s.sweeper.of(function, s.config.Catalog.View().Functions[function].Deletions)
}

func (s *sweeper) of(function string, deletions int) *sweeps {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.byFunction[function]; known == nil || known.deletions != deletions {
		if s.byFunction == nil || len(s.byFunction) >= functionsWatched {
			s.byFunction = map[string]*sweeps{}
		}
		s.byFunction[function] = &sweeps{deletions: deletions}
	}
	return s.byFunction[function]
}

func about(function string) string { return "?function=" + url.QueryEscape(function) }

type sweeper struct {
	mu         sync.Mutex
	byFunction map[string]*sweeps
	ledger     cached[[]catalog.Parcel]
	relays     sync.Map // for each site, the index of the member to ask first
}

func membersBySite(view *catalog.View) map[string][]catalog.Member {
	sites := map[string][]catalog.Member{}
	for _, m := range view.Members {
		sites[m.Site] = append(sites[m.Site], m)
	}
	return sites
}

func (s *Server) siteGlances(function string) []*Glance {
	view := s.config.Catalog.View()
	// A little under the period, or a caller on that period would miss every other one.
	return s.sweepsOf(function).site.get(sweepPeriod(len(view.Members))*3/4, func() []*Glance {
		glances, _ := askEach(context.Background(), membersBySite(view)[s.config.Site], func(_ context.Context, node string) (g *Glance, err error) {
			if node == s.config.Name {
				return s.glance(function), nil
			}
			g = new(Glance)
			return g, s.config.Peers.getJSON(node, glancePath+about(function), glancePatience, g)
		})
		return glances
	})
}

func (s *Server) fleetSweep(function string) sweep {
	view := s.config.Catalog.View()
	return s.sweepsOf(function).fleet.get(sweepPeriod(len(view.Members))*9/10, func() sweep {
		result := sweep{glances: map[string]*Glance{}}
		var mu sync.Mutex
		group := newGroup()
		group.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			result.catalogDown = s.config.Catalog.Ping(ctx) != nil
		})
		for site, members := range membersBySite(view) {
			group.Go(func() {
				glances := askRelay(s, site, members, siteGlancesPath+about(function), func() []*Glance { return s.siteGlances(function) })
				mu.Lock()
				defer mu.Unlock()
				for _, g := range glances {
					if g != nil {
						result.glances[g.Name] = g
					}
				}
			})
		}
		group.Wait()
		return result
	})
}

// askRelay turns to a further member whenever one fails or is slow, and takes the first answer, so that a frozen relay
// does not hide its site. If none answers, the next sweep carries on down the list. This node is its own site's relay.
func askRelay[T any](s *Server, site string, members []catalog.Member, path string, own func() T) (none T) {
	if site == s.config.Site {
		return own()
	}
	type reply struct {
		from   int
		answer T
		err    error
	}
	stored, _ := s.sweeper.relays.LoadOrStore(site, len(members)/2) // neither the planner nor a lead
	first, tries := stored.(int), min(relayTries, len(members))
	replies := make(chan reply, tries)
	for asked, failed := 0, 0; failed < tries; {
		var slow <-chan time.Time
		if asked < tries {
			r := reply{from: (first + asked) % len(members)}
			go func() {
				r.err = s.config.Peers.getJSON(members[r.from].Name, path, relayPatience, &r.answer)
				replies <- r
			}()
			asked, slow = asked+1, time.After(nextRelayAfter)
		}
		select {
		case <-slow:
		case r := <-replies:
			if r.err == nil {
				s.sweeper.relays.Store(site, r.from)
				return r.answer
			}
			failed++
		}
	}
	s.sweeper.relays.Store(site, (first+tries)%len(members))
	return none
}

// answerJSON serves whatever a function makes of the request.
func answerJSON[T any](answer func(*http.Request) T) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		json.NewEncoder(w).Encode(answer(r)) // fails only if the caller has gone
	})
}
