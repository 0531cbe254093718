package calls_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestNoManifestReachesANodesMetrics(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		ports, claim, err := local.ClaimPorts(2)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(claim.Release)
		for i, listen := range []string{fmt.Sprint("127.0.0.1:", ports[0]), fmt.Sprint(":", ports[1])} {
			s.Nodes[i].Args = append(s.Nodes[i].Args, "--metrics-listen="+listen)
		}
		clustertest.Restart(t, s.Nodes...)
		closed := []string{fmt.Sprint("127.0.0.1:", ports[0]), fmt.Sprint("localhost:", ports[1]), fmt.Sprint("127.0.0.9:", ports[1])}
		fn := s.function("shop")
		fn.AllowHosts = append(fn.AllowHosts, closed...)
		s.deploy(fn)
		s.place(fn.Name, "s0-n0")
		fetch := func(host string) int {
			return s.ask(fn.Name, "get="+url.QueryEscape("http://"+host+"/metrics"), nil).Status
		}
		if status := fetch(fn.AllowHosts[0]); status != 404 {
			t.Fatalf("an ordinary host gave %d", status)
		}
		for _, host := range closed {
			if _, page := clustertest.Get(t, "http://"+host+"/metrics"); !strings.Contains(string(page), "forktree_") {
				t.Fatalf("%s has no metrics", host)
			}
			if status := fetch(host); status != 0 {
				t.Errorf("the function got %d from %s", status, host)
			}
		}
		if fn.Image = closed[0] + "/shop:1"; s.language == "node" {
			if _, err := s.Client().Deploy(t.Context(), fn, []byte("{}"), nil); !strings.Contains(fmt.Sprint(err), "a node's metrics") {
				t.Errorf("pulling an image from there gave %v", err)
			}
		}
	})
}
