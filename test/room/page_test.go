package room_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestWaitingPageGoesOnByItself(t *testing.T) {
	chromium := testenv.Tool(t, "chromium")
	for name, c := range map[string]struct {
		settings, heading string
		noScripts         bool
	}{
		"with scripts":     {heading: "You are in the queue"},
		"without scripts":  {heading: "You are in the queue", noScripts: true},
		"the seller's own": {settings: ", page: queue.html", heading: "Our own page: "},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := start(t, local.Config{Sites: []int{2}})
			deploy(t, cluster, "shop", "waiting_room: {max_active: 1"+c.settings+"}")
			gateway, first := cluster.Gateways()[0], newBuyer()
			first.enter(t, gateway, "/")
			awaitMetric(t, cluster, 0, "waiting_active_buyers", 1)

			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.NoSandbox)...)
			defer cancel()
			ctx, cancel = chromedp.NewContext(ctx)
			defer cancel()
			must(t, chromedp.Do(ctx))
			_, err := chromedp.Call(ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: c.noScripts})
			must(t, err)
			must(t, chromedp.Do(ctx, chromedp.Navigate(gateway+"/function/shop/seats?show=7")))
			awaitPage := func(want string) {
				t.Helper()
				clustertest.Eventually(t, func() error {
					got, err := chromedp.Run(ctx, chromedp.Evaluate[string](`location.search + " " + document.querySelector("h1").textContent`))
					if err == nil && !strings.HasPrefix(got, "?show=7 "+want) {
						err = fmt.Errorf("the page reads %q", got)
					}
					return err
				})
			}
			awaitPage(c.heading)
			awaitMetric(t, cluster, 0, "waiting_answers_total", 3)
			if places := metric(t, cluster, 0, "waiting_places_total"); places > 1 {
				t.Errorf("the browser has drawn %v places", places)
			}
			first.get(t, gateway, "/pay")
			awaitPage("Seats")
		})
	}
}
