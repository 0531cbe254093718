package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// withLibraries builds a function that uses other people's libraries.
func withLibraries(t *testing.T, name string) []byte {
	module, err := wasm.Build(t.Context(), filepath.Join("testdata", "libraries", name), manifest.New(name))
	must(t, err)
	return module
}

func TestRepeatingIDsRefuseADeploy(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 2)
	module := withLibraries(t, "ids")
	const plain = "name: ids\nclone: true\nmodule: module.wasm\ndeadline: 5s\n"
	const libraries = `shared_generators: ["github.com/rs/xid", "github.com/oklog/ulid", "github.com/google/uuid.EnableRandPool"]`
	sh.fails(libraries, "deploy", sh.function(plain, module), "--env", "ID=uuid") // the sample reaches none of them
	const settings = plain + libraries + "\n"
	folder := sh.function(settings, module)

	for _, generator := range []string{"xid", "ulid", "pooled uuid"} {
		_, said := sh.exits(1, "deploy", folder, "--env", "ID="+generator)
		mustContain(t, said, `the field "order_id" of the answer`, "crypto/rand", "repeating_ids: [order_id]", "GET /")
	}
	deploy := func(folder, generator string) (ofIDs []string) {
		var published struct{ Warnings []string }
		answer, said := sh.exits(0, "deploy", folder, "--env", "ID="+generator, "--wait", "0", "--json")
		decode(t, answer, &published)
		mustContain(t, said, published.Warnings...)
		mustContain(t, strings.Join(published.Warnings, "\n"), "os.Hostname") // xid reads it as it starts
		return published.Warnings[1:]
	}
	for _, generator := range []string{"uuid", "uuid v7", "secure ulid", "crypto/rand", "math/rand", "own source", "constant seed"} {
		if warnings := deploy(folder, generator); len(warnings) > 0 {
			t.Errorf("%s: %q", generator, warnings)
		}
	}
	mustContain(t, strings.Join(deploy(folder, "uuid v1"), "\n"), "order_id")
	if warnings := deploy(sh.function(settings+"repeating_ids: [order_id]\n", module), "xid"); len(warnings) > 0 {
		t.Errorf("once it was listed: %q", warnings)
	}

	t.Run("in calls", func(t *testing.T) {
		sh := sh.in(t)
		sh.setSecret("db", startDatabase(t, nil).address)
		payments := httptest.NewServer(http.NotFoundHandler())
		defer payments.Close()
		host := payments.Listener.Addr().String()
		undeclared := settings + fmt.Sprintf("databases: [db]\nallow_hosts: [%q]\n", host)
		_, said := sh.exits(1, "deploy", sh.function(undeclared, module), "--env", "ID=pooled uuid", "--env", "STORE=1")
		mustContain(t, said, "warmup_hosts: [db]", "repeating_ids: [db]") // in one refusal
		folder := sh.function(strings.Replace(undeclared, "clone: true", fmt.Sprintf("clone: {warmup_hosts: [db, %q], max_age: 1h}", host), 1), module)
		for env, field := range map[string]string{"STORE=1": "db", "PAY=" + payments.URL: "reference"} {
			sh.fails("repeating_ids: ["+field+"]", "deploy", folder, "--env", "ID=pooled uuid", "--env", env)
			sh.run("deploy", folder, "--env", "ID=uuid", "--env", env, "--wait", "0")
		}
	})
}

func TestFrameworksDeployUnchanged(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	up, _ := sh.up(1, 2)
	folder := sh.function("name: shop\nclone: true\nmodule: module.wasm\nquota: 1\ndeadline: 5s\nwarmup_timeout: 10m\nsample: {path: /seats/A1}\n", withLibraries(t, "frameworks"))
	for _, name := range []string{"chi", "gin", "echo"} {
		sh.run("deploy", folder, "--name", name, "--env", "FRAMEWORK="+name)
		base := up.Gateways[0] + "/function/" + name
		for path, want := range map[string]int{"/panic": http.StatusInternalServerError, "/nothing": http.StatusNotFound} {
			if response, body := clustertest.Get(t, base+path); response.StatusCode != want {
				t.Errorf("%s: %s gave %d: %s", name, path, response.StatusCode, body)
			}
		}
		seen := map[string]bool{"": true}
		for range 3 {
			request, _ := http.NewRequest("GET", base+"/seats/B7", nil)
			request.Header.Set("Origin", "https://tickets.example")
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			var got struct {
				Seat, Client string
				RequestID    string `json:"request_id"`
			}
			must(t, json.NewDecoder(response.Body).Decode(&got))
			response.Body.Close()
			if got.Seat != "B7" || !strings.HasPrefix(got.Client, "127.0.0.1") || seen[got.RequestID] || !response.Uncompressed || response.Header.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("%s: got %+v, with %v", name, got, response.Header)
			}
			seen[got.RequestID] = true
		}
	}
}
