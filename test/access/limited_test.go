package access

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func (u user) client() *client.Client { return client.New(u.token, u.node.ControlURL()) }

func (u user) deploy(fn manifest.Function, module []byte) (err error) {
	clustertest.Eventually(u.t, func() error {
		if _, err = u.client().Deploy(u.t.Context(), fn, module, nil); says(err, inDoubt) || !connect.IsWireError(err) {
			return err
		}
		return nil
	})
	return err
}

func TestLimitedTokenSeesAndReachesNothingOfOtherFunctions(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{"--host=flag.theirs.test=theirs"}})
	root := owner(t, cluster)
	root.run("secret", "set", "mine-key")
	root.run("secret", "set", "theirs-key")
	theirs, module := wasmtest.Checkout(t, 4)
	theirs.Name, theirs.Secrets, theirs.Hosts = "theirs", []string{"theirs-key"}, []string{"*.theirs.test"}
	published := clustertest.Deploy(t, cluster, theirs, module)
	root.run("schedule", "add", "theirs", "2", "--at", time.Now().Add(48*time.Hour).UTC().Format(time.RFC3339), "--for=1h")
	_, err := cluster.Client().Scale(t.Context(), &apiv1.ScaleRequest{Id: "some-id", Function: "theirs", Instances: 1})
	must(t, err)
	var instance string
	clustertest.Eventually(t, func() error {
		tree, err := cluster.Client().Tree(t.Context(), "theirs")
		if len(tree.GetInstances()) == 0 {
			return fmt.Errorf("theirs has no instance: %v", err)
		}
		instance = tree.Instances[0].Id
		return nil
	})

	ci := root.invite("ci", "--role=admin", "--function=mine", "--secret=mine-key")
	mine, _ := wasmtest.Checkout(t, 5)
	mine.Name, mine.Secrets, mine.Env["PASSWORD"] = "mine", []string{"mine-key"}, "in-the-manifest"
	must(t, ci.deploy(mine, module))

	var seen strings.Builder
	for name, e := range expected {
		if e.role == "viewer" || name == "AccessService.Audit" {
			for _, function := range []string{"", "mine"} {
				_, answer := ci.ask(name, function)
				if !strings.Contains(answer, "<html") {
					fmt.Fprintf(&seen, "%s: %s\n", name, strings.ReplaceAll(answer, "\n", " "))
				}
			}
		}
	}
	_, explained := ci.call("FleetService.Explain", fmt.Sprintf(`{"instance":%q}`, instance))
	for line := range strings.Lines(seen.String() + strings.ReplaceAll(explained, instance, "")) {
		for _, sign := range []string{"theirs", published.Snapshot, `"` + instance + `"`} {
			if strings.Contains(line, sign) {
				t.Errorf("%s shows in %s", sign, line)
			}
		}
	}
	for _, args := range [][]string{{"list"}, {"describe", "mine"}, {"secret", "list"}, {"audit"}} {
		if out := ci.run(args...); !strings.Contains(out, "mine") || strings.Contains(out, "theirs") {
			t.Errorf("%v printed:\n%s", args, out)
		}
	}

	refused, err := http.Post(cluster.Nodes[0].GatewayURL()+"/function/theirs/", "application/json", strings.NewReader("{no order"))
	must(t, err)
	refused.Body.Close()
	id := refused.Header.Get("Forktree-Request-Id")
	if out := root.run("request", id); !strings.Contains(out, "theirs") {
		t.Errorf("the request that got %s is:\n%s", refused.Status, out)
	}
	ci.fails("no entry that this token may see", "request", id)

	for what, edit := range map[string]func(*manifest.Function){
		"secret":   func(fn *manifest.Function) { fn.Secrets = []string{"theirs-key"} },
		"host":     func(fn *manifest.Function) { fn.Hosts = []string{"pay.theirs.test"} },
		"call":     func(fn *manifest.Function) { fn.Calls = []string{"theirs"} },
		"function": func(fn *manifest.Function) { fn.Name = "theirs" },
	} {
		fn := mine
		edit(&fn)
		if err := ci.deploy(fn, module); connect.CodeOf(err) != connect.CodePermissionDenied || !says(err, what) {
			t.Errorf("a deploy with another's %s: %v", what, err)
		}
	}

	viewer := root.invite("viewer", "--role=viewer")
	if err := viewer.deploy(mine, module); !says(err, "needs the role deployer") {
		t.Errorf("a viewer's deploy: %v", err)
	}
	for u, shown := range map[user]bool{ci: true, viewer: false} {
		if out := u.run("describe", "mine", "--json"); strings.Contains(out, "in-the-manifest") != shown {
			t.Errorf("whether env's values are shown should be %v in %s", shown, out)
		}
	}
}

func TestRevokingEndsOpenCallsAndDashboards(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	root, other := owner(t, cluster), cluster.Nodes[1]
	ci, browser := root.invite("ci", "--role=deployer").at(other), user{t, other, ""}
	link := func() string { return strings.TrimPrefix(strings.TrimSpace(ci.run("dashboard")), other.ControlURL()) }
	jar, err := cookiejar.New(nil)
	must(t, err)
	open := func(path string, want int) {
		t.Helper()
		if status, answer := browser.send(jar, http.MethodGet, path, "", ""); status != want {
			t.Errorf("GET %s: %d %.100q; want %d", path, status, answer, want)
		}
	}
	open(link(), http.StatusOK)
	open("/dashboard/status", http.StatusOK)

	upload, err := net.Dial("tcp", other.ControlAddr)
	must(t, err)
	defer upload.Close()
	_, err = fmt.Fprintf(upload, "POST /uploads HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\npart", ci.token)
	must(t, err)
	unused := link()

	root.fails("already", "token", "create", "ci", "--role=admin")
	root.run("token", "revoke", "ci")
	must(t, upload.SetReadDeadline(time.Now().Add(2*time.Minute)))
	if answer, err := io.ReadAll(upload); says(err, "timeout") || strings.Contains(string(answer), "200 OK") {
		t.Fatalf("the upload went on: %q, %v", answer, err)
	}
	clustertest.Eventually(t, func() error {
		if _, err := ci.try("list"); !says(err, "the token ci is revoked") {
			return fmt.Errorf("list: %v", err)
		}
		return nil
	})
	open("/dashboard/status", http.StatusUnauthorized)

	root.invite("ci", "--role=admin").run("list") // a new token of that name revives nothing
	ci.fails("refused the API token", "list")
	open("/dashboard/status", http.StatusUnauthorized)
	open(unused, http.StatusUnauthorized)
}
