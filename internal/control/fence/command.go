package fence

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/fencing"
)

const (
	commandTimeout = time.Minute
	outputKept     = 1 << 10 // bytes
)

// Commands are the operator's programs, either of which may be left out. Each is
// run with a node's name, site and host, and exits with 0 only if that machine is off.
type Commands struct {
	PowerOff string
	Confirm  string // must never stop a machine
}

// Check finds a mistake before the day on which a command is needed.
func (c Commands) Check() error {
	for _, program := range []string{c.PowerOff, c.Confirm} {
		if _, err := exec.LookPath(program); program != "" && err != nil {
			return fmt.Errorf("a fencing command must be a program, with no arguments: %w", err)
		}
	}
	return nil
}

func (c Commands) run(ctx context.Context, action fencing.Action, victim catalog.Member) error {
	program := c.Confirm
	if action == fencing.PowerOff {
		program = c.PowerOff
	}
	host, _, _ := net.SplitHostPort(victim.PeerAddr)
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var said tail
	cmd := exec.CommandContext(ctx, program, victim.Name, victim.Site, host)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &said, &said, time.Second
	// A command that outlived its reason could stop a machine that is selling again.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	runtime.LockOSThread() // Pdeathsig follows the thread
	defer runtime.UnlockOSThread()
	if err := cmd.Run(); err != nil && (cmd.ProcessState == nil || !cmd.ProcessState.Success()) {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(said))
	}
	return nil
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	*t = append(*t, p...)
	*t = (*t)[max(0, len(*t)-outputKept):]
	return len(p), nil
}
