package wasm

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/forktree/forktree"
)

// overlayOnSDKCopy returns the files that put this program's SDK in place of the copy that `forktree new`
// left in a project, which may be an earlier release's. It returns none for a project with no such copy.
func overlayOnSDKCopy(ctx context.Context, dir string) (map[string][]byte, error) {
	list := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/forktree/forktree")
	list.Dir = dir
	found, _ := list.Output() // the build will say what is wrong with the project
	root := strings.TrimSpace(string(found))
	if _, err := os.Stat(filepath.Join(root, "schema.json")); root == "" || err != nil { // only a copy has that there
		return nil, nil
	}
	files := map[string][]byte{}
	err := eachSource(os.DirFS(root), func(path string) error {
		files[filepath.Join(root, path)] = []byte("//go:build ignore\n\npackage ignored\n")
		return nil
	})
	if err != nil {
		return nil, err
	}
	return files, eachSource(forktree.SDK, func(path string) (err error) {
		files[filepath.Join(root, path)], err = forktree.SDK.ReadFile(path)
		return err
	})
}

func eachSource(tree fs.FS, visit func(path string) error) error {
	return fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		return visit(path)
	})
}
