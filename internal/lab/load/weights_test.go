package load_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/serve/gateway"
)

// runWithLightNode has s0-n0 tell that weight. It returns who was asked for theirs, and where the buyers went from a second after s0-n0 was.
func runWithLightNode(t *testing.T, sites, home, weight string) (asked map[string]bool, buyers map[string]int, all int) {
	f := newFleet(t, sites, "rps: [[0, 400], [3, 400]]")
	var mu sync.Mutex
	var toldAt time.Time
	asked, buyers = map[string]bool{}, map[string]int{}
	f.misbehave = func(node string, w http.ResponseWriter, r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if isCheckout(r) && !toldAt.IsZero() && time.Since(toldAt) > time.Second {
			buyers[node]++
			all++
		} else if strings.HasPrefix(r.UserAgent(), "Go-http-client") {
			if asked[node] = true; node == "s0-n0" {
				if w.Header().Set(gateway.WeightHeader, weight); toldAt.IsZero() {
					toldAt = time.Now()
				}
			}
		}
		return false
	}
	f.start()
	if f.job.HeedWeights, f.job.Home = true, home; home != "" {
		f.job.Share = scenario.Share{Sites: []int{0}, Parts: 1}
	}
	if _, records := f.run(nil); count(records, func(r load.Record) bool { return r.Transport != load.Answered }) > 0 {
		t.Error("some buyers had no answer")
	}
	mu.Lock()
	defer mu.Unlock()
	return asked, buyers, all
}

func TestALightNodeGetsFewOfItsSitesBuyers(t *testing.T) {
	_, buyers, all := runWithLightNode(t, "[3]", "", "5")
	if buyers["s0-n0"] > all/6 || all == 0 {
		t.Errorf("they went to %v", buyers)
	}
}

func TestALightHomeShedsToAFewNodesAllRoundItsSite(t *testing.T) {
	asked, buyers, all := runWithLightNode(t, "[68, 2]", "s0-n0", "5")
	if len(asked) != 17 || !asked["s0-n64"] || asked["s0-n1"] || buyers["s0-n0"] > all/3 || len(buyers) < 16 {
		t.Errorf("it asked %v, and its buyers went to %v", asked, buyers)
	}
}

func TestAHomeOfFullWeightIsTheOnlyNodeAsked(t *testing.T) {
	if asked, _, _ := runWithLightNode(t, "[8]", "s0-n0", "100"); len(asked) != 1 {
		t.Errorf("it asked %v", asked)
	}
}
