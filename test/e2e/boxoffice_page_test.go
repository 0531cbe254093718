package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Set this to look at the page after changing it. It is off because no check needs the picture. It has no measurement or
// journal page.
var boxOfficeShot = flag.String("boxoffice-screenshot", "", "write a picture of the box office's page to this file")

type css = chromedp.CSS

// The buyer clicks while the only gateway that the page knows is down.
func TestBoxOfficePageOutlastsItsNode(t *testing.T) {
	t.Parallel()
	browser := testenv.Tool(t, "chromium")
	db, sh := startDatabase(t, nil), newShell(t)
	db.exec(`INSERT INTO orders (key, buyer, seats, cents) VALUES ('early', 'Bo', '', 0);
		UPDATE seats SET sold_to = 1001 WHERE rank <> 'D' AND (ascii(rank) * 5 + place / 2) % 7 < 2`)
	_, cluster := sh.up(2, 2)
	sh.setSecret("boxoffice-db", db.address)
	sh.run("deploy", filepath.Join(clustertest.Root(t), "examples/boxoffice"))
	node := cluster.Nodes[3]
	clustertest.Get(t, node.GatewayURL()+"/function/boxoffice")

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.NoSandbox)...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1200, 720), chromedp.Navigate(node.GatewayURL()+"/function/boxoffice"),
		chromedp.WaitVisible(css(".seat:disabled")), chromedp.Click(css(`[title^="D11,"]`)), chromedp.Click(css(`[title^="D12,"]`)), chromedp.SendKeys(css("#buyer"), "Ada")))
	if *boxOfficeShot != "" {
		time.Sleep(time.Second) // for the colours to settle
		picture, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
		must(t, err)
		must(t, os.WriteFile(*boxOfficeShot, picture, 0o644))
	}
	must(t, node.Kill())
	must(t, chromedp.Do(ctx, chromedp.Click(css("#buy"))))
	clustertest.Restart(t, node)
	must(t, chromedp.Do(ctx, chromedp.WaitVisible(css("#news.good")), chromedp.WaitVisible(css(`[title^="D12,"]:disabled`))))
	news, err := chromedp.Run(ctx, chromedp.Text(css("#news")))
	must(t, err)
	mustContain(t, news, "confirmed: D11, D12, for $130.00")
	if orders := db.texts("SELECT seats FROM orders WHERE buyer = 'Ada'"); fmt.Sprint(orders) != "[D11,D12]" {
		t.Errorf("Ada's orders are %q", orders)
	}
}
