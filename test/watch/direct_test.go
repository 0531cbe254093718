package watch_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestOnlyAnAuthorisedCallerReachesARevisionWithNoTraffic(t *testing.T) {
	t.Parallel()
	s := newShop(t)
	for name, settings := range map[string]string{"go": "clone: true\n", "node": ""} {
		s.deploy(name, name, settings+"env: {STATUS: '201'}")
		s.deploy(name, name, settings+"env: {STATUS: '202'}")
		s.run("traffic", name, "2=100") // which waits until no node serves the first
		for revision, status := range map[string]string{"1": "201 Created", "2": "202 Accepted"} {
			if said := s.run("invoke", name, "--revision", revision, "--path", "/sell", "--include"); !strings.Contains(said, status) {
				t.Errorf("revision %s of %s says %q", revision, name, said)
			}
		}

		header := s.run("invoke", name, "--revision", "1", "--path", "/header", "-H", "Authorization: Basic own", "-H", "Forktree-Seed: forged")
		header += s.direct(name, "1", "/header")
		if !strings.Contains(header, "Basic own") || strings.Contains(header, s.APIToken()) || strings.Contains(header, "forged") {
			t.Errorf("%s got %s", name, header)
		}
		s.expect(http.StatusUnauthorized, s.Nodes[0].ControlURL()+"/direct/"+name+"/1/sell")
		s.expect(http.StatusNotFound, s.Nodes[0].GatewayURL()+"/direct/"+name+"/1/sell", "Authorization", "Bearer "+s.APIToken())
		s.expect(http.StatusNotFound, s.Nodes[0].ControlURL()+"/direct/"+name+"/7/sell", "Authorization", "Bearer "+s.APIToken())

		said := s.run("invoke", name, "--revision", "1", "--include")
		_, rest, _ := strings.Cut(said, "Forktree-Instance: ")
		id := strings.Fields(rest)[0]
		clustertest.Eventually(t, func() error {
			if tree, err := s.try("tree", name, "--json"); err != nil || strings.Contains(tree, id) {
				return fmt.Errorf("%s outlives its request: %v", id, err)
			}
			return nil
		})
		if _, err := s.try("invoke", name, "--instance", id); err == nil || !strings.Contains(err.Error(), "has not run") {
			t.Errorf("an instance that has gone gives %v", err)
		}
	}
}
