package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Part is the command for one of a machine's nodes.
type Part struct {
	Host string   // as the file of hosts spells it
	Args []string // of this program
	Out  string   // the file that it writes
}

// RunParts runs all parts at once, each on an equal share of this process's cores, and joins their files into one.
// A part that fails does not stop the others, since the rest of the fleet needs their nodes.
func RunParts(ctx context.Context, parts []Part, out string) error {
	var allowed unix.CPUSet
	program, err := os.Executable()
	if err = errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return err
	}
	shares, err := shareCores(allowed, len(parts))
	if err != nil {
		return err
	}
	files, failures := make([][]byte, len(parts)), make([]error, len(parts))
	var running sync.WaitGroup
	for i, p := range parts {
		running.Go(func() {
			var err error
			if files[i], err = p.run(ctx, program, &shares[i]); err != nil {
				failures[i] = fmt.Errorf("%s: %w", p.Host, err)
			}
		})
	}
	running.Wait()
	if joined := slices.Concat(files...); len(joined) > 0 {
		err = os.WriteFile(out, joined, 0o644)
	}
	return errors.Join(append(failures, err)...)
}

// run needs a goroutine of its own, whose thread it uses up. A child gets its cores from the thread that forks it.
func (p Part) run(ctx context.Context, program string, cores *unix.CPUSet) ([]byte, error) {
	runtime.LockOSThread()
	if err := unix.SchedSetaffinity(0, cores); err != nil {
		return nil, fmt.Errorf("choose its cores: %w", err)
	}
	cmd := exec.CommandContext(ctx, program, p.Args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 30*time.Second
	if err := cmd.Run(); err != nil {
		return nil, err
	}
	defer os.Remove(p.Out)
	return os.ReadFile(p.Out)
}

// shareCores gives each part neighbouring cores, and leaves over those that do not go round.
func shareCores(allowed unix.CPUSet, parts int) ([]unix.CPUSet, error) {
	each := allowed.Count() / parts
	if each == 0 {
		return nil, fmt.Errorf("%d nodes need a core each, and this machine has %d; to share them anyway, start each with --host HOST+K", parts, allowed.Count())
	}
	shares := make([]unix.CPUSet, parts)
	for core, given := 0, 0; given < each*parts; core++ {
		if allowed.IsSet(core) {
			shares[given/each].Set(core)
			given++
		}
	}
	return shares, nil
}
