package ops

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// Set this to look at the dashboard after changing it. It is off because no check needs the pictures. It has no
// measurement or journal page.
var screenshots = flag.String("screenshots", "", "write pictures of the dashboard to this folder")

// A browser is Chromium with one page open. The test fails if that page throws,
// logs an error or asks another host for anything.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T, origin, url string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1440, 900))

	console, requests := chromedp.Console(ctx), chromedp.Events(ctx, network.RequestWillBeSent)
	watching.Go(func() {
		for message, err := range console {
			if err == nil {
				t.Errorf("the page says: %+v", message)
			}
		}
	})
	watching.Go(func() {
		for sent, err := range requests {
			if err == nil && !strings.HasPrefix(sent.Request.URL, origin+"/") && !strings.HasPrefix(sent.Request.URL, "data:") {
				t.Errorf("the page asked for %s", sent.Request.URL)
			}
		}
	})
	b.do(chromedp.Navigate(url))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

func evaluate[T any](b browser, expression string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	must(b.t, err)
	return value
}

// await waits for a condition in JavaScript.
func (b browser) await(condition string) {
	b.t.Helper()
	clustertest.Eventually(b.t, func() error {
		if !evaluate[bool](b, "Boolean("+condition+")") {
			return fmt.Errorf("not so: %s; the page reads:\n%s", condition, evaluate[string](b, "document.body.innerText"))
		}
		return nil
	})
}

func (b browser) awaitText(id, text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("byId(%q).textContent.includes(%q)", id, text))
}

// clickFork clicks where the canvas shows the node. News can move the tree between aiming and clicking, and only then does it aim again.
func (b browser) clickFork(node string) {
	b.t.Helper()
	place := fmt.Sprintf(`((box, fork) => [box.x + fork.x, box.y + fork.y])(byId("tree").getBoundingClientRect(), tree.forks.get(%q))`, node)
	clustertest.Eventually(b.t, func() error {
		b.await("!tree.moving")
		at := evaluate[[2]float64](b, place)
		b.do(chromedp.MouseClickXY(at[0], at[1]))
		if evaluate[bool](b, fmt.Sprintf("shown.chosen === %q", node)) || evaluate[[2]float64](b, place) == at {
			return nil
		}
		evaluate[bool](b, "choose(null), true")
		return fmt.Errorf("%s keeps moving", node)
	})
}

func (b browser) screenshot(name string) {
	if *screenshots == "" {
		return
	}
	for _, scheme := range []string{"light", "dark"} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		})
		must(b.t, err)
		evaluate[bool](b, "drawLoad(), drawPast(), drawTree(), true")
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(*screenshots, name+"-"+scheme+".png"), picture, 0o644))
	}
}
