package watch_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestPrometheusSeesEachInstancesOwnMetrics(t *testing.T) {
	t.Parallel()
	cluster := newShop(t)
	prometheus := cluster.startPrometheus()
	for _, c := range []struct {
		name, language, settings string
		atStart                  int
	}{
		{"go-clones", "go", "clone: true", 0},
		{"node-clones", "node", "clone: true", 0},
		{"h2c-replicas", "node", "protocol: h2c\nenv: {H2C: 'yes'}\nmin: 0", 1000}, // a replica has made those sales itself
	} {
		t.Run(c.name, func(t *testing.T) {
			s := shop{cluster.Cluster, t}
			s.deploy(c.name, c.language, "quota: 3\n"+c.settings)
			ids := s.hold(c.name, 3)
			sales, price, up := map[string]string{}, map[string]string{}, map[string]string{}
			for i, id := range ids {
				for range i + 1 {
					s.direct(c.name, id, "/sell")
				}
				sales[id], price[id], up[id] = strconv.Itoa(c.atStart+i+1), "50", "1"
			}
			await := func(name string, want map[string]string) {
				t.Helper()
				s.awaitSeries(prometheus, fmt.Sprintf(`%s{function=%q,revision="1",node="s0-n1"}`, name, c.name), "instance", want)
			}
			await("sales_total", sales)
			await("price", price)
			await("forktree_instance_up", up)
			s.expect(http.StatusNotFound, s.public(c.name, "/metrics"))

			for _, ways := range [][2]string{{"rubbish", "ours"}, {"much", "hang"}} {
				s.direct(c.name, ids[0], "/spoil?how=")
				s.direct(c.name, ids[1], "/spoil?how=")
				await("sales_total", sales)
				s.direct(c.name, ids[0], "/spoil?how="+ways[0])
				s.direct(c.name, ids[1], "/spoil?how="+ways[1])
				await("forktree_instance_up", map[string]string{ids[0]: "0", ids[1]: "0", ids[2]: "1"})
				await("sales_total", map[string]string{ids[2]: sales[ids[2]]})
			}
			for range 20 {
				s.expect(http.StatusOK, s.public(c.name, "/sell"))
			}
			s.run("delete", c.name)
		})
	}
}

func TestScrapesKeepNoInstance(t *testing.T) {
	t.Parallel()
	s := newShop(t)
	s.deploy("till", "go", "clone: true\nidle: 1s")
	hasInstance := func() (has bool) {
		for _, node := range s.Nodes {
			page := s.expect(http.StatusOK, node.ControlURL()+"/metrics/instances", "Authorization", "Bearer "+s.APIToken())
			has = has || strings.Contains(page, "forktree_instance_up")
		}
		return has
	}
	for _, want := range []bool{true, false} {
		clustertest.Eventually(t, func() error {
			if want {
				get(s.public("till", "/sell"))
			}
			if hasInstance() != want {
				return fmt.Errorf("an instance is scraped: %v", !want)
			}
			return nil
		})
	}
}

func TestACanaryThatAnswers500Shows(t *testing.T) {
	t.Parallel()
	s := newShop(t)
	prometheus := s.startPrometheus()
	s.deploy("till", "go", "clone: true")
	s.deploy("till", "go", "clone: true\nenv: {STATUS: '500'}")
	s.run("traffic", "till", "1=60", "2=40")
	got := map[int]int{}
	clustertest.Eventually(t, func() error {
		status, _ := get(s.public("till", "/sell"))
		got[status]++
		if got[http.StatusOK] < 5 || got[http.StatusInternalServerError] < 5 {
			return fmt.Errorf("the statuses are %v", got)
		}
		return nil
	})
	const query = `sum by (code) (forktree_revision_requests_total{function="till",revision="%d"}) > 0`
	s.awaitSeries(prometheus, fmt.Sprintf(query, 1), "code", map[string]string{"2xx": strconv.Itoa(got[http.StatusOK])})
	s.awaitSeries(prometheus, fmt.Sprintf(query, 2), "code", map[string]string{"5xx": strconv.Itoa(got[http.StatusInternalServerError])})
}
