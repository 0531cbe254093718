package main

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestNoCoreIsHandedOutTwice(t *testing.T) {
	dir := t.TempDir()
	one, other := allocator{dir, []int{0, 1, 2}}, allocator{dir, []int{1, 2, 3}}
	first, err := one.take(t.Context(), 2, 2)
	if err != nil || !slices.Equal(first.ids, []int{0, 1}) {
		t.Fatalf("took %v: %v", first.ids, err)
	}
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if got, err := other.take(brief, 3, 3); err == nil {
		t.Fatalf("took %v beside %v", got.ids, first.ids)
	}
	rest, err := other.take(t.Context(), 1, 3)
	if err != nil || !slices.Equal(rest.ids, []int{2, 3}) {
		t.Fatalf("took %v beside %v: %v", rest.ids, first.ids, err)
	}
	first.release()
	rest.release()
	all, err := one.take(t.Context(), 3, 3)
	if err != nil {
		t.Fatal(err)
	}
	all.release()
}

func TestTimingsAreReadAsWritten(t *testing.T) {
	p := &pkg{ImportPath: "test/ops"}
	written := timings{"test/ops TestNowQuick": {30, 2, 50}}
	written.update([]result{
		{test: test{p, "TestNowQuick"}, took: time.Second, cores: 2},
		{test: test{p, "TestSlow"}, took: time.Minute, cores: 4, busy: 0.25},
	})
	path := filepath.Join(t.TempDir(), "timings.txt")
	if err := written.write(path); err != nil {
		t.Fatal(err)
	}
	read, err := readTimings(path)
	if want := (timings{"test/ops TestSlow": {60, 4, 25}}); err != nil || !maps.Equal(read, want) {
		t.Fatalf("read %v, want %v: %v", read, want, err)
	}
	tests := []test{{p, "TestNowQuick"}, {p, "TestSlow"}}
	if read.sortLongestFirst(tests); tests[0].name != "TestSlow" {
		t.Errorf("the order is %v", tests)
	}
}

func TestAFailureFailsTheSuiteAndItsCauseComesLast(t *testing.T) {
	p := &pkg{ImportPath: "test/ops"}
	results := []result{
		{test: test{p, "TestBad"}, err: errors.New("exit status 1"), dir: t.TempDir(),
			output: "=== RUN   TestBad\n    bad_test.go:7: an order was lost\n    " + testenv.LogsFollow + "\n" + strings.Repeat("a line of a log\n", 100)},
		{test: test{p, "TestGood"}, output: "=== RUN   TestGood\n    --- SKIP: TestGood/part (0s)\n--- PASS: TestGood (0s)\n"},
		{test: test{p, "TestSkips"}, output: "=== RUN   TestSkips\n--- SKIP: TestSkips (0s)\n"},
	}
	var printed strings.Builder
	tally := newTally(&printed, []test{results[0].test, results[1].test, results[2].test})
	for _, r := range results {
		tally.add(r)
	}
	if tally.finish() == nil {
		t.Error("the suite passed")
	}
	_, end, _ := strings.Cut(printed.String(), "FAIL\ttest/ops")
	if !strings.Contains(end, "an order was lost") || strings.Contains(end, "a line of a log") || !strings.HasSuffix(end, "\n1 passed, 1 failed, 1 skipped\n") {
		t.Errorf("it ended with:\n%s", end)
	}
	if newTally(&printed, nil).finish() == nil {
		t.Error("a suite of no tests passed")
	}
}
