package labcli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// findExamples returns a folder that has the examples: forktree's source if that
// is near, and otherwise a copy of the program's own, which lasts until release.
func findExamples(hints ...string) (dir string, release func(), err error) {
	if dir, err := bench.FindCheckout(hints...); err == nil {
		return dir, func() {}, nil
	}
	if dir, err = os.MkdirTemp("", "forktree-examples-"); err != nil {
		return "", nil, err
	}
	release = func() { os.RemoveAll(dir) }
	if err := forktree.WriteExamples(dir); err != nil {
		release()
		return "", nil, err
	}
	return dir, release, nil
}

// loadScenario takes a path under scenarios/ that does not exist for the program's own copy of that file.
func loadScenario(cmd *cobra.Command, file string) (*scenario.Scenario, error) {
	s, err := scenario.Load(file)
	if !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	text, notOurs := forktree.Examples.ReadFile(path.Clean(file))
	if notOurs != nil {
		return nil, fmt.Errorf("%w; `forktree examples FOLDER` writes some scenarios to start from", err)
	}
	cmd.PrintErrf("There is no %s here, so the one that comes with forktree is used.\n", file)
	return scenario.Parse(file, text)
}
