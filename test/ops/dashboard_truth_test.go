package ops

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/control/web"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/history"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A scene is what a stand-in for a node tells the page.
type scene struct {
	overview api.Overview
	story    []event.Event
	steps    []history.Step
	causes   []losses.Finding
	thaw     chan struct{} // answers wait for it, unless it is nil
}

func forkOf(name, source string) api.OverviewNode {
	node := api.OverviewNode{Site: "s0", Glance: api.Glance{Name: name}}
	node.Image = &api.ImageGlance{Percent: 100, Source: source}
	return node
}

// openScene shows two forks. It returns a way to change what the page is told next.
func openScene(t *testing.T) (browser, func(change func(*scene))) {
	var mu sync.Mutex
	current := scene{overview: api.Overview{
		PeriodMillis: 100, Functions: []string{checkout, "seats"}, Function: api.OverviewFunction{Snapshot: "first", DeadlineMillis: 300},
		Nodes: []api.OverviewNode{forkOf("parent", ""), forkOf("child", "parent")},
	}}
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler())
	mux.HandleFunc("/dashboard/{what}", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		s := current
		mu.Unlock()
		if s.thaw != nil {
			select {
			case <-s.thaw:
			case <-r.Context().Done():
			}
		}
		if s.overview.Function.Name = r.FormValue("function"); !slices.Contains(s.overview.Functions, s.overview.Function.Name) {
			s.overview.Function.Name = checkout
		}
		past := api.History{End: 1000, Series: history.Series{Steps: s.steps}}
		_ = json.NewEncoder(w).Encode(map[string]any{"status": s.overview, "story": s.story, "history": past, "causes": s.causes}[r.PathValue("what")])
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b := openBrowser(t, server.URL, server.URL+"/")
	b.await("tree.forks.size === 2")
	return b, func(change func(*scene)) {
		mu.Lock()
		defer mu.Unlock()
		change(&current)
	}
}

func placed(mode, need, parent string) event.Event {
	return event.Event{Kind: event.Placed, Mode: mode, Why: &event.Why{Need: need, Parents: []string{parent}}}
}

// The cases share a browser, which is slow to start.
func TestDashboardSaysOnlyWhatItWasTold(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	page, set := openScene(t)
	check := func(name string, steps func(browser)) {
		t.Run(name, func(t *testing.T) { steps(browser{t, page.ctx}) })
	}

	check("the reason is the fork's own", func(b browser) {
		cached := placed(event.ModeCached, "the cache needs it", "child")
		set(func(s *scene) { s.story = []event.Event{placed(event.ModeLazy, "the sale needs it", "parent"), cached} })
		b.clickFork("child")
		defer evaluate[bool](b, "choose(null), true")
		b.awaitText("why-story", "the sale needs it")
		b.awaitText("why-story", "From whomparent")
		set(func(s *scene) {
			stored := forkOf("child", "parent")
			stored.Stored = true
			s.overview.Function.Snapshot, s.overview.Nodes = "second", []api.OverviewNode{forkOf("parent", ""), stored}
			s.story = []event.Event{cached}
		})
		b.awaitText("why-story", "no longer has the record")
	})

	check("latency is over the deadline only if requests were late", func(b browser) {
		step := history.Step{End: 995, Counts: history.Counts{Answered: 20, Latencies: [history.Buckets]uint32{9: 20}}}
		set(func(s *scene) { s.steps = []history.Step{step} })
		b.awaitText("figures", "300 msp99")
		b.await("quantile(past.steps.get(995), 0.5) < 300")
		step.Late = 20
		set(func(s *scene) { s.steps = []history.Step{step} })
		b.awaitText("figures", "510 msp99")
	})

	check("a failure's reason can be read and selected", func(b browser) {
		failed := api.ScaleOutGlance{Began: time.Now(), Wanted: 12, Outcome: "failed",
			Reason: "the instances could not start, since the server exited with status 1 before it had answered its first request"}
		set(func(s *scene) { s.overview.ScaleOuts = []api.ScaleOutGlance{failed} })
		b.await(fmt.Sprintf(`window.cell = [...document.querySelectorAll("td")].find((td) => td.textContent === %q)`, failed.Reason))
		b.await(`[cell, cell.closest(".list")].every((box) => box && box.scrollWidth <= box.clientWidth)`)
		evaluate[bool](b, "getSelection().selectAllChildren(cell), true")
		set(func(s *scene) { s.overview.ScaleOuts = []api.ScaleOutGlance{{Wanted: 7}, failed} })
		b.awaitText("scale-outs", "wants 7")
		b.await(fmt.Sprintf("getSelection().toString().trim() === %q", failed.Reason))
	})

	check("a dead leaf stays in the tree", func(b browser) {
		set(func(s *scene) {
			s.overview.Nodes = []api.OverviewNode{forkOf("parent", ""), {Site: "s0", Down: true, Glance: api.Glance{Name: "child"}}}
		})
		b.await(`tree.forks.get("child")?.node.down && tree.forks.get("child").parent.name === "parent"`)
	})

	check("a silent node's page does not look live", func(b browser) {
		const opacity = `getComputedStyle(document.querySelector("main")).opacity`
		thaw := make(chan struct{})
		set(func(s *scene) { s.thaw = thaw })
		resume := sync.OnceFunc(func() { close(thaw) })
		defer resume()
		b.await(opacity + " < 0.5")
		b.awaitText("stale", "its figures are from")
		b.do(chromedp.EmulateViewport(360, 500))
		b.await(`(scrollTo(0, 600), scrollY > 500 && byId("stale").getBoundingClientRect().top >= 0)`)
		resume()
		b.await(opacity + ` == 1 && byId("stale").hidden`)
	})

	check("a reload keeps the function", func(b browser) {
		evaluate[bool](b, `byId("function").value = "seats", byId("function").dispatchEvent(new Event("change")), window.old = true`)
		b.do(chromedp.Reload())
		b.await(`!window.old && shown.overview?.function.name === "seats" && byId("function").value === "seats"`)
	})
}

func TestDashboardCountsThroughASplitADeleteAndARestart(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	cluster := clustertest.Start(t, local.Config{Sites: []int{1, 2}})
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Deadline, fn.Quota = "shop", 10*time.Second, 4
	clustertest.Deploy(t, cluster, fn, module)
	link, err := cluster.Client("s0-n0").DashboardLink(t.Context())
	must(t, err)
	b := openBrowser(t, cluster.Nodes[0].ControlURL(), link)
	const ended = "sum([...past.steps.values()], endedOf)"
	buy := func(requests int) {
		for range requests {
			clustertest.Eventually(t, func() error {
				response, err := http.Get(cluster.Nodes[0].GatewayURL() + "/function/shop/")
				must(t, err)
				if response.Body.Close(); response.StatusCode == http.StatusNotFound { // any other ending is counted
					return errors.New("the node has yet to hear of the function")
				}
				return nil
			})
		}
	}
	run(t, forktree(t, cluster, "scale", "shop", "4"))
	buy(5)

	_, err = cluster.Client("s0-n0").DeployShare(t.Context(), fn, module, new(int32(50)), func(string, int64, int64) {})
	must(t, err)
	t.Run("split", func(t *testing.T) {
		browser{t, b.ctx}.await(`((counts) => counts.length === 2 && counts.every(Boolean) && counts[0] + counts[1] === sum(shown.overview.nodes, instancesOf))(
			[...byId("snapshot").textContent.matchAll(/revision [12] \(50% of traffic, (\d) instance/g)].map((found) => Number(found[1])))`)
	})
	b.await(ended + " === 5")
	b.awaitText("scale-outs", "on request")

	_, err = cluster.Client("s0-n0").DeleteFunction(t.Context(), "shop")
	must(t, err)
	clustertest.Deploy(t, cluster, fn, module)
	b.await("shown.overview.function.revision === 3")
	buy(2)
	t.Run("delete", func(t *testing.T) {
		browser{t, b.ctx}.await(ended + ` === 2 && !byId("scale-outs").textContent.includes("on request") && !byId("lost").textContent.includes("partial")`)
	})

	cluster.Node("s1-n1").Kill()
	clustertest.Restart(t, cluster.Node("s1-n1"))
	b.awaitText("past-note", "1 node counted only since starting")
	b.awaitText("lost", "a partial count")
}
