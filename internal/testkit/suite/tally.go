package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A tally prints results as they come, and the causes of the failures last.
type tally struct {
	out   io.Writer
	began time.Time

	mu      sync.Mutex // guards the rest, and out
	results []result
	left    map[*pkg]int
}

func newTally(out io.Writer, tests []test) *tally {
	t := &tally{out: out, began: time.Now(), left: map[*pkg]int{}}
	for _, each := range tests {
		t.left[each.pkg]++
	}
	return t
}

func (t *tally) add(r result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.results = append(t.results, r)
	if r.err != nil || *verbose {
		fmt.Fprintf(t.out, "%s%s\n", r.output, describe(r))
	}
	if t.left[r.pkg]--; t.left[r.pkg] == 0 {
		t.closePackage(r.pkg)
	}
}

func (t *tally) closePackage(p *pkg) {
	verdict, took := "ok  ", time.Duration(0)
	for _, r := range t.results {
		if r.pkg != p {
			continue
		}
		if took += r.took; r.err != nil {
			verdict = "FAIL"
		}
	}
	fmt.Fprintf(t.out, "%s\t%s\t%.3fs\n", verdict, p.ImportPath, took.Seconds())
}

// finish returns an error unless some tests ran and none failed.
func (t *tally) finish() (err error) {
	var failed, skipped int
	for _, r := range t.results {
		switch {
		case r.err != nil:
			failed++
			cause := fmt.Sprintf("\n%s\n%s\nAll of it is in %s\n", describe(r), causeIn(r.output), r.dir)
			fmt.Fprint(t.out, cause)
			err = errors.Join(err, os.WriteFile(filepath.Join(r.dir, "cause.txt"), []byte(cause), 0o644))
		case r.skipped():
			skipped++
		}
	}
	fmt.Fprintf(t.out, "\nThe tests took %v.\n", time.Since(t.began).Round(time.Second))
	fmt.Fprintf(t.out, "%d passed, %d failed, %d skipped\n", len(t.results)-failed-skipped, failed, skipped)
	switch {
	case failed > 0:
		return errors.Join(err, errors.New("not all tests passed"))
	case len(t.results) == 0:
		return errors.New("no test matches")
	}
	return nil
}

func describe(r result) string {
	verdict := "passed"
	if r.err != nil {
		verdict = fmt.Sprintf("FAILED (%v)", r.err)
	}
	return fmt.Sprintf("%v %s after %.1f s on %d cores, which were %.0f%% busy, with %.0f%% withheld by the host",
		r.test, verdict, r.took.Seconds(), r.cores, 100*r.busy, 100*r.withheld)
}

// causeIn returns the start of a panic or a race, or else the last that a test said before its nodes' logs.
func causeIn(output string) string {
	const most = 20
	var lines []string
	for line := range strings.Lines(output) {
		if !strings.HasPrefix(line, "=== ") && !strings.Contains(line, "--- PASS: ") {
			lines = append(lines, fmt.Sprintf("%.400s", strings.TrimSuffix(line, "\n")))
		}
	}
	for i, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "WARNING: DATA RACE") {
			return strings.Join(lines[i:min(len(lines), i+most)], "\n")
		}
		if strings.Contains(line, testenv.LogsFollow) {
			lines = lines[:i]
			break
		}
	}
	return strings.Join(lines[max(0, len(lines)-most):], "\n")
}
