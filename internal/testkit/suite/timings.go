package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	timingsFile = "internal/testkit/suite/timings.txt"
	// shortest is the least that is worth recording.
	shortest = 10 * time.Second
)

// A timing is how a test last went. It only decides the order, so one that is stale or missing costs some time at worst.
type timing struct {
	seconds, cores, busyPercent int
}

// timings are by package and test.
type timings map[string]timing

const timingFormat = "%d s %d cores %d%% busy %s %s\n"

func readTimings(path string) (timings, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("run this at the top of the repository: %w", err)
	}
	all := timings{}
	for line := range strings.Lines(string(text)) {
		var t timing
		var pkg, name string
		if _, err := fmt.Sscanf(line, timingFormat, &t.seconds, &t.cores, &t.busyPercent, &pkg, &name); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		all[pkg+" "+name] = t
	}
	return all, nil
}

// sortLongestFirst starts the tests that need most cores before all others, since cores idle while several are gathered.
func (all timings) sortLongestFirst(tests []test) {
	slices.SortStableFunc(tests, func(a, b test) int {
		return cmp.Or(cmp.Compare(coresFor(b), coresFor(a)), cmp.Compare(all[b.String()].seconds, all[a.String()].seconds))
	})
}

func (all timings) update(results []result) {
	for _, r := range results {
		if delete(all, r.String()); r.took >= shortest {
			all[r.String()] = timing{int(r.took.Seconds()), r.cores, int(100 * r.busy)}
		}
	}
}

func (all timings) write(path string) error {
	var text []byte
	for _, key := range slices.Sorted(maps.Keys(all)) {
		t := all[key]
		pkg, name, _ := strings.Cut(key, " ")
		text = fmt.Appendf(text, timingFormat, t.seconds, t.cores, t.busyPercent, pkg, name)
	}
	return os.WriteFile(path, text, 0o644)
}
