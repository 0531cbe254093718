package ops

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/control/web"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func dashboardLink(t *testing.T, tr *trial.Trial, node *local.Node) string {
	link, err := client.New(tr.APIToken(), node.ControlURL()).DashboardLink(t.Context())
	must(t, err)
	return link
}

func TestDashboardFollowsARealCluster(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	tr := trial.Start(t, trial.Config{
		Config:    local.Config{Sites: []int{3, 3, 3}, Args: []string{"--room=4"}},
		Functions: []trial.Function{{Name: checkout, Quota: 24, HeapMB: 8}},
	})
	b := openBrowser(t, tr.Nodes[0].ControlURL(), dashboardLink(t, tr, tr.Nodes[0]))
	b.awaitText("tree-note", "No function yet")
	b.awaitText("health", "9 nodes up")
	b.await(`!location.href.includes("ticket")`)

	tr.Deploy(checkout)
	buyers := tr.Offer(checkout, 200)
	b.await("load.points.at(-1)?.answered > 0")
	var everywhere []string
	for _, node := range tr.Nodes {
		everywhere = append(everywhere, node.Name)
	}
	tr.Scale(trial.Hold(checkout, 18, everywhere...))
	b.await("tree.forks.size === 9 && shown.overview.nodes.every((n) => n.heat > 0 && n.image.percent === 100)")
	b.awaitText("figures", "instances, of a quota of 24")
	b.awaitText("scale-outs", "on request")
	buyers.AwaitGood(400)
	b.screenshot("small")

	child := evaluate[string](b, "[...tree.forks.values()].findLast((fork) => fork.parent && !fork.node.stored).name")
	b.clickFork(child)
	b.awaitText("why-title", child)
	for _, part := range []string{"Why one more node", "predictions by", "seconds until it serves", "Why this mode", "had all of it"} {
		b.awaitText("why-story", part)
	}
	b.screenshot("why")
	buyers.Stop()

	// The middle node is its site's relay, so another has to take its place.
	tr.Kill("s1-n1")
	b.await(`shown.overview.nodes.filter((n) => n.down).map((n) => n.name).join() === "s1-n1"`)
	b.awaitText("health", "1 of 9 nodes down")
	run(t, forktree(t, tr.Cluster, "node", "drain", "s2-n2"))
	b.await(`document.querySelector(".node.draining")?.dataset.node === "s2-n2"`)
}

func TestDashboardMarksARealOrphan(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	tr := trial.Start(t, trial.Config{
		Config:    local.Config{Sites: []int{3}, Links: &linkmodel.Spec{}},
		Functions: []trial.Function{{Name: checkout, Quota: 4, HeapMB: 32}},
	})
	stored := tr.Deploy(checkout).StoredOn
	child := tr.Node(slices.DeleteFunc(tr.Names(), func(name string) bool { return slices.Contains(stored, name) })[0])
	b := openBrowser(t, child.ControlURL(), dashboardLink(t, tr, child))
	fork := fmt.Sprintf("tree.forks.get(%q)", child.Name)

	must(t, tr.Links.SetNodeRate(child.Name, 20))
	var scaling sync.WaitGroup
	defer scaling.Wait()
	scaling.Go(func() { tr.TryScale(trial.Hold(checkout, 1, child.Name), child.Name) })
	b.await(fork + "?.source && " + fork + ".node.image.percent < 100")
	parent := evaluate[string](b, fork+".source")
	tr.Kill(parent)
	b.await(fork + `.node.orphan === "rescued"`)
	must(t, tr.Links.SetNodeRate(child.Name, 10_000))
	b.awaitText("figures", "1 rescued")
	b.clickFork(child.Name)
	b.awaitText("why-story", "lost its parent "+parent)
	b.awaitText("why-story", "was rescued by")
}

// One machine cannot run 800 nodes, so the page is given a drawn on-sale.
func TestDashboardShowsEightHundredNodes(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	var polls atomic.Int64
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler())
	mux.HandleFunc("/dashboard/history", serveDrawnHistory)
	mux.HandleFunc("/dashboard/status", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(drawnOnSale(int(polls.Add(1))))
	})
	mux.HandleFunc("/dashboard/story", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "[]") })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	b := openBrowser(t, server.URL, server.URL+"/")
	b.await("tree.forks.size > 0")
	t.Log(evaluate[string](b, `new Promise((done) => {
		const gaps = [];
		let last;
		requestAnimationFrame(function frame(now) {
			if (last) gaps.push(now - last);
			last = now;
			if (tree.forks.size < 700) return requestAnimationFrame(frame);
			gaps.sort((a, b) => a - b);
			const at = (share) => gaps[Math.floor(share * (gaps.length - 1))].toFixed(1);
			done(gaps.length + " frames as the tree grew; ms between them: median " + at(0.5) + ", p95 " + at(0.95) + ", worst " + at(1));
		});
	})`))
	b.await(`document.querySelectorAll(".node").length === 800 && document.querySelectorAll(".site").length === 40`)
	b.await(`[...tree.forks.values()].some((fork) => fork.node.orphan === "rescued") && tree.forks.size === 800 && !tree.moving`)
	b.screenshot("large")
	b.await("document.documentElement.scrollHeight <= innerHeight && document.documentElement.scrollWidth <= innerWidth")
	b.await(`((canvas) => [...tree.forks.values()].every(({x, y}) => x > 0 && y > 0 && x < canvas.clientWidth && y < canvas.clientHeight))(byId("tree"))`)
	b.clickFork("s7-n12")
	b.awaitText("why-title", "s7-n12")
}

// A reason may quote what a function printed. The story is that of a policy
// which rates no node, and so has no terms.
func TestDashboardShowsMarkupAsText(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	const markup = `"'></script><img src=x onerror=alert(1)>`
	node := api.OverviewNode{Site: markup, Glance: api.Glance{Name: markup, Roles: []string{markup}}}
	node.Image = &api.ImageGlance{Percent: 100, Source: markup}
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler())
	mux.HandleFunc("/dashboard/history", serveDrawnHistory)
	mux.HandleFunc("/dashboard/status", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(api.Overview{
			PeriodMillis: 250, Functions: []string{markup}, Function: api.OverviewFunction{Name: markup, Snapshot: markup},
			Nodes: []api.OverviewNode{node}, ScaleOuts: []api.ScaleOutGlance{{Site: markup, Outcome: "failed", Reason: markup}},
			Windows: drawnWindows(markup),
		})
	})
	mux.HandleFunc("/dashboard/story", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode([]event.Event{{Kind: event.Placed, Mode: markup, Reason: markup, Why: &event.Why{
			Planner: markup, Need: markup, Mode: markup, Parents: []string{markup}, Candidates: []event.Rating{{Node: markup}},
		}}})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	b := openBrowser(t, server.URL, server.URL+"/")
	b.await("tree.forks.size === 1")
	b.clickFork(markup)
	for _, id := range []string{"function", "sites", "scale-outs", "schedule", "why-title", "why-now", "why-story"} {
		b.awaitText(id, markup)
	}
	b.await(`!document.querySelector("img")`)
}

// drawnOnSale is 40 sites of 20 nodes, at a step of a spike that ends at lastStep.
func drawnOnSale(step int) api.Overview {
	const sites, perSite, lastStep = 40, 20, 28
	o := api.Overview{PeriodMillis: 250, Functions: []string{checkout}, Function: api.OverviewFunction{
		Name: checkout, Revision: 7, Snapshot: "5d1c7be09a42", MemoryBytes: 600 << 20, Quota: 4000, Min: 160, Priority: 10, DeadlineMillis: 250,
	}, Windows: drawnWindows("big-tour")}
	var offered, answered float64
	for s := range step {
		rate := 40_000 + 860_000*min(1, max(0, float64(s-6)/12))
		offered, answered = offered+rate/4, answered+min(rate, 60_000+860_000*max(0, float64(s-7)/12))/4
	}
	random, now := rand.New(rand.NewPCG(1, 2)), min(step, lastStep)
	for i := range sites * perSite {
		site, rank := i/perSite, i%perSite
		node := api.OverviewNode{Site: local.SiteName(site), Room: 8, Glance: api.Glance{Name: local.NodeName(site, rank), Uptime: float64(step) / 4, Slots: 16}}
		node.Offered, node.Answered = uint64(offered/800), uint64(answered/800)
		image, since := api.ImageGlance{Source: local.NodeName(site, (rank-1)/3), Lazy: random.IntN(3) == 0}, 6+site/4+rank/2
		if rank == 0 {
			image.Source = local.NodeName((site-1)/3, site%3)
		}
		if i == 0 {
			image, since = api.ImageGlance{}, -9
		}
		busy := max(0.1, 1-float64(site)/45-random.Float64()/4)
		if node.Heat = 0.1 * busy; now >= since {
			image.Percent = min(100, (now-since+1)*25)
			node.Image, node.Heat, node.Instances = &image, busy, map[string]int{"local": int(6 * busy), "full": 1}
			if image.Lazy && image.Percent < 100 {
				node.SlotsUsed, node.Instances = 2, map[string]int{"lazy": 3, "starting": 1}
			}
		}
		if now > 20 && (image.Source == "s9-n1" || image.Source == "s21-n0") {
			node.Orphan = map[bool]event.Kind{true: event.Rescued, false: event.Orphaned}[site == 9]
		}
		if now > 20 && (node.Name == "s9-n1" || node.Name == "s21-n0") {
			node = api.OverviewNode{Site: node.Site, Room: 8, Down: true, Glance: api.Glance{Name: node.Name}}
		}
		o.Nodes = append(o.Nodes, node)
	}
	for i := range 6 {
		o.ScaleOuts = append(o.ScaleOuts, api.ScaleOutGlance{Site: local.SiteName(i * 3), Began: time.Now(), Wanted: 96 - 7*i, Ready: 96 - 7*i, Outcome: "ready", Seconds: 0.6 + random.Float64()})
	}
	return o
}
