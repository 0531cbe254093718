// Package images_test deploys container images, from a real registry and from files.
// It makes them from Debian's packages, and needs root and CRIU.
package images_test

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"golang.org/x/crypto/bcrypt"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/debimage"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustContain(t testing.TB, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Fatalf("%q is missing from:\n%s", part, text)
		}
	}
}

func freePort(t testing.TB) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	return listener.Addr().(*net.TCPAddr).Port
}

func writeFile(t testing.TB, path, text string) {
	t.Helper()
	must(t, os.WriteFile(path, []byte(text), 0o644))
}

// A registry is Docker's own, and asks for a password.
type registry struct {
	address string
	login   string // a folder with Docker's credential file
	process *exec.Cmd
}

const registryUser, registryPassword = "builder", "a registry's password"

func startRegistry(t testing.TB) *registry {
	dir := t.TempDir()
	r := &registry{address: fmt.Sprint("127.0.0.1:", freePort(t)), login: dir}
	hash, err := bcrypt.GenerateFromPassword([]byte(registryPassword), bcrypt.MinCost)
	must(t, err)
	writeFile(t, dir+"/htpasswd", registryUser+":"+string(hash))
	writeFile(t, dir+"/config.json", fmt.Sprintf(`{"auths": {%q: {"auth": %q}}}`, r.address, base64.StdEncoding.EncodeToString([]byte(registryUser+":"+registryPassword))))
	writeFile(t, dir+"/registry.yaml", fmt.Sprintf(
		"version: 0.1\nstorage: {filesystem: {rootdirectory: %s}}\nhttp: {addr: %q}\nauth: {htpasswd: {realm: test, path: %[1]s/htpasswd}}\n", dir, r.address))
	r.process = exec.Command(testenv.Tool(t, "docker-registry"), "serve", dir+"/registry.yaml")
	r.process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must(t, r.process.Start())
	t.Cleanup(r.stop)
	clustertest.Eventually(t, func() error {
		conn, err := net.Dial("tcp", r.address)
		if err == nil {
			conn.Close()
		}
		return err
	})
	return r
}

func (r *registry) stop() {
	r.process.Process.Kill()
	r.process.Wait()
}

// push returns the image's reference.
func (r *registry) push(t testing.TB, tag string, img v1.Image) string {
	t.Helper()
	ref, err := name.ParseReference(r.address + "/" + tag)
	must(t, err)
	must(t, remote.Write(ref, img, remote.WithAuth(&authn.Basic{Username: registryUser, Password: registryPassword})))
	return ref.String()
}

func packages(t testing.TB, names ...string) v1.Layer {
	t.Helper()
	testenv.Need(t, debimage.Installed(names...), fmt.Sprint("Debian's packages ", names))
	layer, err := debimage.Packages(names...)
	must(t, err)
	return layer
}

func folder(t testing.TB, dir, at string, owner int) v1.Layer {
	t.Helper()
	layer, err := debimage.Folder(dir, at, owner)
	must(t, err)
	return layer
}

func newImage(t testing.TB, config v1.Config, layers ...v1.Layer) v1.Image {
	t.Helper()
	img, err := debimage.New(config, layers...)
	must(t, err)
	return img
}

// A user has a cluster, and a terminal.
type user struct {
	*local.Cluster
	env []string
}

// newUser's nodes copy nothing ahead, so that a fork to a new node has a mode.
func newUser(t testing.TB, config local.Config) user {
	config.Args = append(config.Args, "--reserve-mb=0")
	return newUserWithStandby(t, config)
}

func newUserWithStandby(t testing.TB, config local.Config) user {
	processtest.Need(t, "")
	cluster := clustertest.Start(t, config)
	return user{cluster, []string{"FORKTREE_HOME=" + cluster.Home(), "DOCKER_CONFIG=" + t.TempDir()}}
}

func (u user) loggedIn(r *registry) user {
	return user{u.Cluster, []string{u.env[0], "DOCKER_CONFIG=" + r.login}}
}

func (u user) try(t testing.TB, input string, args ...string) (string, error) {
	cmd := exec.Command(clustertest.Binary(t), args...)
	cmd.Env, cmd.Stdin = append(os.Environ(), u.env...), strings.NewReader(input)
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func (u user) run(t testing.TB, args ...string) string {
	t.Helper()
	said, err := u.try(t, "", args...)
	if err != nil {
		t.Fatalf("forktree %v: %v\n%s", args, err, said)
	}
	return said
}

func (u user) fails(t testing.TB, args ...string) string {
	t.Helper()
	said, err := u.try(t, "", args...)
	if err == nil {
		t.Fatalf("forktree %v has worked:\n%s", args, said)
	}
	return said
}

// project returns a folder with nothing but a manifest.
func project(t testing.TB, text string) string {
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, manifest.FileName), text)
	return dir
}

func (u user) function(t testing.TB, name string) *apiv1.Function {
	t.Helper()
	all, err := u.Client().Functions(t.Context())
	must(t, err)
	for _, fn := range all {
		if fn.Name == name {
			return fn
		}
	}
	t.Fatal("no function is named ", name)
	return nil
}

func (u user) scale(t testing.TB, function string, instances int, mode string, nodes ...string) {
	t.Helper()
	request := trial.Hold(function, instances, nodes...)
	request.Mode = mode
	result, err := u.Client().Scale(t.Context(), request)
	if err != nil || result.Outcome != apiv1.OutcomeReady {
		t.Fatalf("scaling %s to %d on %v: %v, %v", function, instances, nodes, result, err)
	}
}

func (u user) instances(t testing.TB, function string) []*apiv1.Instance {
	t.Helper()
	tree, err := u.Client().Tree(t.Context(), function)
	must(t, err)
	return tree.Instances
}

// get returns a body that came with status 200, and the instance that gave it. It asks
// again only after a refusal, which a busy machine can always cause.
func get(url string) (body, instance string, err error) {
	for until := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		response, err := http.Get(url)
		if err != nil {
			return "", "", err
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode == http.StatusTooManyRequests && time.Now().Before(until) {
			continue
		}
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s: %.500s", url, response.Status, text)
		}
		return string(text), response.Header.Get("Forktree-Instance"), err
	}
}
