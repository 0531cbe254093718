package upgrade

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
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
	for _, args := range [][]string{{"backup", filepath.Join(t.TempDir(), "archive")}, {"report", "greeter"}} {
		if said, err := current.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(said), "upgrade the nodes first") {
			t.Errorf("%s ended with %v: %s", args[0], err, said)
		}
	}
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

	// The old node runs a request on either revision, so no bond holds where it runs instances.
	current.awaitBothSides(9, nodes...)
	current.walkBuyers(func(instance string) bool { return strings.HasPrefix(instance, nodes[2].Name) })

	current.restartWithRoom(0, nodes[2])
	current.awaitBothSides(6, nodes[:2]...)
	current.walkBuyers(func(string) bool { return false })

	// A new gateway with no instance hands the bond to the old node, which shows it to the function as any other header.
	current.restartWithRoom(8, nodes[2])
	current.restartWithRoom(0, nodes[:2]...)
	current.awaitBothSides(4, nodes[2])
	for _, node := range nodes[:2] {
		for _, revision := range []string{"1", "1", "2", "2"} {
			got := current.greet(node, revision+"."+nodes[2].Name+"-0123456789ab")
			if !strings.HasPrefix(got.instance, nodes[2].Name) || got.sawBond != revision+"." {
				t.Errorf("through %s, a buyer of revision %s got %+v", node.Name, revision, got)
			}
		}
	}
}

func (o operator) restartWithRoom(room int, nodes ...*local.Node) {
	o.t.Helper()
	for _, node := range nodes {
		o.check(node.Stop(2 * time.Minute))
		node.Args = append(slices.Clone(node.Args), fmt.Sprint("--room=", room))
		clustertest.Restart(o.t, node)
		o.awaitWhole()
	}
}

// awaitBothSides holds a total of instances, and waits until each of the nodes runs both revisions.
func (o operator) awaitBothSides(total int, nodes ...*local.Node) {
	o.t.Helper()
	o.run("scale", "greeter", fmt.Sprint(total))
	clustertest.Eventually(o.t, func() error {
		var tree struct {
			Instances []struct {
				Node, Snapshot string
				Ready          bool
			}
		}
		o.check(json.Unmarshal([]byte(o.run("tree", "greeter", "--json")), &tree))
		for _, node := range nodes {
			sides := map[string]bool{}
			for _, in := range tree.Instances {
				if in.Node == node.Name && in.Ready {
					sides[in.Snapshot] = true
				}
			}
			if len(sides) != 2 {
				return fmt.Errorf("%s does not run both revisions: %+v", node.Name, tree.Instances)
			}
		}
		return nil
	})
}

// walkBuyers sends buyers round all gateways, until each revision has had one. mayMove says which instances an upgraded gateway may move one to.
func (o operator) walkBuyers(mayMove func(instance string) bool) {
	o.t.Helper()
	nodes, sides := o.cluster.Nodes, map[string]bool{}
	for first := 0; first < len(nodes) || len(sides) < 2; first++ {
		if first == 30 {
			o.t.Fatalf("all buyers were bound to %v", sides)
		}
		cookie := ""
		for i := range 12 {
			node := nodes[(first+i)%len(nodes)]
			got := o.greet(node, cookie)
			if node.Binary == o.program && cookie != "" {
				if sides[cookie[:1]] = true; got.revision != cookie[:1] && !mayMove(got.instance) {
					o.t.Errorf("%s moved the buyer from %s to %+v", node.Name, cookie, got)
				}
			}
			cookie = cmp.Or(got.cookie, cookie)
		}
	}
}

type greeting struct{ revision, instance, cookie, sawBond string }

// greet wants a right answer. An upgraded gateway must set the cookie exactly when it does not name the revision that answered.
func (o operator) greet(node *local.Node, cookie string) greeting {
	o.t.Helper()
	const name = "forktree-bond-greeter"
	request, err := http.NewRequest(http.MethodGet, node.GatewayURL()+"/function/greeter/?name=Al", nil)
	o.check(err)
	if cookie != "" {
		request.Header.Set("Cookie", name+"="+cookie)
	}
	response, err := buyer.Do(request)
	o.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	got := greeting{
		revision: map[string]string{"Hello Al sesame": "1", "Howdy Al sesame": "2"}[string(body)],
		instance: response.Header.Get("Forktree-Instance"), sawBond: response.Header.Get("Saw-Bond"),
	}
	if err != nil || response.StatusCode != http.StatusOK || got.revision == "" {
		o.t.Fatalf("%s answered %s: %s, %v", node.Name, response.Status, body, err)
	}
	for _, set := range response.Cookies() {
		if set.Name == name {
			got.cookie = set.Value
		}
	}
	want := ""
	if node.Binary == o.program && !strings.HasPrefix(cookie, got.revision+".") {
		want = got.revision + "." + got.instance
	}
	if got.cookie != want {
		o.t.Errorf("through %s, a buyer with the cookie %q got %+v, want the cookie %q", node.Name, cookie, got, want)
	}
	return got
}
