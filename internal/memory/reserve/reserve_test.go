package reserve

import (
	"log/slog"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/sys/ram"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// settled waits until the reserve has done what it was told, and returns what it holds.
func settled(t *testing.T, r *Reserve, size image.Size) int64 {
	t.Helper()
	r.Keep(size, size.Bytes())
	for deadline := time.Now().Add(40 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if held, missing := r.Bytes(); missing == 0 && (held == 0 || held == size.Bytes()) {
			return held
		}
	}
	t.Fatal("the reserve did not settle")
	return 0
}

func TestBlankGoesOnlyToAnImageThatSuitsIt(t *testing.T) {
	r, size := New(t.Context(), slog.Default()), image.Size{Memory: 9<<20 + 1, Arena: 5 << 20}
	testenv.Need(t, settled(t, r, size) > 0, "a kernel that can touch memory ahead")
	if r.Take(size.Memory+1, 0) != nil || r.Take(1<<20, size.Memory) != nil {
		t.Fatal("it went to an image that is too large, or far too small")
	}
	blank := r.Take(size.Memory, 0)
	if blank == nil || r.Take(size.Memory, 0) != nil {
		t.Fatal("it should be handed over exactly once")
	}
	blank.Close()
}

func TestNothingIsKeptThatTheMachineCannotSpare(t *testing.T) {
	r := New(t.Context(), slog.Default())
	settled(t, r, image.Size{Memory: 4 << 20})
	if held := settled(t, r, image.Size{Memory: ram.Available()}); held != 0 {
		t.Errorf("it holds %d bytes", held)
	}
}
