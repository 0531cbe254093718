// Image packs a built forktree into a container image, as `docker save` would write it. It needs no daemon and no
// registry: the other files are those of the Debian packages that this machine has installed.
//
//	go run ./deploy/package/image PROGRAM TAG FILE [PACKAGE...]
package main

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/forktree/forktree/internal/lab/debimage"
	"github.com/forktree/forktree/internal/runtime/process/criu/shim"
)

// The chart's scripts use curl and jq.
var base = append([]string{"criu", "libgcc-s1", "netbase", "curl", "jq"}, debimage.Shell...)

func main() {
	err := errors.New("usage: image PROGRAM TAG FILE [PACKAGE...]")
	if len(os.Args) >= 4 {
		err = build(os.Args[1], os.Args[2], os.Args[3], append(base, os.Args[4:]...))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "image:", err)
		os.Exit(1)
	}
}

func build(program, tag, file string, packages []string) error {
	reference, err := name.NewTag(tag)
	if err != nil {
		return err
	}
	packages, err = debimage.WithDependencies(append(packages, "ca-certificates"))
	if err != nil {
		return fmt.Errorf("%w; the image is made from this machine's Debian packages, so install it", err)
	}
	system, err := debimage.Packages(packages...)
	if err != nil {
		return err
	}
	files, err := ownFiles(program, packages)
	if err != nil {
		return err
	}
	own, err := debimage.Layer(func(out *tar.Writer) (err error) {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			err = errors.Join(err, debimage.AddText(out, name[1:], string(files[name])))
		}
		return err
	})
	if err != nil {
		return err
	}
	image, err := debimage.New(v1.Config{
		Entrypoint: []string{"forktree"}, User: "7700:7700", Env: []string{"PATH=/usr/local/bin:/usr/sbin:/usr/bin"},
	}, system, own)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(file, reference, image)
}

// ownFiles are those that no package has, by their paths. They include the packages' licences, and the list that scanners read.
func ownFiles(program string, packages []string) (map[string][]byte, error) {
	var problems []error
	must := func(content []byte, err error) []byte {
		problems = append(problems, err)
		return content
	}
	files := map[string][]byte{
		"/usr/local/bin/forktree": must(os.ReadFile(program)),
		shim.Prebuilt:             must(compileShim()),
		"/etc/passwd":             []byte("root:x:0:0::/root:/bin/sh\nforktree:x:7700:7700::/tmp:/bin/sh\n"),
		"/etc/group":              []byte("root:x:0:\nforktree:x:7700:\n"),
		"/etc/debian_version":     must(os.ReadFile("/etc/debian_version")),
		"/var/lib/dpkg/status":    must(exec.Command("dpkg-query", append([]string{"--status"}, packages...)...).Output()),
	}
	// The machine's own bundle may have private authorities.
	const bundle = "/etc/ssl/certs/ca-certificates.crt"
	authorities, _ := filepath.Glob("/usr/share/ca-certificates/mozilla/*.crt") // the pattern is well formed
	for _, authority := range authorities {
		files[bundle] = append(files[bundle], must(os.ReadFile(authority))...)
	}
	for _, name := range packages {
		licence := path.Join("/usr/share/doc", name, "copyright")
		if text, err := os.ReadFile(licence); err == nil { // a slim machine has none
			files[licence] = text
		}
	}
	return files, errors.Join(problems...)
}

func compileShim() ([]byte, error) {
	dir, err := os.MkdirTemp("", "shim")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	scratch, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	return shim.Compile(context.Background(), scratch)
}
