package testenv

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
)

// reportVariable names a file that gets a line for each test of a known bug.
const reportVariable = "FORKTREE_TEST_KNOWN_BUGS"

// A Bug receives the failures that a test is expected to have.
type Bug struct {
	t     testing.TB
	id    string
	shown atomic.Bool
}

// KnownBug marks a test as an expected failure of the bug that has this id
// in docs/known-issues.md. The test reports the bug's symptom to the
// result, and everything else to t, so a broken set-up still fails. Whether the
// bug showed is logged when the test ends.
func KnownBug(t testing.TB, id string) *Bug {
	b := &Bug{t: t, id: id}
	t.Cleanup(b.report)
	return b
}

// Errorf notes that the bug showed.
func (b *Bug) Errorf(format string, args ...any) {
	b.t.Helper()
	b.shown.Store(true)
	b.t.Logf("known bug %s: %s", b.id, fmt.Sprintf(format, args...))
}

// Fatalf notes that the bug showed, and ends the test.
func (b *Bug) Fatalf(format string, args ...any) {
	b.t.Helper()
	b.Errorf(format, args...)
	b.t.SkipNow()
}

func (b *Bug) report() {
	verdict := "did NOT show"
	if b.shown.Load() {
		verdict = "showed"
	}
	line := fmt.Sprintf("known bug %s %s in %s", b.id, verdict, b.t.Name())
	b.t.Log(line)
	path := os.Getenv(reportVariable)
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		defer file.Close()
		_, err = fmt.Fprintln(file, line)
	}
	if err != nil {
		b.t.Errorf("report the known bug: %v", err)
	}
}
