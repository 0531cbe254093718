package jail

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// A Cell is a warden and the processes under it. It stays in the node's process
// group, and dies with the node.
type Cell struct {
	cmd     *exec.Cmd
	network *os.File
	sockets sockets
	orders  *json.Encoder
	replies chan warden.Reply
	gone    chan struct{}
	cause   atomic.Pointer[error]
}

// Files are what a clone's cell is given. Package warden says what each is for.
type Files struct{ Anchor, Memory, Mark *os.File }

// Open starts a cell with no network but loopback. Its programs print to output.
func (j *Jail) Open(output io.Writer, files Files) (*Cell, error) {
	null, err := os.Open(os.DevNull) // keeps the warden's own descriptors off the numbers of those that are nil
	if err != nil {
		return nil, err
	}
	defer null.Close()
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{warden.Name}, Env: []string{"GOMAXPROCS=1"},
		Stderr: output, ExtraFiles: []*os.File{cmp.Or(files.Anchor, null), cmp.Or(files.Memory, null), cmp.Or(files.Mark, null)},
		SysProcAttr: &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS,
			Pdeathsig:  unix.SIGKILL,
		},
	}
	var orders io.Writer
	var replies io.Reader
	err = j.inside(func() (err error) {
		if orders, err = cmd.StdinPipe(); err != nil {
			return err
		}
		if replies, err = cmd.StdoutPipe(); err != nil {
			return err
		}
		return cmd.Start()
	})
	if err != nil {
		return nil, fmt.Errorf("starting a process in new namespaces: %w", err)
	}
	c := &Cell{cmd: cmd, orders: json.NewEncoder(orders), replies: make(chan warden.Reply, 1), gone: make(chan struct{})}
	c.network, err = os.Open(c.proc("ns/net"))
	go c.follow(replies)
	if err == nil {
		err = c.InNetwork(func() error { return errors.Join(raiseLoopback(), skipTimeWait()) })
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("setting up an instance's network: %w", err)
	}
	return c, nil
}

func (c *Cell) follow(replies io.Reader) {
	for in := json.NewDecoder(replies); ; {
		var reply warden.Reply
		if in.Decode(&reply) != nil {
			break
		}
		if reply.Last {
			c.Kill(errors.New(reply.Error))
		} else {
			c.replies <- reply // there is one for each order, and one order at a time
		}
	}
	// The kernel lets the warden be reaped only once its namespace is empty.
	c.Kill(fmt.Errorf("its warden ended: %w", c.cmd.Wait()))
	c.network.Close()
	c.sockets.close()
	close(c.gone)
}

// Run gives the warden an order, and returns the server's number inside the cell
// if it starts one. The cell is killed if ctx ends first.
func (c *Cell) Run(ctx context.Context, order warden.Order) (int, error) {
	defer context.AfterFunc(ctx, func() { c.Kill(context.Cause(ctx)) })()
	_ = c.orders.Encode(order) // fails only if the warden is gone, which says more
	var reply warden.Reply
	select {
	case reply = <-c.replies:
	case <-c.gone:
		if len(c.replies) == 0 {
			return 0, c.Err()
		}
		reply = <-c.replies
	}
	if reply.Error != "" {
		return 0, fmt.Errorf("%s %s", filepath.Base(order.Argv[0]), reply.Error)
	}
	return reply.PID, nil
}

// Kill ends every process without waiting. The first cause is kept.
func (c *Cell) Kill(cause error) {
	c.cause.CompareAndSwap(nil, &cause)
	_ = c.cmd.Process.Kill() // fails only if it is gone
}

// Close kills the cell and waits until it is gone.
func (c *Cell) Close() {
	c.Kill(errors.New("it was killed"))
	<-c.gone
}

// Gone is closed once no process is left.
func (c *Cell) Gone() <-chan struct{} { return c.gone }

// Err says why the cell is dead or dying, or is nil.
func (c *Cell) Err() error {
	if cause := c.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// Path returns the node's name for a path in the cell.
func (c *Cell) Path(inside string) string { return c.proc("root" + inside) }

func (c *Cell) proc(name string) string { return fmt.Sprintf("/proc/%d/%s", c.cmd.Process.Pid, name) }
