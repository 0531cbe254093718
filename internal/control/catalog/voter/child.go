package voter

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/sys/cores"
)

// childName is the child's first argument, by which it knows what it is. The
// second is its childConfig, as JSON.
const childName = "forktree-etcd"

type childConfig struct {
	ID, Cluster uint64
	Voters      int
	Data        string
	Quota       int64 // bytes
	InDoubt     bool  // see DoubtKey
}

// A childStatus is a line of JSON on the child's output, sent when it changes.
type childStatus struct {
	Leader uint64 // a member's ID, or zero
	Start  Seen   // a lone voter's position before it served anyone; zero till then
}

// A child is the node's handle on its etcd process.
type child struct {
	config  childConfig
	process *os.Process
	latest  atomic.Pointer[childStatus]

	caughtUp   chan struct{} // closed when the status has a Start
	caughtUpAt time.Time
	exited     chan struct{}
	exitErr    error
}

func startChild(f *folder, config childConfig, log *slog.Logger) (*child, error) {
	argument, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe",
		Args: []string{childName, string(argument)},
		Dir:  filepath.Join(f.path, socketsDir),
		// Neither the token nor a proxy setting may reach etcd. A few threads are
		// enough, and idle more cheaply than one for each core. A build with the race
		// detector needs its options there too; see the Makefile.
		Env:         []string{fmt.Sprint("GOMAXPROCS=", min(cores.All(), 8)), "GORACE=" + os.Getenv("GORACE")},
		ExtraFiles:  []*os.File{f.dir},
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	c := &child{config: config, caughtUp: make(chan struct{}), exited: make(chan struct{})}
	started := make(chan error)
	go c.run(cmd, started, log)
	return c, <-started
}

func (c *child) run(cmd *exec.Cmd, started chan<- error, log *slog.Logger) {
	// The kernel kills the child when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := cmd.StdoutPipe()
	if err == nil {
		cmd.Stderr = cmd.Stdout
		err = cmd.Start()
	}
	c.process = cmd.Process
	if started <- err; err != nil {
		return
	}
	c.readOutput(output, log)
	c.exitErr = cmd.Wait()
	close(c.exited)
}

// readOutput takes the status lines, and logs the first of the others, which
// are etcd's last words.
func (c *child) readOutput(output io.Reader, log *slog.Logger) {
	const maxLogged = 40
	reader := bufio.NewReader(output)
	for logged := 0; ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		var status childStatus
		if json.Unmarshal([]byte(line), &status) != nil {
			if logged++; logged <= maxLogged {
				log.Error("etcd: " + strings.TrimSpace(line))
			}
			continue
		}
		c.latest.Store(&status)
		if status.Start.Revision > 0 && c.caughtUpAt.IsZero() {
			c.caughtUpAt = time.Now()
			close(c.caughtUp)
		}
	}
}

// status is zero for a nil child.
func (c *child) status() childStatus {
	if c == nil || c.latest.Load() == nil {
		return childStatus{}
	}
	return *c.latest.Load()
}

func (c *child) kill() {
	c.process.Kill() // fails only if it is gone already
	<-c.exited
}
