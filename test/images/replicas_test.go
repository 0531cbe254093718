package images_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// introducer answers with what it is and has.
const introducer = `
import http.server, json, os, socket
drawn = os.urandom(8).hex()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps({
            "Host": socket.gethostname(), "PID": os.getpid(), "Drawn": drawn,
            "Variable": os.environ["KEY"], "File": open("/run/secrets/key").read(),
            "Agents": [line for line in open("/proc/self/maps") if "forktree" in line] + [v for v in os.environ if v == "LD_PRELOAD"],
        }).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
assert os.environ["KEY"] != "wrong", "the database has refused the key"
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
`

type introduction struct {
	Host, Drawn, Variable, File string
	PID                         int
	Agents                      []string
}

func introduce(node *local.Node, function string) (said introduction, instance string, err error) {
	body, instance, err := get(node.GatewayURL() + "/function/" + function + "/")
	if err == nil {
		err = json.Unmarshal([]byte(body), &said)
	}
	return said, instance, err
}

// withoutCRIU returns a forktree program that runs in a mount namespace of its own, where CRIU is no program.
func withoutCRIU(t *testing.T) string {
	script := filepath.Join(t.TempDir(), "forktree")
	text := fmt.Sprintf("#!/bin/sh\nexec %s --mount sh -ec 'mount --bind /dev/null %s; exec %s \"$@\"' sh \"$@\"\n",
		testenv.Tool(t, "unshare"), testenv.Tool(t, "criu"), clustertest.Binary(t))
	must(t, os.WriteFile(script, []byte(text), 0o755))
	return script
}

func TestReplicasRunOnNodesWithoutCRIU(t *testing.T) {
	const common = "runtime: process\ncommand: [python3, server.py]\nport: 8080\nready: /\nsecrets: [key]\nsecret_env: {KEY: key}\n"
	u := newUser(t, local.Config{Sites: []int{2}, Binary: withoutCRIU(t)})
	setKey := func(value string) {
		_, err := u.try(t, value, "secret", "set", "key")
		must(t, err)
	}
	setKey("first")
	plain, packed, cloned := project(t, "name: folder\n"+common), project(t, "name: image\nimage: shop.tar\n"+common),
		project(t, "name: cloned\nclone: true\n"+common)
	writeFile(t, plain+"/server.py", introducer)
	img := newImage(t, v1.Config{WorkingDir: "/app", User: "65534"}, packages(t, "python3"), folder(t, plain, "/app", 65534))
	must(t, tarball.WriteToFile(packed+"/shop.tar", nil, img))
	mustContain(t, u.fails(t, "deploy", cloned), "install CRIU")
	u.run(t, "deploy", plain)
	u.run(t, "deploy", packed)
	must(t, os.Remove(packed+"/shop.tar"))
	functions := []string{"folder", "image"}

	for _, function := range functions {
		u.scale(t, function, 2, "", "s0-n0", "s0-n1")
		seen := map[string]introduction{}
		clustertest.Eventually(t, func() error {
			for _, node := range u.Nodes {
				said, instance, err := introduce(node, function)
				must(t, err)
				seen[instance] = said
			}
			if len(seen) < 2 {
				return fmt.Errorf("only %d instance of %s has answered", len(seen), function)
			}
			return nil
		})
		hosts, drawn := map[string]bool{}, map[string]bool{}
		for _, said := range seen {
			hosts[said.Host], drawn[said.Drawn] = true, true
			if !strings.HasPrefix(said.Host, function+"-") || len(said.Agents) > 0 || said.Variable != "first" || said.File != "first" {
				t.Errorf("a replica of %s says %+v", function, said)
			}
		}
		if len(hosts) < len(seen) || len(drawn) < len(seen) {
			t.Errorf("replicas of %s are alike: %+v", function, seen)
		}
		for _, in := range u.instances(t, function) {
			if in.Mode != "cold" {
				t.Errorf("an instance of %s has the mode %q", function, in.Mode)
			}
		}
	}

	awaitSecrets := func(variable, file string) {
		t.Helper()
		for _, function := range functions {
			clustertest.Eventually(t, func() error {
				for _, node := range u.Nodes {
					if said, _, err := introduce(node, function); err != nil || said.Variable != variable || said.File != file {
						return fmt.Errorf("%s says %+v (%v)", function, said, err)
					}
				}
				return nil
			})
		}
	}
	setKey("second")
	awaitSecrets("second", "second")

	// A value with which the server cannot start leaves the revision as it is, for new replicas too.
	setKey("wrong")
	for _, function := range functions {
		u.scale(t, function, 4, "")
	}
	awaitSecrets("second", "wrong")
}
