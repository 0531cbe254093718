package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestNodeOfTheLastReleaseServesBuyersWithAffinity(t *testing.T) {
	old := startRelease(t, "c03f4e22")
	current, nodes := old.upgraded(), old.cluster.Nodes
	old.setSecret("key", "sesame")
	for _, node := range nodes[:2] {
		current.check(node.Stop(2 * time.Minute))
		node.Binary = current.program
		clustertest.Restart(t, node)
	}
	current.awaitWhole()
	current.deployGreeter("greeter", "clone: true\naffinity: cookie", "Hello")
	current.run("scale", "greeter", "9")

	for first := range nodes {
		jar, _ := cookiejar.New(nil) // it cannot fail
		buyer := http.Client{Jar: jar}
		var home string
		for i := range 12 {
			at := (first + i) % len(nodes)
			response, err := buyer.Get(fmt.Sprint(nodes[at].GatewayURL(), "/function/greeter/?name=", i))
			current.check(err)
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			instance := response.Header.Get("Forktree-Instance")
			if string(body) != fmt.Sprint("Hello ", i, " sesame") {
				t.Fatalf("%s answered %s: %s", nodes[at].Name, response.Status, body)
			}
			if knows := at < 2; knows && home != "" && instance != home && !strings.HasPrefix(home, nodes[2].Name) {
				t.Errorf("%s moved the buyer from %s to %s", nodes[at].Name, home, instance)
			} else if knows {
				home = instance
			}
		}
	}
	// A new gateway hands a bond to the old node, which serves the request as any other.
	for _, node := range nodes[:2] {
		request, _ := http.NewRequest(http.MethodGet, node.GatewayURL()+"/function/greeter/", nil)
		request.Header.Set("Cookie", "forktree-bond-greeter=1."+nodes[2].Name+"-0123456789ab")
		response, err := buyer.Do(request)
		current.check(err)
		if response.Body.Close(); response.StatusCode != http.StatusOK || !strings.HasPrefix(response.Header.Get("Forktree-Instance"), nodes[2].Name) {
			t.Errorf("through %s: %s, %v", node.Name, response.Status, response.Header)
		}
	}
}
