package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"
)

// A message is one line of a generator's standard output.
type message struct {
	Ready    bool      `json:"ready,omitempty"`
	Progress *Progress `json:"progress,omitempty"`
	Summary  *Summary  `json:"summary,omitempty"`
	Error    string    `json:"error,omitempty"`
}

// Main is the whole of a generator's process. It reads a Job as JSON from
// stdin, and writes lines of JSON to stdout: {"ready":true} once its
// connections are open, {"progress":...} as it runs, and last {"summary":...}
// or {"error":...}. If the job has no start time, Main reads one from stdin
// after it is ready, and stops early if stdin then closes.
func Main(ctx context.Context, stdin io.Reader, stdout io.Writer) error {
	out := json.NewEncoder(stdout)
	summary, err := serve(ctx, json.NewDecoder(stdin), out)
	if err != nil {
		out.Encode(message{Error: err.Error()})
		return err
	}
	return out.Encode(message{Summary: summary})
}

func serve(ctx context.Context, in *json.Decoder, out *json.Encoder) (*Summary, error) {
	var job Job
	if err := in.Decode(&job); err != nil {
		return nil, fmt.Errorf("read the job, as JSON, from standard input: %w", err)
	}
	job.ownProcess = true
	// With more threads or a tighter heap, the collector of this small, busy process would
	// cost more than its requests do.
	runtime.GOMAXPROCS(2)
	debug.SetGCPercent(400)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	start := func() (time.Time, error) {
		if err := out.Encode(message{Ready: true}); err != nil || !job.Start.IsZero() {
			return job.Start, err
		}
		var at time.Time
		if err := in.Decode(&at); err != nil {
			return at, fmt.Errorf("read the start time from standard input: %w", err)
		}
		go func() {
			in.Token()
			cancel(errors.New("the process that started the load generator has gone"))
		}()
		return at, nil
	}
	return run(ctx, job, start, func(p Progress) { out.Encode(message{Progress: &p}) })
}

// A Process is a generator in a process of its own. Call Begin and then Wait,
// or Kill.
type Process struct {
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	stdout *json.Decoder
}

// Command runs the generator of a forktree binary, until ctx ends at the latest.
func Command(ctx context.Context, binary string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, "lab", "load")
	cmd.Stderr = os.Stderr
	// Where the kernel shares CPU between sessions (autogroup), a session of its
	// own keeps the fleet's hundreds of threads from starving the generator's
	// one. It needs no signal from the terminal, since it ends with its input.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

// Launch starts cmd, which must call Main, gives it the job, and returns once
// its connections are open.
func Launch(cmd *exec.Cmd, job Job) (*Process, error) {
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the load generator: %w", err)
	}
	favour(cmd.Process.Pid)
	p := &Process{cmd: cmd, stdin: stdin, stdout: json.NewDecoder(stdout)}
	job.Start = time.Time{}
	if err = json.NewEncoder(stdin).Encode(job); err == nil {
		_, err = p.next()
	}
	if err != nil {
		p.Kill()
		return nil, err
	}
	return p, nil
}

// Begin sets the scenario's second 0, which should lie a little ahead.
func (p *Process) Begin(start time.Time) error { return json.NewEncoder(p.stdin).Encode(start) }

// Wait passes on the generator's progress until it has ended. progress may be nil.
func (p *Process) Wait(progress func(Progress)) (*Summary, error) {
	for {
		switch m, err := p.next(); {
		case err != nil:
			p.Kill()
			return nil, err
		case m.Summary != nil:
			p.stdin.Close()
			return m.Summary, p.cmd.Wait()
		case m.Progress != nil && progress != nil:
			progress(*m.Progress)
		}
	}
}

// Kill ends the generator. It is harmless after Wait, but must not be called
// while Wait runs; cancel the command's context for that.
func (p *Process) Kill() {
	p.cmd.Process.Kill()
	p.cmd.Wait()
}

func (p *Process) next() (message, error) {
	var m message
	if err := p.stdout.Decode(&m); err != nil {
		return m, fmt.Errorf("the load generator ended without a result: %w", err)
	}
	if m.Error != "" {
		return m, fmt.Errorf("load generator: %s", m.Error)
	}
	return m, nil
}

// favour keeps a busy node from delaying the load that judges it, where this
// process has the right to. Real buyers do not share the node's cores.
func favour(pid int) {
	const niceness = -15
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness)
		}
	}
	os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte(strconv.Itoa(niceness)), 0)
}
