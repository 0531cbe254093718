package cli

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

func TestTheExamplesWorkAwayFromTheRepository(t *testing.T) {
	t.Chdir(t.TempDir())
	if hint := firstDeploy(); strings.Contains(hint, "examples/") {
		t.Errorf("in an empty folder the hint is %q", hint)
	}
	for _, want := range []int{0, exitFailed} { // the second would overwrite the first
		root := Root()
		root.SetOut(t.Output())
		root.SetErr(t.Output())
		root.SetArgs([]string{"examples", "tour"})
		if status := execute(t.Context(), root); status != want {
			t.Fatalf("it exits with %d; want %d", status, want)
		}
	}
	t.Chdir("tour")
	for _, name := range []string{"checkout", "checkout-node", "checkout-java", "boxoffice"} {
		if _, err := manifest.Load("examples/" + name); err != nil {
			t.Error(err)
		}
	}
	if info, err := os.Stat("examples/boxoffice/database.sh"); err != nil || info.Mode()&0o100 == 0 {
		t.Errorf("the database's script cannot be run: %v", err)
	}
	// This resolves every import and embed, and compiles nothing.
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "-tags=orders,ticker,afterfunc", "./examples/...")
	list.Env = append(list.Environ(), "GOOS=wasip1", "GOARCH=wasm")
	if output, err := list.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestDescribeAndListShowHostsAndCloning(t *testing.T) {
	cloned := manifest.NewCloned("shop")
	cloned.Hosts, cloned.AllowHosts = []string{"shop.example.com"}, []string{"db:5432", "pay.example.com"}
	cloned.Clone.WarmupHosts, cloned.Clone.MaxAge = []string{"db:5432"}, time.Hour
	expect := func(print func(*strings.Builder) error, wanted ...string) {
		t.Helper()
		var out strings.Builder
		err := print(&out)
		for _, want := range wanted {
			if err != nil || !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
				t.Errorf("%q is not in\n%s(%v)", want, &out, err)
			}
		}
	}
	expect(func(w *strings.Builder) error { return summary{Manifest: cloned}.print(w) },
		"Hosts: shop.example.com", "May call: db:5432, pay.example.com", "Cloned: yes; max_age 1h0m0s; warmup_hosts db:5432")
	expect(func(w *strings.Builder) error { return summary{Manifest: manifest.New("plain")}.print(w) }, "Cloned: no")
	expect(func(w *strings.Builder) error { return printList(w, []summary{{Manifest: cloned}}) }, "URL HOSTS", "shop.example.com")
}
