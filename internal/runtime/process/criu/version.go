package criu

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
)

// A Version is CRIU's major and minor number. Its patch level does not change what a checkpoint looks like.
type Version [2]int

func (v Version) String() string { return fmt.Sprintf("%d.%d", v[0], v[1]) }

func versionOf(ctx context.Context, path string) (v Version, err error) {
	text, err := exec.CommandContext(ctx, path, "--version").Output()
	if err == nil {
		_, err = fmt.Sscanf(string(text), "Version: %d.%d", &v[0], &v[1])
	}
	if err != nil {
		return v, fmt.Errorf("%s does not say its version (%w); install CRIU again", path, err)
	}
	return v, nil
}

// Version returns the tool's.
func (t *Tool) Version() Version { return t.version }

// CanRestore returns an error for a checkpoint that a later version took, since CRIU reads
// only the images of its own and earlier ones. Zero is a version that was not recorded.
func (t *Tool) CanRestore(takenBy Version) error {
	if slices.Compare(t.version[:], takenBy[:]) < 0 {
		return fmt.Errorf("the snapshot was taken by CRIU %v, and this node has %v; upgrade it, or deploy through a node with the fleet's oldest",
			takenBy, t.version)
	}
	return nil
}
