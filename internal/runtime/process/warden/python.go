package warden

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"
)

// pythonPrefixes are where interpreters are installed. A virtual environment uses the library of the one that made it.
var pythonPrefixes = []string{"usr", "usr/local", "opt/*", "opt/*/envs/*", "opt/*/versions/*"}

// extendSignalModules shows the server a copy of each Python's module signal that ends in more code.
func extendSignalModules(root *os.File, more string) error {
	const mostModules, mostBytes = 32, 32 << 10
	tree, err := os.OpenRoot(root.Name())
	if err != nil {
		return err
	}
	defer tree.Close()
	var modules []string
	for _, prefix := range pythonPrefixes {
		for _, library := range []string{"lib", "lib64"} {
			found, _ := fs.Glob(tree.FS(), path.Join(prefix, library, "python3.*/signal.py")) // the pattern is sound
			modules = append(modules, found...)
		}
	}
	for i, name := range modules[:min(len(modules), mostModules)] {
		info, err := tree.Stat(name)
		if err != nil || !info.Mode().IsRegular() || info.Size() > mostBytes {
			continue
		}
		source, err := tree.ReadFile(name)
		own := fmt.Sprintf("%s/signal-%d.py", Scratch, i)
		owner := info.Sys().(*syscall.Stat_t)
		err = errors.Join(err, os.WriteFile(own, append(source, more...), 0o600), os.Chmod(own, info.Mode().Perm()))
		if err := errors.Join(err, os.Chown(own, int(owner.Uid), int(owner.Gid)), bindFile(own, root, name)); err != nil {
			return fmt.Errorf("giving the server its own /%s: %w", name, err)
		}
	}
	return nil
}
