package load

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// A site's balancer has requests open at all its nodes, and so finds a lost site silent after MaxSilence. A generator
// with a home has them at one. It would go on to lose as many buyers again at the others, so it checks on those meanwhile.

const (
	// doubtAfter is the home's silence at which witnesses other nodes get a health check.
	doubtAfter = scenario.MaxSilence / 5
	witnesses  = 3
)

// A siteWatch follows the home's site.
type siteWatch struct {
	nodes   []*node // the home first; nil if there is nothing to watch
	askedAt time.Duration
	asking  bool // no node of the site has been heard since
}

func (g *generator) newSiteWatch() siteWatch {
	for _, site := range g.sites {
		if at := slices.Index(site.nodes, g.home); at >= 0 && len(site.nodes) > 1 {
			return siteWatch{nodes: slices.Concat(site.nodes[at:], site.nodes[:at])}
		}
	}
	return siteWatch{}
}

func (w *siteWatch) hear(n *node) { w.asking = w.asking && !slices.Contains(w.nodes, n) }

// watchSite leaves the site once the home and its witnesses have all been silent.
func (g *generator) watchSite(now time.Duration) {
	w, home := &g.site, g.home
	switch {
	case w.nodes == nil || g.browsers != nil:
	case w.asking && now >= w.askedAt+scenario.MaxSilence-doubtAfter:
		w.asking = false
		for i, n := range w.nodes[1:] {
			n.nextProbe = now + time.Duration(i)*probeGap
			g.avoid(n, silent)
		}
	case w.asking || now < w.askedAt+scenario.MaxSilence:
	case home.health != healthy || home.owed > 0 && now-home.quietSince >= doubtAfter:
		// They lie evenly round the site, and so on other machines.
		others := slices.DeleteFunc(slices.Clone(w.nodes[1:]), func(n *node) bool { return n.health != healthy })
		count := min(witnesses, len(others))
		w.askedAt, w.asking = now, count > 0
		for i := range count {
			if n := others[(2*i+1)*len(others)/(2*count)]; n.probes == 0 {
				g.check(n)
			}
		}
	}
}

// check sends a health check.
func (g *generator) check(n *node) {
	if last := len(n.idle) - 1; last >= 0 {
		c := n.idle[last]
		n.idle = n.idle[:last]
		g.send(c, nil)
	} else {
		g.dial(n, true)
	}
}
