package policy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// BuildDecider compiles rivals/knative, from the checkout at root, into dir and
// returns the program. The first build downloads Knative and takes a while.
func BuildDecider(ctx context.Context, root, dir string) (string, error) {
	program, err := filepath.Abs(filepath.Join(dir, "knative-decider"))
	if err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", program, ".")
	build.Dir = filepath.Join(root, "rivals", "knative")
	if _, err := os.Stat(build.Dir); err != nil {
		return "", errors.New("this policy builds Knative's decider from rivals/knative; clone forktree's repository, and run it there")
	}
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build Knative's decider in %s, which needs Go and its modules: %w\n%s", build.Dir, err, output)
	}
	return program, nil
}

// A Decider is Knative's autoscaler for one function, in a process of its own.
// The process ends with Close, or with this one.
type Decider struct {
	process *exec.Cmd
	samples io.WriteCloser
	wishes  *json.Decoder
}

// A Sample describes the second that has just ended.
type Sample struct {
	Second      int     `json:"second"`
	Concurrency float64 `json:"concurrency"`
	Ready       int     `json:"ready"`
}

// Concurrency is the load to show Knative for an interval. Knative would have
// queued the requests that our gateways refuse, so each of those counts as
// having waited out its whole deadline, which makes it scale sooner.
func Concurrency(requestSeconds float64, refused uint64, deadline, interval time.Duration) float64 {
	return (requestSeconds + float64(refused)*deadline.Seconds()) / interval.Seconds()
}

// StartDecider runs the program that BuildDecider made.
func StartDecider(program string) (*Decider, error) {
	process := exec.Command(program)
	process.Stderr = os.Stderr
	samples, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	wishes, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, fmt.Errorf("start Knative's decider: %w", err)
	}
	return &Decider{process: process, samples: samples, wishes: json.NewDecoder(wishes)}, nil
}

// Observe must be called once for each second. Knative decides at every other.
func (d *Decider) Observe(s Sample) (wanted int, decided bool, err error) {
	var wish struct {
		Decided bool `json:"decided"`
		Wanted  int  `json:"wanted"`
	}
	if err = json.NewEncoder(d.samples).Encode(s); err == nil {
		err = d.wishes.Decode(&wish)
	}
	if err != nil {
		return 0, false, fmt.Errorf("ask Knative's decider: %w", err)
	}
	return wish.Wanted, wish.Decided, nil
}

// Close ends the process.
func (d *Decider) Close() error {
	d.samples.Close()
	return d.process.Wait()
}
