package images_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/debimage"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func layer(t testing.TB, write func(*tar.Writer) error) v1.Layer {
	t.Helper()
	made, err := debimage.Layer(write)
	must(t, err)
	return made
}

// site returns an image that serves a page, and whatever else its layers have in /www.
func site(t testing.TB, page string, layers ...v1.Layer) v1.Image {
	top := layer(t, func(out *tar.Writer) error { return debimage.AddText(out, "www/index.html", page) })
	return newImage(t, v1.Config{Entrypoint: []string{"busybox", "httpd"}, Cmd: []string{"-f", "-p", "80"}, WorkingDir: "/www", ExposedPorts: exposing(80)},
		slices.Concat([]v1.Layer{packages(t, "busybox-static")}, layers, []v1.Layer{top})...)
}

func noise(size int) string {
	text := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(text)
	return string(text)
}

func (u user) mustServe(t testing.TB, node *local.Node, path, want string) {
	t.Helper()
	if got, _, err := get(node.GatewayURL() + "/function/" + path); err != nil || got != want {
		t.Fatalf("%s: got %.100q, want %.100q (%v)", path, got, want, err)
	}
}

func TestPublishedImageNeedsItsRegistryNoMore(t *testing.T) {
	t.Parallel()
	r, stranger := startRegistry(t), newUser(t, local.Config{Sites: []int{3}})
	u := stranger.loggedIn(r)
	img := site(t, "first")
	reference := r.push(t, "shops/site:latest", img)
	mustContain(t, stranger.fails(t, "deploy", "--image", reference), "docker login "+r.address)
	mustContain(t, u.fails(t, "deploy", "--image", reference+"-typo"), "MANIFEST_UNKNOWN")
	mustContain(t, u.run(t, "deploy", "--image", reference), "pulling "+reference)

	digest, err := img.Digest()
	must(t, err)
	pinned := reference + "@" + digest.String()
	mustContain(t, u.run(t, "describe", "site"), pinned)
	r.push(t, "shops/site:latest", site(t, "second"))
	u.run(t, "deploy", "--image", pinned, "--name", "pinned")
	u.mustServe(t, u.Nodes[0], "pinned/", "first")

	r.stop()
	clustertest.Restart(t, u.Nodes...)
	u.scale(t, "site", 3, "", "s0-n0", "s0-n1", "s0-n2")
	for _, node := range u.Nodes {
		u.mustServe(t, node, "site/", "first")
	}
	if found, _ := exec.Command("grep", "-rlF", registryPassword, u.Home()).Output(); len(found) > 0 {
		t.Errorf("the registry's password is in %s", found)
	}
}

func TestImageFollowsItsSecrets(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{Sites: []int{2}})
	dir := project(t, `name: site
clone: true
image: site.tar
command: [busybox, sh, -c, 'printf %s "$KEY" >> variable; busybox ln -s /run/secrets/key file; exec busybox httpd -f']
secrets: [key]
secret_env: {KEY: key}
`)
	must(t, tarball.WriteToFile(dir+"/site.tar", nil, site(t, "page")))
	for i, value := range []string{"the first value", "the second value"} {
		_, err := u.try(t, value, "secret", "set", "key")
		if must(t, err); i == 0 {
			u.run(t, "deploy", dir)
			must(t, os.Remove(dir+"/site.tar"))
		}
		clustertest.Eventually(t, func() error {
			if got, _, err := get(u.Gateways()[0] + "/function/site/variable"); got != value {
				return fmt.Errorf("the variable is %q (%v)", got, err)
			}
			return nil
		})
		u.mustServe(t, u.Nodes[0], "site/file", value)
	}
}

func TestImageIsDeployedFromFiles(t *testing.T) {
	t.Parallel()
	u, dir := newUser(t, local.Config{Sites: []int{2}}), project(t, "name: site\nclone: true\nimage: oci:layout:blue\n")

	// One name is an index, in which this machine's image follows another processor's.
	images, err := layout.Write(dir+"/layout", empty.Index)
	must(t, err)
	named := func(name string) layout.Option {
		return layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": name})
	}
	must(t, images.AppendImage(site(t, "green"), named("green")))
	must(t, images.AppendIndex(mutate.AppendManifests(empty.Index,
		mutate.IndexAddendum{Add: site(t, "foreign"), Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: "s390x"}}},
		mutate.IndexAddendum{Add: site(t, "blue")}), named("blue")))
	must(t, exec.Command("tar", "-C", dir+"/layout", "-cf", dir+"/layout.tar", ".").Run())
	var saved bytes.Buffer
	zipped := gzip.NewWriter(&saved)
	must(t, tarball.Write(name.MustParseReference("site:red"), site(t, "red"), zipped))
	must(t, zipped.Close())
	writeFile(t, dir+"/saved.tgz", saved.String())

	for _, c := range []struct {
		page string
		args []string
	}{
		{"blue", nil},
		{"green", []string{"--image", "oci-archive:" + dir + "/layout.tar:green"}},
		{"red", []string{"--image", dir + "/saved.tgz"}},
	} {
		u.run(t, append([]string{"deploy", dir}, c.args...)...)
		u.mustServe(t, u.Nodes[0], "site/", c.page)
	}
	mustContain(t, u.fails(t, "deploy", dir, "--image", dir+"/layout"), "2 images", "green")
	mustContain(t, u.fails(t, "deploy", dir, "--image", dir+"/forktree.yaml"), "neither an OCI layout nor an archive")

	built := project(t, fmt.Sprintf("name: built\nclone: true\nbuild: echo step one; cp %s/saved.tgz .\nimage: saved.tgz\n", dir))
	mustContain(t, u.run(t, "deploy", built), "step one")

	blobs, _ := filepath.Glob(dir + "/layout/blobs/sha256/*")
	for _, blob := range blobs {
		if content, _ := os.ReadFile(blob); bytes.HasPrefix(content, []byte("\x1f\x8b")) {
			other, err := layer(t, func(*tar.Writer) error { return nil }).Compressed()
			must(t, err)
			content, _ = io.ReadAll(other)
			writeFile(t, blob, string(content))
		}
	}
	mustContain(t, u.fails(t, "deploy", dir), "does not match its digest")

	hostile, err := debimage.Archive(site(t, "hostile", layer(t, func(out *tar.Writer) error { return debimage.AddText(out, "../.."+dir+"/escaped", "") })))
	must(t, err)
	writeFile(t, dir+"/hostile.tar", string(hostile))
	mustContain(t, u.fails(t, "deploy", dir, "--image", dir+"/hostile.tar"), "layer 2 of 3", "escapes")
	u.mustServe(t, u.Nodes[0], "site/", "red")
}

func TestLargeImageIsDeployedAndItsNextRevisionSharesItsFiles(t *testing.T) {
	t.Parallel()
	const size, pieceSize = 280 << 20, 50_000
	u, content := newUser(t, local.Config{Sites: []int{4}}), noise(size)
	// Half is one file, and half is small ones, which a new file among them must not shift.
	large := layer(t, func(out *tar.Writer) error {
		err := debimage.AddText(out, "www/whole", content[:size/2])
		for at := size / 2; at < size && err == nil; at += pieceSize {
			err = debimage.AddText(out, fmt.Sprint("www/piece-", at), content[at:min(at+pieceSize, size)])
		}
		return err
	})
	deploy := func(page string) string {
		file := filepath.Join(t.TempDir(), "large.tar")
		must(t, tarball.WriteToFile(file, nil, site(t, page, large)))
		defer os.Remove(file)
		return u.run(t, "deploy", "--image", file, "--wait", "2m")
	}
	mustContain(t, deploy("first"), "uploading")
	u.scale(t, "large", 4, "full", "s0-n0", "s0-n1", "s0-n2", "s0-n3")
	before := u.received(t)
	deploy("the second, which is longer")

	for _, node := range u.Nodes {
		u.mustServe(t, node, "large/", "the second, which is longer")
		u.mustServe(t, node, fmt.Sprint("large/piece-", size/2+pieceSize), content[size/2+pieceSize:][:pieceSize])
	}
	u.expectReceived(t, before, size/10)
}

// received returns the bytes of chunks that each node has been sent, those of patches included.
func (u user) received(t *testing.T) []int64 {
	totals := make([]int64, len(u.Nodes))
	for i, node := range u.Nodes {
		status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
		must(t, err)
		for _, traffic := range status.Depot.Traffic {
			totals[i] += traffic.ReceivedBytes
		}
	}
	return totals
}

// expectReceived checks that every node but the one that deployed has been sent something since, and none too much.
func (u user) expectReceived(t *testing.T, before []int64, most int64) {
	t.Helper()
	since := u.received(t)
	for i := range since {
		since[i] -= before[i]
	}
	slices.Sort(since)
	if t.Log("the nodes received", since); since[1] == 0 || slices.Max(since) > most {
		t.Errorf("that should be only what they lacked, which is under %d bytes", most)
	}
}

func TestFunctionsShareTheLayersThatTheirImagesHaveInCommon(t *testing.T) {
	t.Parallel()
	const size = 40 << 20
	u := newUserWithStandby(t, local.Config{Sites: []int{4}})
	common := layer(t, func(out *tar.Writer) error { return debimage.AddText(out, "www/whole", noise(size)) })
	var before []int64
	for _, name := range []string{"first", "second"} {
		before = u.received(t)
		file := filepath.Join(t.TempDir(), name+".tar")
		must(t, tarball.WriteToFile(file, nil, site(t, name, common)))
		u.run(t, "deploy", "--image", file)
		id := u.function(t, name).Snapshot
		for _, node := range u.Nodes {
			clustertest.Eventually(t, func() error {
				status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
				if !slices.ContainsFunc(status.GetImages(), func(i *apiv1.Image) bool { return i.Snapshot == id && i.Whole }) {
					return fmt.Errorf("%s does not have %s on standby (%v)", node.Name, name, err)
				}
				return nil
			})
		}
	}
	u.expectReceived(t, before, size/10)
	u.scale(t, "second", 4, "full", "s0-n0", "s0-n1", "s0-n2", "s0-n3")
	for _, node := range u.Nodes {
		u.mustServe(t, node, "second/", "second")
	}
}
