package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestCronLibraryReloadsInReplicasAndClones(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	up, _ := sh.up(1, 2)
	var price, calls atomic.Int32
	prices := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		fmt.Fprint(w, price.Load())
	}))
	t.Cleanup(prices.Close)
	module, host := withLibraries(t, "cron"), prices.Listener.Addr()
	replicas := fmt.Sprintf("module: module.wasm\ngrace: 1s\nallow_hosts: [%q]\n", host)
	clones := replicas + fmt.Sprintf("background_hosts: [%q]\nclone: {warmup_hosts: [%[1]q], max_age: 1h}\n", host)
	deploy := func(name, settings, library, reload string) (url string) {
		sh.run("deploy", sh.function("name: "+name+"\n"+settings, module),
			"--env", "URL="+prices.URL, "--env", "LIBRARY="+library, "--env", "RELOAD="+reload, "--env", "JOB=0 10 * * *")
		return up.Gateways[0] + "/function/" + name
	}

	// A slow reload does not run before its time, so the host hears only of starts.
	url := deploy("slow", clones, "robfig", "@every 6h")
	if _, body := clustertest.Get(t, url); string(body) != "0" || calls.Load() != 1 {
		t.Errorf("the price is %q, after %d calls", body, calls.Load())
	}
	for kind, settings := range map[string]string{"replicas": replicas, "clones": clones} {
		for _, library := range []string{"robfig", "gocron"} {
			url := deploy(library+"-"+kind, settings, library, "@every 2s")
			want := fmt.Sprint(price.Add(1))
			clustertest.Eventually(t, func() error {
				if _, body := clustertest.Get(t, url); string(body) != want {
					return fmt.Errorf("%s as %s: the price is %q, want %s", library, kind, body, want)
				}
				return nil
			})
		}
	}
	sh.fails("background_hosts", "deploy", sh.function("name: undeclared\nclone: true\n"+replicas, module),
		"--env", "URL="+prices.URL, "--env", "RELOAD=@every 6h")
}
