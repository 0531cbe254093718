package node

import (
	"net/http"

	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/metrics"
	"github.com/forktree/forktree/internal/telemetry/scrape"
)

// metricsHandler keeps the instances' metrics on a page of their own, so that none can slow the node's or share a name with one.
func (n *node) metricsHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", metrics.Handler(n.gather))
	mux.Handle(scrape.Path, &scrape.Handler{Site: n.Site, Node: n.Name, Targets: n.scrapeTargets, WentDown: n.noteScrapeFailure})
	return mux
}

func (n *node) scrapeTargets() (targets []*scrape.Target) {
	for _, f := range *n.loop.functions.Load() {
		targets = append(targets, f.pool.ScrapeTargets()...)
	}
	return targets
}

func (n *node) noteScrapeFailure(t *scrape.Target, why error) {
	n.Log.Warn("an instance's metrics cannot be read", "function", t.Function, "instance", t.Instance, "why", why)
	n.output.Add(t.Function, t.Instance, "forktree: this instance's metrics cannot be read: "+event.Text(why.Error()))
}
