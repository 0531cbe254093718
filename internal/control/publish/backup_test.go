package publish

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
)

func TestNoCopyIsRemovedDuringABackupUnlessItsMarkIsToo(t *testing.T) {
	m := newFleet(t, "a1", "b1")["a1"]
	m.timing.grace = 0
	stored := m.config.Depot.Path(m.deploy(t).Snapshot.ID())
	mark := filepath.Join(filepath.Dir(stored), backupMark)
	must(t, os.WriteFile(mark, nil, 0o600))
	must(t, m.config.Catalog.Delete(t.Context(), catalog.Command{}, "shop"))
	for _, age := range []time.Duration{time.Hour, longestBackup + time.Hour} {
		must(t, errors.Join(os.Chtimes(mark, time.Time{}, time.Now().Add(-age)), m.purge(t.Context()), m.collect(t.Context())))
		for _, path := range []string{stored, mark} {
			if _, err := os.Stat(path); (err == nil) != (age < longestBackup) {
				t.Errorf("%v into a backup, looking for %s gives %v", age, filepath.Base(path), err)
			}
		}
	}
}
