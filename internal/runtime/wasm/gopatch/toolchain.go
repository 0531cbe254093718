// Package gopatch builds Go functions with forktree's changes to Go's runtime and standard library. The folder
// _go1.26 has them: patches for Go's own files, and whole files to add. They reach the compiler as an overlay,
// so the installed Go stays as it is.
//
// A collector that no longer fits its runtime corrupts memory. So before a release joins Versions, read how its
// src/runtime differs from the last one's, and run the tests of package wasm with GOTOOLCHAIN set to it.
package gopatch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Versions are the releases of Go that the changes were tested with, the newest last.
var Versions = []string{
	"go1.26.0", "go1.26.1", "go1.26.2", "go1.26.3", "go1.26.4", "go1.26.5", "go1.26.6",
	"go1.26.7", "go1.26.8", "go1.26.9", "go1.26.10", "go1.26.11", "go1.26.12",
}

// A Toolchain is an installed Go that the changes fit.
type Toolchain struct {
	Root        string `json:"GOROOT"`
	Version     string `json:"GOVERSION"`
	Experiments string `json:"GOEXPERIMENT"` // the user's own, which "go env -w" may have set
	ModuleCache string `json:"GOMODCACHE"`
}

// release leaves out what a distribution adds to a version.
var release = regexp.MustCompile(`^go[0-9a-z.]+`)

// Find returns the Go that the go command chooses for a folder. The error wraps exec.ErrNotFound if there is none.
func Find(ctx context.Context, dir string) (Toolchain, error) {
	cmd := exec.CommandContext(ctx, "go", "env", "-json", "GOROOT", "GOVERSION", "GOEXPERIMENT", "GOMODCACHE")
	var complaint bytes.Buffer
	cmd.Dir, cmd.Stderr = dir, &complaint
	output, err := cmd.Output()
	if err != nil {
		return Toolchain{}, fmt.Errorf("go env: %w\n%s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	var t Toolchain
	if err := json.Unmarshal(output, &t); err != nil {
		return Toolchain{}, fmt.Errorf("go env: %w", err)
	}
	if !slices.Contains(Versions, release.FindString(t.Version)) {
		return Toolchain{}, fmt.Errorf("this release of forktree builds functions with %s to %s, and this is %s; %s",
			Versions[0], Versions[len(Versions)-1], t.Version, advice())
	}
	return t, nil
}

func advice() string {
	newest := Versions[len(Versions)-1]
	return "set GOTOOLCHAIN=" + newest + ", which Go then downloads, and ask for no later Go in go.mod; or upgrade forktree"
}

// Build returns a "go build" command for WebAssembly with the changes, whose files it puts in the folder scratch.
// more gives the content of other files to add or replace, by their absolute paths. Nil hides a file.
func (t Toolchain) Build(ctx context.Context, scratch string, more map[string][]byte, args ...string) (*exec.Cmd, error) {
	root := t.Root
	if strings.HasPrefix(root, filepath.Clean(t.ModuleCache)+string(filepath.Separator)) {
		// A toolchain that Go downloaded is in the module cache, where no overlay may point.
		root = filepath.Join(scratch, "goroot")
		if err := os.Symlink(t.Root, root); err != nil {
			return nil, err
		}
	}
	files, err := changedFiles(filepath.Join(root, "src"))
	if err != nil {
		return nil, fmt.Errorf("the source in %s is not that of %s: %w; %s", t.Root, t.Version, err, advice())
	}
	maps.Copy(files, more)
	overlay, err := writeOverlay(scratch, files)
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, filepath.Join(root, "bin", "go"), append([]string{"build", "-overlay=" + overlay}, args...)...)
	// Go's newer collector keeps its marks among the objects. The old generation is made for the other.
	experiments := strings.TrimPrefix(t.Experiments+",nogreenteagc", ",")
	cmd.Env = append(os.Environ(), "GOROOT="+root, "GOTOOLCHAIN=local", "GOEXPERIMENT="+experiments,
		"GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0")
	return cmd, nil
}

func writeOverlay(scratch string, files map[string][]byte) (path string, err error) {
	replace := map[string]string{}
	for original, content := range files {
		if content == nil {
			replace[original] = ""
			continue
		}
		replace[original] = filepath.Join(scratch, strconv.Itoa(len(replace))+"-"+filepath.Base(original))
		if err := os.WriteFile(replace[original], content, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(scratch, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
