package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestBoxOfficeScriptDeletesOnlyItsOwnFolder(t *testing.T) {
	needPostgres(t)
	dir := t.TempDir()
	precious := filepath.Join(dir, "password")
	must(t, os.WriteFile(precious, nil, 0o600))
	if os.Getuid() == 0 { // the script then acts as this user
		must(t, exec.Command("chown", "postgres", dir).Run())
	}
	said, err := exec.Command("sh", filepath.Join(clustertest.Root(t), "examples/boxoffice/database.sh"), "delete", dir).CombinedOutput()
	if _, lost := os.Stat(precious); err == nil || lost != nil {
		t.Errorf("the script ended with %v, and the folder with %v: %s", err, lost, said)
	}
}
