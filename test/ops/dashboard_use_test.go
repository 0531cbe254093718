package ops

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/history"
)

// contrastOf is that of an element's text with the page, by WCAG's formula.
const contrastOf = `((element) => {
	const light = (colour) => colour.match(/[\d.]+/g).slice(0, 3).map((c) => c / 255)
		.map((c) => (c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4)).reduce((all, c, i) => all + c * [0.2126, 0.7152, 0.0722][i], 0.05);
	const pair = [getComputedStyle(element).color, getComputedStyle(document.body).backgroundColor].map(light);
	return Math.max(...pair) / Math.min(...pair);
})`

func (b browser) centreOf(selector string) [2]float64 {
	return evaluate[[2]float64](b, fmt.Sprintf(`((box) => [box.x + box.width / 2, box.y + box.height / 2])(document.querySelector(%q).getBoundingClientRect())`, selector))
}

func (b browser) press(key string, code int64) {
	for _, kind := range []input.DispatchKeyEventType{"rawKeyDown", "keyUp"} {
		_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: kind, Key: key, Code: key, WindowsVirtualKeyCode: code})
		must(b.t, err)
	}
}

// The cases share a browser, which is slow to start.
func TestDashboardCanBeUsed(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	page, set := openScene(t)
	check := func(name string, steps func(browser)) {
		t.Run(name, func(t *testing.T) { steps(browser{t, page.ctx}) })
	}

	check("keys work", func(b browser) {
		b.press("Tab", 9)
		b.await(`document.activeElement.id === "function"`)
		evaluate[bool](b, `choose("child"), true`)
		b.press("Escape", 27)
		b.await(`byId("why").hidden`)
	})

	check("a tooltip and a panel follow a node's death", func(b browser) {
		at := b.centreOf(`[data-node="child"]`)
		_, err := chromedp.Call(b.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: "mouseMoved", X: at[0], Y: at[1]})
		must(b.t, err)
		b.awaitText("tip", "from parent")
		set(func(s *scene) {
			s.overview.Nodes = []api.OverviewNode{forkOf("parent", ""), {Site: "s0", Down: true, Glance: api.Glance{Name: "child"}}}
			s.story = []event.Event{}
			s.overview.Function.Quota, s.overview.Function.Stranded = 8, 3
		})
		b.awaitText("tip", "does not answer")
		evaluate[bool](b, `choose("child"), true`)
		b.awaitText("why-story", "out of reach")
		b.awaitText("notices", "3 of the quota's 8 are stranded")
		b.awaitText("notices", "only in memory")
	})

	check("the banner leaves the panel's title free", func(b browser) {
		thaw := make(chan struct{})
		set(func(s *scene) { s.thaw = thaw })
		resume := sync.OnceFunc(func() { close(thaw) })
		defer resume()
		b.await(`byId("function").disabled && byId("why").getBoundingClientRect().top >= byId("stale").getBoundingClientRect().bottom`)
		resume()
		b.await(`!byId("function").disabled`)
		evaluate[bool](b, `choose(null), true`)
	})

	check("only a scale-out that got its instances is green, and all can be read", func(b browser) {
		set(func(s *scene) {
			s.overview.ScaleOuts = []api.ScaleOutGlance{
				{Wanted: 4, Ready: 1, Outcome: "short", Seconds: 3}, {Wanted: 2, Ready: 2, Outcome: "ready"}, {Wanted: 9, Outcome: "failed"},
			}
		})
		b.awaitText("scale-outs", "1 of 4given up after 3.0 s")
		b.await(`["td.short", "td.ready", "td.failed"].every((cell) => ` + contrastOf + `(document.querySelector(cell)) >= 4.5)`)
	})

	check("a cause is text, and a finger finds a loss", func(b browser) {
		const markup = `<img src=x onerror="throw 1">`
		set(func(s *scene) {
			s.steps = []history.Step{{End: 105, Counts: history.Counts{Answered: 9}}, {End: 545, Counts: history.Counts{Answered: 9, Refused: 41}}, {End: 555, Counts: history.Counts{Answered: 9}}}
			s.causes = []losses.Finding{{Title: "quota", From: time.Now(), Finding: rehearsal.Finding{Lost: 41, Evidence: markup, Advice: "Raise it: `forktree set`."}}}
		})
		b.awaitText("findings", "41 lost. "+markup+" Raise it: forktree set.")
		b.do(chromedp.EmulateViewport(360, 740))
		_, err := chromedp.Call(b.ctx, emulation.SetTouchEmulationEnabled, emulation.SetTouchEmulationEnabledParams{Enabled: true})
		must(b.t, err)
		b.await(`innerWidth === 360 && document.documentElement.scrollWidth <= innerWidth`)
		evaluate[bool](b, `new Promise((done) => (byId("past").scrollIntoView({ block: "center" }), setTimeout(done, 300, true)))`)
		at := b.centreOf("#past")
		at[0] = evaluate[float64](b, `((chart) => chart.getBoundingClientRect().x + [...Array(360).keys()].find((x) => chart.timeAt(x) >= 555))(byId("past"))`)
		for _, touch := range []input.DispatchTouchEventParams{
			{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: at[0], Y: at[1]}}}, {Type: "touchEnd", TouchPoints: []*input.TouchPoint{}},
		} {
			_, err := chromedp.Call(b.ctx, input.DispatchTouchEvent, touch)
			must(b.t, err)
		}
		evaluate[bool](b, `new Promise((done) => setTimeout(done, 300, true))`)
		b.await(`!byId("tip").hidden && byId("tip").textContent.includes("41 refused")`)
	})

	check("a deleted function's page says so", func(b browser) {
		evaluate[bool](b, `byId("function").value = "seats", byId("function").dispatchEvent(new Event("change")), true`)
		b.await(`shown.overview.function.name === "seats"`)
		set(func(s *scene) { s.overview.Functions = []string{checkout} })
		b.awaitText("notices", "seats is not deployed, or no longer. This page shows checkout.")
	})
}
