// Suite runs the tests of some packages so that none crowds another. It builds everything once, and
// gives each top-level test a process and cores of its own, the longest tests first.
//
//	go run ./internal/testkit/suite [-race] [-run REGEXP] [-v] [-record] PACKAGE...
//
// A failed test leaves its output, its nodes' logs and the cause in a folder under out/tests.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
)

var (
	race    = flag.Bool("race", false, "build the tests with the race detector")
	only    = flag.String("run", ".", "run only the top-level tests that match")
	verbose = flag.Bool("v", false, "print every test's output")
	record  = flag.Bool("record", false, "write how long the tests took to "+timingsFile)
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runSuite(ctx, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "suite:", err)
		os.Exit(1)
	}
}

func runSuite(ctx context.Context, patterns []string) error {
	machine, err := openAllocator()
	if err != nil {
		return err
	}
	timings, err := readTimings(timingsFile)
	if err != nil {
		return err
	}
	// Readable by all, so that tests can run the programs as another user.
	programs, err := os.MkdirTemp("", "forktree-suite-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	if err := os.Chmod(programs, 0o755); err != nil {
		return err
	}
	tests, err := build(ctx, machine, programs, patterns)
	if err != nil {
		return err
	}
	timings.sortLongestFirst(tests)

	tally := newTally(os.Stdout, tests)
	var running sync.WaitGroup
	for _, t := range tests {
		need := min(coresFor(t), machine.size())
		var own cores
		if own, err = machine.take(ctx, need, need); err != nil {
			break
		}
		running.Go(func() {
			defer own.release()
			tally.add(t.run(ctx, own, programs))
		})
	}
	running.Wait()
	if err != nil {
		return err
	}
	if *record {
		timings.update(tally.results)
		err = timings.write(timingsFile)
	}
	return errors.Join(err, tally.finish())
}
