package wasm

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	goruntime "runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/ram"
)

// workerEnv is all that a worker inherits. The second processor is for
// the worker's own goroutines.
var workerEnv = []string{"GOMAXPROCS=2"}

// workerTimerSlack is how late a worker's timers may fire, except on the thread
// that runs the guest. Go's monitor thread polls every 20 µs beside a goroutine
// that never yields, and slack is the one way to slow it down.
const workerTimerSlack = 4 * time.Millisecond

// A process is a worker, seen from the node.
type process struct {
	pid     int
	socket  *socket
	conn    *wire.Conn
	traffic *traffic
	line    line
	output  *output.Writer

	ctx  context.Context // ends when the process is killed or dies
	kill context.CancelCauseFunc
	gone chan struct{}
	exit string // how it ended; set before gone is closed
}

func (r *wasmRuntime) spawn() (*process, error) {
	r.mu.Lock()
	if r.ctx.Err() != nil {
		r.mu.Unlock()
		return nil, errClosed
	}
	r.running.Add(1)
	r.mu.Unlock()

	p := &process{output: output.NewWriter(r.log), gone: make(chan struct{})}
	p.ctx, p.kill = context.WithCancelCause(r.ctx)
	cmd, err := p.start()
	if err != nil {
		p.kill(err)
		r.running.Done()
		return nil, fmt.Errorf("starting an instance's process: %w", err)
	}
	go func() {
		defer r.running.Done()
		_ = cmd.Wait() // a worker never ends well
		p.output.End()
		p.exit = cmd.ProcessState.String()
		if status, _ := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signal() == syscall.SIGKILL && p.ctx.Err() == nil && ram.ClaimKill() {
			p.kill(ram.ErrRanOut)
		}
		p.kill(nil)
		close(p.gone)
	}()
	return p, nil
}

func (p *process) start() (*exec.Cmd, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	defer ours.Close()
	conn, err := newSocket(ours)
	if err != nil {
		return nil, err
	}
	claims, err := p.line.openClaims()
	if err != nil {
		conn.Close()
		return nil, err
	}
	defer claims.Close()
	p.socket, p.conn = conn, wire.NewConn(conn)
	var pipes []*os.File
	if p.traffic, pipes, err = newTraffic(); err != nil {
		p.closeUnused()
		return nil, err
	}
	defer pipes[0].Close()
	defer pipes[1].Close()
	cmd := exec.CommandContext(p.ctx, "/proc/self/exe")
	cmd.Args = []string{wire.WorkerName}
	cmd.Env = workerEnv
	cmd.Stderr = p.output
	cmd.ExtraFiles = []*os.File{theirs, claims, pipes[0], pipes[1]}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	lastingThreads() <- func() { started <- cmd.Start() }
	if err := <-started; err != nil {
		p.closeUnused()
		return nil, err
	}
	p.pid = cmd.Process.Pid
	return cmd, nil
}

func socketPair() (ours, theirs *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(fds[0]), "node"), os.NewFile(uintptr(fds[1]), "worker"), nil
}

// closeUnused is for a process that is gone, and never became an instance.
func (p *process) closeUnused() {
	p.socket.Close()
	p.line.close(errKilled)
	if p.traffic != nil {
		p.traffic.close()
	}
}

// lastingThreads runs functions on threads that live as long as the node.
// The kernel sends the parent-death signal when the thread that started a
// process ends, and Go ends threads when it likes.
var lastingThreads = sync.OnceValue(func() chan<- func() {
	const threads = 4 // each is blocked until its child has called exec
	work := make(chan func())
	for range threads {
		go func() {
			goruntime.LockOSThread()
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(workerTimerSlack), 0, 0, 0) // for children to inherit
			for f := range work {
				f()
			}
		}()
	}
	return work
})
