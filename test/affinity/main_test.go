// Package affinity_test follows buyers with cookies through real clusters. It needs root and CRIU.
package affinity_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A buyer has one jar for all gateways, since they differ only in their ports.
type buyer struct {
	http.Client
	name int64
}

var buyers atomic.Int64

func newBuyer() *buyer {
	jar, _ := cookiejar.New(nil) // it cannot fail
	return &buyer{http.Client{Jar: jar}, buyers.Add(1)}
}

type answer struct {
	*http.Response
	body, instance string
}

func (b *buyer) try(gateway, path string) (answer, error) {
	response, err := b.Get(gateway + "/function/cart" + path)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", path, response.Status, body)
	}
	return answer{response, string(body), response.Header.Get("Forktree-Instance")}, err
}

func (b *buyer) get(t *testing.T, gateway, path string) answer {
	t.Helper()
	got, err := b.try(gateway, path)
	if err != nil {
		t.Fatal(err)
	}
	return got
}

func (b *buyer) add(t *testing.T, gateway string) answer {
	t.Helper()
	return b.get(t, gateway, fmt.Sprint("/add?buyer=", b.name))
}

func scale(t *testing.T, cluster *local.Cluster, instances int, nodes ...string) {
	t.Helper()
	result, err := cluster.Client().Scale(t.Context(), trial.Hold("cart", instances, nodes...))
	if err != nil || result.Outcome != apiv1.OutcomeReady {
		t.Fatal(result, err)
	}
}

func withBuild(fn manifest.Function, build string) manifest.Function {
	fn.Env = maps.Clone(fn.Env)
	fn.Env["BUILD"] = build
	return fn
}
