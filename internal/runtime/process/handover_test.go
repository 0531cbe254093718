package process_test

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// clusterOfWorkers answers with whether the worker has had the hook.
const clusterOfWorkers = `const cluster = require('cluster'), { WORKERS, AT } = process.env;
let hooked = false;
if (cluster.isPrimary && +WORKERS) for (let n = 0; n < WORKERS; n++) cluster.fork();
else require('http').createServer((request, response) => { hooked ||= request.url === '/after'; response.end(String(hooked)); }).listen(AT);`

const proxyBeforeIt = `daemon off; pid /tmp/nginx.pid; events {}
http { access_log off; client_body_temp_path /tmp/1; proxy_temp_path /tmp/2; fastcgi_temp_path /tmp/3; uwsgi_temp_path /tmp/4; scgi_temp_path /tmp/5;
	server { listen 8080; location / { proxy_pass http://%s; } } }`

func TestHookBehindAProxyReachesEveryWorkerOrIsRefused(t *testing.T) {
	t.Parallel()
	node, nginx := testenv.Tool(t, "node"), testenv.Tool(t, "nginx")
	server := func(t *testing.T, workers, at, upstream string) (manifest.Function, []byte) {
		fn, artifact := processtest.Unruly(t)
		fn.AfterClone, fn.WarmupRequests, fn.MemoryLimitBytes = "/after", 5, 1<<30
		fn.Env = map[string]string{"SERVER": clusterOfWorkers, "WORKERS": workers, "AT": at, "PROXY": fmt.Sprintf(proxyBeforeIt, upstream)}
		start := "exec " + node + " server.js"
		if upstream != "" {
			start = node + " server.js & exec " + nginx + " -e /dev/stderr -c /tmp/nginx.conf"
		}
		fn.Command = []string{"sh", "-c", `cd /tmp; echo "$SERVER" >server.js; echo "$PROXY" >nginx.conf; ` + start}
		return fn, artifact
	}
	allAreHooked := func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := warm(t, fn, artifact)
		in := s.clone(s.whole())
		for range 30 {
			expect(t, in, "", "true")
		}
	}
	for at, upstream := range map[string]string{"3000": "127.0.0.1:3000", "/tmp/shop.sock": "unix:/tmp/shop.sock"} {
		t.Run("a cluster at "+at, func(t *testing.T) {
			fn, artifact := server(t, "3", at, upstream)
			if _, _, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil); err == nil || !strings.Contains(err.Error(), path.Base(at)+", behind the one on port 8080") {
				t.Errorf("got %v", err)
			}
		})
	}
	t.Run("one process", func(t *testing.T) {
		fn, artifact := server(t, "0", "3000", "127.0.0.1:3000")
		allAreHooked(t, fn, artifact)
	})
	t.Run("as the refusal advises", func(t *testing.T) {
		fn, artifact := server(t, "3", "8080", "")
		fn.Env["NODE_CLUSTER_SCHED_POLICY"] = "none"
		allAreHooked(t, fn, artifact)
	})
}
