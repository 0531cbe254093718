// Package panics reports the panics that a node survives. Surviving one must not hide it from the tests.
package panics

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
)

// ErrOnPurpose is what a test of recovery panics with. Any other value ends a test's process.
var ErrOnPurpose = errors.New("a test's own panic")

const (
	message = "recovered from a panic"
	// httpMessage is how package http logs one that it has recovered from.
	httpMessage = "http: panic serving"
)

// Report is for the deferred function that has recovered bug. log may be nil.
func Report(log *slog.Logger, during string, bug any) {
	stack := string(debug.Stack())
	if inTest := flag.Lookup("test.run") != nil; inTest && bug != ErrOnPurpose {
		fmt.Fprintf(os.Stderr, "FAIL: %s during %s: %v\n%s", message, during, bug, stack)
		os.Exit(2)
	}
	cmp.Or(log, slog.Default()).Error(message, "during", during, "panic", bug, "stack", stack)
}

// InLog returns the lines of a node's log that tell of a recovered panic.
func InLog(log string) (lines []string) {
	for line := range strings.Lines(log) {
		if strings.Contains(line, message) || strings.Contains(line, httpMessage) && !strings.Contains(line, "instance=") { // not a function's own output
			lines = append(lines, line)
		}
	}
	return lines
}
