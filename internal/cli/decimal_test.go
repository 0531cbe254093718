package cli

import (
	"io"
	"testing"
)

func TestFlagsNumberWithALeadingZeroIsDecimal(t *testing.T) {
	for typed, want := range map[string]string{"025": "25", "008": "8", "00": "0", "100": "100"} {
		root := Root()
		root.SetOut(io.Discard)
		root.SetArgs([]string{"set", "shop", "--quota", typed, "--help"})
		status := execute(t.Context(), root)
		set, _, _ := root.Find([]string{"set"})
		if got := set.Flag("quota").Value.String(); status != 0 || got != want {
			t.Errorf("%s was read as %s, with the status %d", typed, got, status)
		}
	}
}
