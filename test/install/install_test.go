// Package install tests what `make dist` and `forktree new` give somebody who has no checkout.
package install

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A shell runs commands in a folder, which also holds the state of their cluster.
type shell string

func (sh shell) run(t *testing.T, program string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = string(sh), append(os.Environ(), "FORKTREE_HOME="+string(sh)+"/home", "FORKTREE_API=", "FORKTREE_API_TOKEN=")
	said, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, said)
	}
	return string(said)
}

func TestInstalledProgramRunsANewProjectInEachLanguage(t *testing.T) {
	testenv.Tool(t, "dpkg-deb")
	sh, root := shell(t.TempDir()), clustertest.Root(t)
	sh.run(t, "go", "build", "-C", root, "-buildvcs=false", "-o", string(sh)+"/built", "./cmd/forktree")
	sh.run(t, root+"/deploy/package/build.sh", "built", "dist")
	sh.run(t, "sh", "-ec", `(cd dist; sha256sum --check SHA256SUMS)
		dpkg-deb --raw-extract dist/*.deb root
		tar -xf dist/*.tar.gz
		cmp built forktree_*/forktree
		grep -x /etc/forktree/node.env root/DEBIAN/conffiles
		test -x root/DEBIAN/postinst -a -e root/usr/share/forktree/servers.conf`)
	unit := sh.run(t, "cat", "root/usr/lib/systemd/system/forktree.service")
	forktree := filepath.Join(string(sh), "root", regexp.MustCompile(`ExecStart=(\S+)`).FindStringSubmatch(unit)[1])
	sh.runNewProjects(t, forktree)
}

func TestProgramInstalledFromAGitURLNeedsNoCheckout(t *testing.T) {
	sh, root := shell(t.TempDir()), clustertest.Root(t)
	if _, err := os.Stat(root + "/.git"); err != nil {
		t.Skip("this is a source archive, and no repository")
	}
	sh.run(t, "sh", "-ec", `git clone --quiet --depth=1 "file://$1" checkout
		GOBIN=$PWD/bin go install -C checkout -trimpath ./cmd/forktree
		rm -rf checkout`, "sh", root)
	sh.runNewProjects(t, string(sh)+"/bin/forktree")
}

func (sh shell) runNewProjects(t *testing.T, forktree string) {
	processtest.Need(t, "shop-node")
	processtest.Need(t, "shop-java")
	sh.run(t, forktree, "up", "--sites=1", "--nodes-per-site=2", "--standby-mb=256", "--detach")
	t.Cleanup(func() { sh.run(t, forktree, "down") })
	for _, language := range []string{"go", "node", "python", "java"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			const buyer = `Zoë & <b>"Al"`
			sh.run(t, forktree, "new", "--language", language, language)
			if said := sh.run(t, forktree, "deploy", language); strings.Contains(said, "warning") {
				t.Errorf("the deploy said:\n%s", said)
			}
			if got := sh.run(t, forktree, "invoke", language, "--path=/?name="+url.QueryEscape(buyer)); !strings.Contains(got, "Hello, "+buyer+"!") {
				t.Errorf("it answered %q", got)
			}
			if tree := sh.run(t, forktree, "tree", language, "--json"); strings.Contains(tree, `"cold"`) || !strings.Contains(tree, `"mode"`) {
				t.Errorf("it is not cloned: %s", tree)
			}
			// A stalled machine may rightly refuse or delay some requests.
			rehearse := "rehearse --from=10 --to=30 --ramp=1s --for=3s --deadline=10m --max-lost=100 --json " + language
			if said := sh.run(t, forktree, strings.Fields(rehearse)...); !strings.Contains(said, `"wrong":0,`) || strings.Contains(said, `"good":0,`) {
				t.Errorf("the rehearsal said:\n%s", said)
			}
		})
	}
}
