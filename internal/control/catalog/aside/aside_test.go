package aside

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestRepeatedMistakeDisplacesNoOtherCatalog(t *testing.T) {
	parent := t.TempDir()
	names := []string{"an operator's own", "20270101T000000.000Z-first"}
	for i := range 2 * Kept {
		names = append(names, fmt.Sprintf("20270102T0000%02d.000Z-again", i))
	}
	names = append(names, "19700101T000000.000Z-again") // by a clock that is wrong
	for _, name := range names {
		if err := Make(filepath.Join(parent, name)); err != nil {
			t.Fatal(err)
		}
	}
	if left, _ := os.ReadDir(parent); len(left) != Kept+1 {
		t.Errorf("%v are left", left)
	}
	for _, name := range append(names[:2:2], names[len(names)-2:]...) {
		if _, err := os.Stat(filepath.Join(parent, name)); err != nil {
			t.Error(err)
		}
	}
}
