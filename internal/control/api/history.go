package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/telemetry/history"
)

// A history is gathered as glances are, except that each site's relay adds its nodes' up.

const (
	nodeHistoryPath, siteHistoryPath = "/history", "/histories"

	// recentPeriods is what a page asks for if it has had the whole history in the last minute.
	recentPeriods = 15
	// historyCachedFor bounds the work that any number of pages cause.
	historyCachedFor = 2 * time.Second
)

// A History is how one function's requests have lately ended, at the nodes that answered.
type History struct {
	history.Series
	End     int64 `json:"end"` // of the last period that is over
	Members int   `json:"members"`
}

// A historyQuery names a function, and how much of its history is wanted.
type historyQuery struct {
	function string
	recent   bool
}

func historyQueryOf(r *http.Request) historyQuery {
	return historyQuery{r.FormValue("function"), r.FormValue("recent") == "true"}
}

func (q historyQuery) String() string {
	if q.recent {
		return about(q.function) + "&recent=true"
	}
	return about(q.function)
}

// histories are the cached answers to one query.
type histories struct {
	site  cached[history.Series]
	fleet cached[History]
}

func (s *Server) historiesOf(q historyQuery) *histories {
	if q.recent {
		return &s.sweepsOf(q.function).recentHistory
	}
	return &s.sweepsOf(q.function).wholeHistory
}

func (s *Server) nodeHistory(r *http.Request) history.Series {
	q, periods := historyQueryOf(r), history.Length
	if q.recent {
		periods = recentPeriods
	}
	series := history.Series{Nodes: 1, Steps: s.config.History.Read(s.config.Clock.Now(), q.function, periods)}
	fn, deployed := s.config.Catalog.View().Functions[q.function]
	beforeStart := func(p catalog.Publication) bool { return p.Published.Before(s.started) }
	if deployed && time.Since(s.started) < history.Length*history.Period && slices.ContainsFunc(fn.History(), beforeStart) {
		series.Recent = 1
	}
	return series
}

func (s *Server) siteHistory(r *http.Request) history.Series {
	q := historyQueryOf(r)
	return s.historiesOf(q).site.get(historyCachedFor/2, func() history.Series {
		members := membersBySite(s.config.Catalog.View())[s.config.Site]
		parts, _ := askEach(context.Background(), members, func(_ context.Context, node string) (part history.Series, err error) {
			if node == s.config.Name {
				return s.nodeHistory(r), nil
			}
			err = s.config.Peers.getJSON(node, nodeHistoryPath+q.String(), glancePatience, &part)
			return part, err
		})
		return history.Sum(parts)
	})
}

func (s *Server) fleetHistory(r *http.Request) History {
	q := historyQueryOf(r)
	return s.historiesOf(q).fleet.get(historyCachedFor, func() History {
		view := s.config.Catalog.View()
		var mu sync.Mutex
		var parts []history.Series
		group := newGroup()
		for site, members := range membersBySite(view) {
			group.Go(func() {
				part := askRelay(s, site, members, siteHistoryPath+q.String(), func() history.Series { return s.siteHistory(r) })
				mu.Lock()
				defer mu.Unlock()
				parts = append(parts, part)
			})
		}
		group.Wait()
		return History{history.Sum(parts), history.LastEnd(s.config.Clock.Now()), len(view.Members)}
	})
}
