package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// Such a node would sell past a waiting room, and write the record back without the keys that it does not know.
// So nothing is published beside it, and only a split gives buyers bonds meanwhile.
func TestNodeOfTheLastReleaseServesBoundBuyersAndGetsNoKeyThatItWouldLose(t *testing.T) {
	old := startRelease(t, "c03f4e22")
	current, nodes := old.upgraded(), old.cluster.Nodes
	old.setSecret("key", "sesame")
	old.deployGreeter("greeter", "clone: true", "Hello", "Howdy")
	old.run("traffic", "greeter", "1=50", "2=50")
	for _, node := range nodes[:2] {
		current.check(node.Stop(2 * time.Minute))
		node.Binary = current.program
		clustertest.Restart(t, node)
	}
	current.awaitWhole()

	dir := current.newGreeter("sale")
	current.writeManifest(dir, "sale", "clone: true\naffinity: cookie\nwaiting_room: true", "Hello")
	if said, err := current.command("deploy", dir).CombinedOutput(); err == nil || !strings.Contains(string(said), "older version of forktree ("+nodes[2].Name+")") {
		t.Errorf("the deploy ended with %v: %s", err, said)
	}

	current.run("scale", "greeter", "9")
	for first := range nodes {
		jar, _ := cookiejar.New(nil) // it cannot fail
		buyer := http.Client{Jar: jar}
		var home, homeGreeting string
		for i := range 12 {
			at := (first + i) % len(nodes)
			response, err := buyer.Get(fmt.Sprint(nodes[at].GatewayURL(), "/function/greeter/?name=", i))
			current.check(err)
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			greeting, right := strings.CutSuffix(string(body), fmt.Sprint(" ", i, " sesame"))
			if !right || greeting != "Hello" && greeting != "Howdy" {
				t.Fatalf("%s answered %s: %s", nodes[at].Name, response.Status, body)
			}
			instance := response.Header.Get("Forktree-Instance")
			if knows := at < 2; knows && home != "" && greeting != homeGreeting && !strings.HasPrefix(instance, nodes[2].Name) {
				t.Errorf("%s moved the buyer from %s of %s to %s of %s", nodes[at].Name, homeGreeting, home, greeting, instance)
			} else if knows {
				home, homeGreeting = instance, greeting
			}
		}
	}
	// A new gateway with no instance hands the bond to the old node, which serves the request as any other.
	for _, node := range nodes[:2] {
		current.check(node.Stop(2 * time.Minute))
		node.Args = append(slices.Clone(node.Args), "--room=0")
		clustertest.Restart(t, node)
	}
	current.awaitWhole()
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
