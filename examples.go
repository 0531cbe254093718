package forktree

import (
	"embed"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// Examples holds the scenarios, and the examples that are not modules of their own.
// The Node.js checkout is listed by file, to keep a working tree's node_modules out of the program.
//
//go:embed go.mod go.sum scenarios
//go:embed examples/boxoffice examples/checkout examples/checkout-java examples/seats-java examples/seats-python
//go:embed examples/checkout-node/*.js examples/checkout-node/*.json examples/checkout-node/*.yaml
//go:embed examples/checkout-node/README.md examples/checkout-node/.npmrc
var Examples embed.FS

// WriteExamples writes Examples and the SDK into dir, laid out as in the repository, so that they build there.
func WriteExamples(dir string) error {
	for _, files := range []fs.FS{Examples, SDK} {
		err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || strings.HasSuffix(name, "_test.go") {
				return err
			}
			if entry.IsDir() {
				return os.MkdirAll(filepath.Join(dir, name), 0o777)
			}
			text, err := fs.ReadFile(files, name)
			if err != nil {
				return err
			}
			mode := os.FileMode(0o666)
			if path.Ext(name) == ".sh" {
				mode = 0o777
			}
			return os.WriteFile(filepath.Join(dir, name), text, mode)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
