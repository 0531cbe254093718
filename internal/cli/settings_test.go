package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestLoginMakesAFileThatWasThereBeforePrivate(t *testing.T) {
	dir := t.TempDir()
	t.Setenv(homeEnv, dir)
	path := filepath.Join(dir, settingsFile)
	if err := errors.Join(os.WriteFile(path, []byte("{}"), 0o644), os.Chmod(path, 0o644), settings{}.save()); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
		t.Errorf("the token's file is %v, %v", info, err)
	}
}
