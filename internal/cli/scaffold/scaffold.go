// Package scaffold writes a new function's project. One in Go carries its own
// copy of the SDK, so it builds anywhere, with no network. Only sdk/postgres needs more.
package scaffold

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/forktree/forktree"
	"github.com/forktree/forktree/internal/manifest"
)

const (
	// SDKDir is where a project keeps the SDK. Its go.mod points there.
	SDKDir     = "third_party/forktree"
	schemaFile = SDKDir + "/schema.json"
	sdkModule  = "module github.com/forktree/forktree\n\ngo 1.26\n"
)

// The suffix keeps the go command from taking these for the repository's own.
//
//go:embed template/*/*.txt
var templates embed.FS

// Languages are those that a project can be in. All but the first make servers.
var Languages = []string{"go", "node", "python", "java"}

// Create writes a project in one of Languages into dir, which must be empty or not exist.
func Create(dir, name, language string) error {
	if err := manifest.New(name).Validate(); err != nil {
		return err
	}
	if entries, err := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; name another folder", dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files := map[string][]byte{"forktree.schema.json": manifest.Schema}
	if language == Languages[0] {
		var err error
		if files, err = sdkFiles(); err != nil {
			return err
		}
	}
	err := eachFile(templates, func(file string, text []byte) {
		if own, ok := strings.CutPrefix(file, "template/"+language+"/"); ok {
			files[strings.TrimSuffix(own, ".txt")] = []byte(strings.ReplaceAll(string(text), "{{name}}", name))
		}
	})
	if err != nil {
		return err
	}
	return write(dir, files)
}

// UpdateSDK replaces a project's copy of the SDK with this program's.
func UpdateSDK(dir string) error {
	sdk := filepath.Join(dir, SDKDir)
	if _, err := os.Stat(filepath.Join(dir, schemaFile)); err != nil {
		return fmt.Errorf("%s is not a copy of the SDK; name a folder that `forktree new` made", sdk)
	}
	files, err := sdkFiles()
	if err == nil {
		err = os.RemoveAll(sdk)
	}
	if err != nil {
		return err
	}
	return write(dir, files)
}

func sdkFiles() (map[string][]byte, error) {
	files := map[string][]byte{SDKDir + "/go.mod": []byte(sdkModule), schemaFile: manifest.Schema}
	return files, eachFile(forktree.SDK, func(file string, text []byte) {
		if !strings.HasSuffix(file, "_test.go") && !strings.Contains(file, "/testdata/") {
			files[path.Join(SDKDir, file)] = text
		}
	})
}

func eachFile(files fs.FS, visit func(path string, text []byte)) error {
	return fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := fs.ReadFile(files, path)
		visit(path, text)
		return err
	})
}

func write(dir string, files map[string][]byte) error {
	for _, file := range slices.Sorted(maps.Keys(files)) {
		target := filepath.Join(dir, file)
		if err := os.MkdirAll(filepath.Dir(target), 0o777); err != nil {
			return err
		}
		if err := os.WriteFile(target, files[file], 0o666); err != nil {
			return err
		}
	}
	return nil
}
