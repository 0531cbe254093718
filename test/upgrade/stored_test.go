package upgrade

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	processtest.Need(t, "shop-python")
	for _, commit := range []string{"7b44b417", "1cf09d3", "6c59824", "c10dbb62", "a219218a", "c03f4e22"} {
		t.Run(commit, func(t *testing.T) {
			old := startRelease(t, commit)
			old.setSecret("key", "first")
			old.setSecret("key", "sésame")
			old.setSecret("unused", "\x00\xff")
			old.deployGreeter("greeter", "", "Hello", "Hej")
			old.run("deploy", "testdata/server")
			old.run("schedule", "add", "greeter", "5", "--at", "2099-03-01 10:00", "--zone", "Europe/London", "--id", "tour")
			old.run("schedule", "add", "server", "2", "--at", "2099-04-01T10:00:00Z", "--for", "2h", "--stage", "1h")
			listings := map[string]any{}
			for _, command := range []string{"revisions greeter", "revisions server", "secret list", "schedule list"} {
				listings[command] = old.json(command)
			}

			current := old.upgraded()
			for _, node := range current.cluster.Nodes {
				current.check(node.Kill())
				node.Binary = current.program
			}
			clustertest.Restart(t, current.cluster.Nodes...)

			for command, before := range listings {
				for _, difference := range lost(command, before, current.json(command)) {
					t.Error(difference)
				}
			}
			if window := current.run("schedule", "list", "greeter", "--json"); !regexp.MustCompile(`"instances":\s*5\b`).MatchString(window) {
				t.Errorf("the window no longer asks for 5 instances: %s", window)
			}
			current.expect("greeter", "Hej Al sésame")
			current.expect("server", "seats")
			current.run("rollback", "greeter")
			current.expect("greeter", "Hello Al sésame")
			current.deployGreeter("greeter", "clone: true", "Ciao")
			current.expect("greeter", "Ciao Al sésame")
		})
	}
}

// These fields say how the running cluster is, and not what it stores.
var passing = map[string]bool{"instances": true, "stored_on": true, "laggards": true, "warnings": true, "catalog_error": true}

// lost lists the values of one JSON document that another lacks or has changed. The other may have more fields.
func lost(path string, before, after any) (differences []string) {
	switch before := before.(type) {
	case map[string]any:
		fields, _ := after.(map[string]any)
		for key, value := range before {
			if !passing[key] {
				differences = append(differences, lost(path+"."+key, value, fields[key])...)
			}
		}
		return differences
	case []any:
		if items, _ := after.([]any); len(items) == len(before) {
			for i := range before {
				differences = append(differences, lost(fmt.Sprint(path, ".", i), before[i], items[i])...)
			}
			return differences
		}
	default:
		if before == after {
			return nil
		}
	}
	return []string{fmt.Sprintf("%s was %v, and is %v", path, before, after)}
}
