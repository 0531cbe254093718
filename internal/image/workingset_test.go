package image_test

import (
	"math"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/snapshot"
)

func TestWorkingSetKeepsWhatTheDeployFoundHot(t *testing.T) {
	img, err := image.New(snapshot.Manifest{MemoryBytes: 10 * snapshot.ChunkSize, Hot: snapshot.Bitmap{0b101}})
	if err != nil {
		t.Fatal(err)
	}
	defer img.Close()
	last := 0
	expect := func(step string, want snapshot.Bitmap, changed bool) {
		t.Helper()
		got, version := img.WorkingSet()
		if !slices.Equal(got, want) || (version != last) != changed {
			t.Errorf("%s: set %08b at version %d after %d, want %08b and changed=%v", step, got, version, last, want, changed)
		}
		last = version
	}
	expect("new", snapshot.Bitmap{0b101, 0}, true)
	img.AddToWorkingSet(snapshot.Bitmap{0b1, 0b11111100, 0xff})
	expect("known chunks, and some past the end", snapshot.Bitmap{0b101, 0}, false)
	img.AddToWorkingSet(snapshot.Bitmap{0, 0b10})
	expect("the last chunk", snapshot.Bitmap{0b101, 0b10}, true)
	img.SetReads(image.Reads{Inside: float32(math.NaN())})
	expect("nonsense", snapshot.Bitmap{0b101, 0b10}, false)
	img.SetReads(image.Reads{Inside: 20})
	expect("a measure", snapshot.Bitmap{0b101, 0b10}, true)
	img.ResetWorkingSet()
	expect("reset", snapshot.Bitmap{0b101, 0}, true)
}
