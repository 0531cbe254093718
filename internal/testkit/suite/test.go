package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

const (
	keptDir = "out/tests"
	// hangLimit is only there to end a hang.
	hangLimit = 20 * time.Minute
)

// A test is a top-level test, example or fuzz target.
type test struct {
	pkg  *pkg
	name string
}

func (t test) String() string { return t.pkg.name() + " " + t.name }

// A result is how a test ended.
type result struct {
	test
	err    error
	output string
	dir    string // what a failed test has left
	took   time.Duration
	cores  int
	// The shares of its cores' time that were not idle, and of that what a virtual machine's host withheld.
	busy, withheld float64
}

func (r result) skipped() bool {
	return r.err == nil && strings.Contains(r.output, "\n--- SKIP: "+r.name+" ")
}

func environment(programs string) []string {
	// Without the first option, the race detector sleeps for a second as each test ends. With the second it clears its
	// records of a buffer in place, up to 64 MiB. Mapping them afresh stalls a test for minutes if the machine's host is busy.
	const raceOptions = "GORACE=atexit_sleep_ms=0 clear_shadow_mmap_threshold=67108864"
	return append(os.Environ(), raceOptions, testenv.ProgramsVariable+"="+programs)
}

func (t test) run(ctx context.Context, own cores, programs string) result {
	r := result{test: t, cores: len(own.ids)}
	began := time.Now()
	before, errBefore := own.usage()
	r.dir, r.err = filepath.Abs(filepath.Join(keptDir, strings.ReplaceAll(t.pkg.name(), "/", "-")+"-"+t.name))
	if r.err == nil {
		r.output, r.err = t.execute(ctx, own, programs, r.dir)
	}
	after, errAfter := own.usage()
	r.took = time.Since(began)
	all := r.took.Seconds() * float64(r.cores)
	r.busy, r.withheld = max(0, 1-(after.idle-before.idle)/all), (after.withheld-before.withheld)/all
	if r.err = errors.Join(r.err, errBefore, errAfter); r.err == nil {
		r.err = os.RemoveAll(r.dir)
	}
	return r
}

// execute leaves the test's output and artifacts in dir.
func (t test) execute(ctx context.Context, own cores, programs, dir string) (string, error) {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return "", err
	}
	// Not a pipe, which a process that the test leaves behind would hold open.
	log, err := os.Create(filepath.Join(dir, "output.txt"))
	if err != nil {
		return "", err
	}
	defer log.Close()
	ctx, cancel := context.WithTimeout(ctx, hangLimit+time.Minute)
	defer cancel()
	cmd := own.command(ctx, t.pkg.binary, "-test.run=^"+t.name+"$", "-test.v", "-test.paniconexit0",
		fmt.Sprint("-test.timeout=", hangLimit), "-test.artifacts", "-test.outputdir="+dir)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = t.pkg.Dir, append(environment(programs), "PWD="+t.pkg.Dir), log, log
	if err := cmd.Start(); err != nil {
		return "", err
	}
	failure := cmd.Wait()
	_ = cmd.Cancel() // what it left running would crowd the next test; usually there is nothing
	printed, err := os.ReadFile(log.Name())
	return string(printed), errors.Join(failure, err)
}
