package process_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
)

func TestBuildSeesThatASourceIsNewerWithinTheSameSecond(t *testing.T) {
	t.Parallel()
	dir, second := t.TempDir(), time.Now().Truncate(time.Second)
	for name, at := range map[string]time.Time{"built": second, "source": second.Add(800 * time.Millisecond)} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.WriteFile(path, nil, 0o644), os.Chtimes(path, at, at)); err != nil {
			t.Fatal(err)
		}
	}
	fn := manifest.New("shop")
	fn.Command, fn.Build = []string{"true"}, "find source -newer built | grep -q source"
	if _, err := process.Build(t.Context(), dir, fn); err != nil {
		t.Error(err)
	}
}
