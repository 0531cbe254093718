// Package aside names and bounds the folders that keep what a replaced catalog would otherwise take with it.
package aside

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// Kept is how many such folders one parent holds.
const Kept = 8

var namePattern = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-(\w+)$`)

// Name returns the name of a folder for what is set aside now of a catalog's epoch.
func Name(epoch string) string { return time.Now().UTC().Format("20060102T150405.000Z-") + epoch }

// Make makes a folder that has such a name. If that is one too many, the epoch with the most
// folders loses its oldest, so that a mistake which repeats does not displace other catalogs.
func Make(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent := filepath.Dir(path)
	entries, err := os.ReadDir(parent) // sorted, so the oldest is first
	type folder struct{ name, epoch string }
	var others []folder
	count := map[string]int{}
	for _, entry := range entries {
		if match := namePattern.FindStringSubmatch(entry.Name()); match != nil {
			if count[match[1]]++; entry.Name() != filepath.Base(path) {
				others = append(others, folder{entry.Name(), match[1]})
			}
		}
	}
	for len(others) >= Kept {
		oldest := slices.MaxFunc(others, func(a, b folder) int { return count[a.epoch] - count[b.epoch] })
		others = slices.DeleteFunc(others, func(f folder) bool { return f == oldest })
		count[oldest.epoch]--
		err = errors.Join(err, os.RemoveAll(filepath.Join(parent, oldest.name)))
	}
	return err
}
