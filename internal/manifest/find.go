package manifest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// FileName is the manifest's name inside a function's folder. otherFileName does as well.
const FileName, otherFileName = "forktree.yaml", "forktree.yml"

// Folder returns a function's folder, given that folder or the manifest in it.
func Folder(path string) string {
	if isFile(path) {
		return filepath.Dir(path)
	}
	return path
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.IsDir()
}

// find returns the manifest in a folder. The path of a YAML file is taken for the manifest's.
func find(path string) (string, error) {
	extension := strings.ToLower(filepath.Ext(path))
	isYAML := extension == ".yaml" || extension == ".yml"
	switch info, err := os.Stat(path); {
	case isYAML && errors.Is(err, fs.ErrNotExist):
		return "", errMissing(path)
	case err == nil && !info.IsDir() && isYAML:
		return path, nil
	case err == nil && !info.IsDir():
		return "", fmt.Errorf("%s is neither a folder nor a manifest; name the function's folder, or its %s", path, FileName)
	}
	usual, other := filepath.Join(path, FileName), filepath.Join(path, otherFileName)
	switch {
	case isFile(usual) && isFile(other):
		return "", fmt.Errorf("%s and %s both exist; remove one, or name the one that is meant", usual, other)
	case isFile(other):
		return other, nil
	}
	return usual, nil
}

func errMissing(path string) error {
	return fmt.Errorf("%s does not exist; create it with at least the line \"name: my-function\", or start with `forktree new`", path)
}
