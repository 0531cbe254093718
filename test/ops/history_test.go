package ops

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/web"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/telemetry/history"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestDashboardShowsWhatHappenedBeforeItWasOpened(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	cluster := clustertest.Start(t, local.Config{Sites: []int{1, 2}})
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Deadline = "shop", 10*time.Second
	clustertest.Deploy(t, cluster, fn, module)
	run(t, forktree(t, cluster, "schedule", "add", "shop", "3", "--at", "2099-01-01T10:00:00Z", "--id", "big-tour"))
	answered, lost := 0, 0
	for _, node := range cluster.Nodes {
		for _, path := range []string{"sleep?ms=70", "sleep?ms=70", "exit"} {
			response, _ := clustertest.Get(t, node.GatewayURL()+"/function/shop/"+path)
			if response.Header.Get("Forktree-Instance") != "" && response.StatusCode == http.StatusOK {
				answered++
			} else if response.StatusCode != http.StatusNotFound { // from a node that has yet to hear of the function
				lost++
			}
		}
	}
	if answered == 0 || lost == 0 {
		t.Fatalf("%d requests were answered and %d lost; want some of each", answered, lost)
	}

	link, err := cluster.Client("s0-n0").DashboardLink(t.Context())
	must(t, err)
	b := openBrowser(t, cluster.Nodes[0].ControlURL(), link)
	b.await(fmt.Sprintf("sum([...past.steps.values()], (step) => step.answered) === %d", answered))
	b.await(fmt.Sprintf("sum([...past.steps.values()], (step) => step.refused + step.failed) === %d", lost))
	b.await(fmt.Sprintf("sum([...past.steps.values()], (step) => sum(step.latencies.slice(7), Number)) >= %d", answered)) // 64 ms or more
	b.await(`byId("lost")`)
	b.awaitText("lost", "lost in 15 min (")
	b.awaitText("schedule", "big-tour waiting3 instances")
}

func TestDashboardWorksOutLossesAndLatenciesAndFitsAPhone(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler())
	mux.HandleFunc("/dashboard/status", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(drawnOnSale(1)) })
	mux.HandleFunc("/dashboard/history", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.History{End: 1000, Members: 800, Series: history.Series{Nodes: 798, Steps: []history.Step{
			{End: 100, Counts: history.Counts{Refused: 5000}}, // too old
			{End: 500, Counts: history.Counts{Refused: 200, Failed: 30, Latencies: [history.Buckets]uint32{12: 30}}},
			{End: 995, Counts: history.Counts{Answered: 770, Late: 20, Errors: 7, Latencies: [history.Buckets]uint32{3: 98, 7: 2}}},
		}}})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	b := openBrowser(t, server.URL, server.URL+"/")
	b.await(`byId("lost")`)
	b.awaitText("lost", "257lost in 15 min (26%); 7 got 5xx")
	b.awaitText("figures", "96 msp99")
	b.awaitText("past-note", "2 nodes not counted")
	b.do(chromedp.EmulateViewport(360, 740))
	b.await("innerWidth === 360 && document.documentElement.scrollWidth <= innerWidth")
}

// serveDrawnHistory shows a presale ten minutes ago, and then the start of drawnOnSale.
func serveDrawnHistory(w http.ResponseWriter, _ *http.Request) {
	h := api.History{End: 1000}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range history.Length {
		rate, slow := 35_000+random.IntN(8000), 0
		switch {
		case i == history.Length-1:
			rate, slow = 860_000, 3
		case i >= 60:
			rate, slow = rate+3_000_000/(i-53), max(0, 63-i)
		}
		step, ended := history.Step{End: h.End - 5*int64(history.Length-1-i)}, uint32(5*rate)
		step.Refused = ended / 100 * uint32(slow)
		step.Answered = ended - step.Refused
		step.Latencies[2], step.Latencies[3], step.Latencies[4+slow] = ended/2, ended/3, ended/uint32(20+random.IntN(60))
		h.Steps = append(h.Steps, step)
	}
	_ = json.NewEncoder(w).Encode(h)
}

func drawnWindows(id string) []api.OverviewWindow {
	now := time.Now()
	window := func(id string, instances int, start time.Time) api.OverviewWindow {
		w := calendar.Window{ID: id, Instances: instances, Start: start, End: start.Add(30 * time.Minute)}
		return api.OverviewWindow{Window: w, Phase: w.Phase(now)}
	}
	return []api.OverviewWindow{window(id, 2400, now), window("encore", 800, now.Add(24*time.Hour))}
}
