// Package kube tests the image and the chart on a real Kubernetes, which cluster.sh makes for each test.
package kube

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/debimage"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	folderVariable = "FORKTREE_TEST_KUBERNETES"
	image          = "example.test/forktree:test"
	// patience only matters to a test that is going to fail.
	patience = "--timeout=8m"
)

var machines = []string{"m1", "m2", "m3"}

// A cluster is a Kubernetes, seen from inside its namespaces.
type cluster struct {
	testing.TB
	dir string
}

// enter runs a test or benchmark again beside a Kubernetes of its own, and returns nil. In that process it returns the cluster.
func enter(t testing.TB) *cluster {
	if dir := os.Getenv(folderVariable); dir != "" {
		t.Setenv("FORKTREE_HOME", dir+"/home")
		return &cluster{t, dir}
	}
	_, err := os.Stat("/sys/fs/cgroup/memory")
	testenv.Need(t, os.Getuid() == 0 && err == nil, "root, and cgroups version 1")
	for _, tool := range strings.Fields("kube-apiserver kube-proxy kubelet kubectl helm containerd runc etcd dnsmasq busybox nft openssl node") {
		testenv.Tool(t, tool)
	}
	testenv.Need(t, debimage.Installed("criu", "curl", "jq", "containernetworking-plugins"), "Debian's criu, curl, jq and containernetworking-plugins")
	nodejs, err := debimage.PackageOf("node")
	testenv.Need(t, err == nil, "Node.js from a Debian package")

	// The paths of sockets must be short.
	dir, err := os.MkdirTemp("", "kube")
	c := &cluster{t, dir}
	c.must(err)
	defer os.RemoveAll(dir)
	c.run("go", "run", "../../deploy/package/image", clustertest.Binary(t), image, dir+"/image.tar", nodejs)

	which := []string{"-test.run=^" + t.Name() + "$", "-test.v"}
	if _, benchmark := t.(*testing.B); benchmark {
		which = []string{"-test.run=^$", "-test.bench=^" + t.Name() + "$", "-test.benchtime=" + flag.Lookup("test.benchtime").Value.String()}
	}
	cmd := exec.Command("./cluster.sh", slices.Concat([]string{dir, dir + "/image.tar", os.Args[0], "-test.timeout=15m"}, which)...)
	cmd.Env = append(os.Environ(), folderVariable+"="+dir, "PATH="+filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH")+":/usr/sbin:/sbin")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stdout
	err = cmd.Run()
	c.run("cp", "-r", dir+"/logs", t.ArtifactDir())
	c.must(err)
	return nil
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) mustContain(text string, parts ...string) {
	c.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			c.Errorf("no %q in:\n%s", part, text)
		}
	}
}

// try returns a command's standard output.
func (c *cluster) try(input, program string, args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", cmd, err, out, &complaints)
	}
	return strings.TrimSpace(string(out)), err
}

func (c *cluster) run(program string, args ...string) string {
	c.Helper()
	out, err := c.try("", program, args...)
	c.must(err)
	return out
}

// await repeats a command until it succeeds, and prints a text.
func (c *cluster) await(text, program string, args ...string) (out string) {
	c.Helper()
	clustertest.Eventually(c, func() (err error) {
		if out, err = c.try("", program, args...); err == nil && !strings.Contains(out, text) {
			err = fmt.Errorf("no %q from %s %v:\n%s", text, program, args, out)
		}
		if err != nil {
			time.Sleep(500 * time.Millisecond) // each try is a process
		}
		return err
	})
	return out
}

// scale repeats the command only if no node answered its ping within 4 s, as on crowded cores. Nothing has then been asked of any.
func (c *cluster) scale(args ...string) {
	c.Helper()
	clustertest.Eventually(c, func() error {
		_, err := c.try("", "forktree", append([]string{"scale"}, args...)...)
		if err == nil || !regexp.MustCompile(client.ErrUnreachable.Error()+` \(.*deadline.exceeded`).MatchString(err.Error()) {
			c.must(err)
			return nil
		}
		c.Log(err)
		return err
	})
}

// apply takes a file of testdata, and pairs of a word in it and what to put there.
func (c *cluster) apply(file string, replacements ...string) {
	c.Helper()
	objects, err := os.ReadFile("testdata/" + file)
	c.must(err)
	_, err = c.try(strings.NewReplacer(replacements...).Replace(string(objects)), "kubectl", "apply", "--filename=-")
	c.must(err)
}

func (c *cluster) get(object, path string) string {
	c.Helper()
	return c.run("kubectl", "get", object, "--output=jsonpath={"+path+"}")
}

// install does what docs/kubernetes.md says, for a release named shop, and logs in. Each value is for helm's --set.
func (c *cluster) install(values ...string) {
	c.Helper()
	for i := range 3 {
		folder := fmt.Sprint(c.dir, "/volume-", i)
		c.must(os.Mkdir(folder, 0o755))
		c.apply("volume.yaml", "NUMBER", fmt.Sprint(i), "FOLDER", folder)
	}
	token := c.dir + "/join-token"
	c.must(os.WriteFile(token, []byte(c.run("forktree", "token", "new")), 0o600))
	c.run("kubectl", "create", "secret", "generic", "forktree", "--from-file="+token)
	// All pods share the cores and the memory of one machine, which may be small.
	for _, kind := range []string{"voters", "nodes"} {
		values = append(values, kind+".resources.requests.cpu=10m", kind+".resources.requests.memory=100Mi")
	}
	c.helm("install", append(values, "image="+image)...)
	c.Setenv("FORKTREE_API", "https://"+c.get("service/shop-control", ".spec.clusterIP")+":7701")
	c.Setenv("FORKTREE_API_TOKEN", c.run("forktree", "token", "api", "--token-file", token))
	c.awaitWell()
}

func (c *cluster) helm(action string, values ...string) {
	c.Helper()
	args := []string{action, "shop", "../../deploy/chart", "--set=" + strings.Join(values, ",")}
	if action == "upgrade" {
		args = append(args, "--reuse-values")
	}
	c.run("helm", args...)
	c.run("kubectl", "rollout", "status", patience, "statefulset/shop-voter", "daemonset/shop-node")
}

// awaitWell returns the site of each member, once `forktree status` succeeds.
func (c *cluster) awaitWell() map[string]string {
	c.Helper()
	table, _, _ := strings.Cut(c.await("", "forktree", "status"), "\n\n")
	sites := map[string]string{}
	for _, row := range strings.Split(table, "\n")[1:] {
		sites[strings.Fields(row)[0]] = strings.Fields(row)[1]
	}
	return sites
}

func (c *cluster) mustHaveNoRestarts() {
	c.Helper()
	if counts := c.get("pods", "..restartCount"); strings.Trim(counts, "0 ") != "" {
		c.Errorf("the containers have restarted so often: %s", counts)
	}
}

// signal reaches a node's own process, as a fault of its machine would.
func (c *cluster) signal(node string, signal syscall.Signal) {
	c.Helper()
	lines, _ := filepath.Glob("/proc/[0-9]*/cmdline") // only this cluster's processes are there
	for _, file := range lines {
		var pid int
		if line, _ := os.ReadFile(file); bytes.HasPrefix(line, []byte("forktree\x00node\x00")) && bytes.Contains(line, []byte("--name="+node+"\x00")) {
			fmt.Sscanf(file, "/proc/%d/", &pid)
			c.must(syscall.Kill(pid, signal))
			return
		}
	}
	c.Fatalf("%s has no process", node)
}
