package gopatch

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/bluekeyes/go-gitdiff/gitdiff"
)

//go:embed _go1.26
var changes embed.FS

const changesFolder = "_go1.26"

// changedFiles returns the new content of each file that is added to Go's source in src or patched, by its path.
func changedFiles(src string) (map[string][]byte, error) {
	files := map[string][]byte{}
	return files, fs.WalkDir(changes, changesFolder, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := changes.ReadFile(name)
		if err != nil {
			return err
		}
		if path.Ext(name) == ".patch" {
			return applyPatch(content, src, files)
		}
		files[filepath.Join(src, strings.TrimPrefix(name, changesFolder))] = content
		return nil
	})
}

func applyPatch(patch []byte, src string, files map[string][]byte) error {
	diffs, _, err := gitdiff.Parse(bytes.NewReader(patch))
	if err != nil {
		return err
	}
	for _, diff := range diffs {
		name := filepath.Join(src, diff.OldName)
		if files[name] == nil {
			if files[name], err = os.ReadFile(name); err != nil {
				return err
			}
		}
		if files[name], err = applyDiff(diff, files[name]); err != nil {
			return fmt.Errorf("%s: %w", diff.OldName, err)
		}
	}
	return nil
}

// applyDiff lets a hunk's lines have moved, as they do between releases, but not changed.
func applyDiff(diff *gitdiff.File, original []byte) ([]byte, error) {
	for _, hunk := range diff.TextFragments {
		lines := []byte("\n")
		for _, line := range hunk.Lines {
			if line.Old() {
				lines = append(lines, line.Line...)
			}
		}
		if bytes.Count(original, lines) != 1 {
			return nil, fmt.Errorf("the patch does not fit near line %d", hunk.OldPosition)
		}
		above := original[:bytes.Index(original, lines)+1]
		hunk.OldPosition = int64(bytes.Count(above, []byte("\n"))) + 1
	}
	var patched bytes.Buffer
	err := gitdiff.Apply(&patched, bytes.NewReader(original), diff)
	return patched.Bytes(), err
}
