package jail

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/cgroup"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/sys/ram"
)

// A cell's cgroup also holds its warden and CRIU, and so allows this much more than
// the server may have. The warden enforces the exact limits, but only now and then.
const spareTasks, spareBytes = 32, 64 << 20

const errOutOfMemory = ram.Kill("the kernel killed a process of the server's for want of memory; raise memory_limit_mb in the manifest, unless it was the node's memory that ran out")

// A Cell is a warden and the processes under it. It stays in the node's process
// group, and dies with the node.
type Cell struct {
	cmd      *exec.Cmd
	group    *cgroup.Group
	limit    int64 // on the group's memory
	output   *redirected
	handOver *os.File // the socket by which the warden gets its files
	network  *os.File
	address  netip.Addr // see SetAddress
	sockets  sockets
	closings closings
	index    socketIndex
	orders   *json.Encoder
	replies  chan warden.Reply
	usage    chan warden.Usage
	gone     chan struct{}
	cause    atomic.Pointer[error]
	lastBusy atomic.Pointer[string] // a thread's folder; see Activity
}

// Files are what a clone's cell is given. Package warden says what each is for.
type Files struct{ Anchor, Memory, Mark *os.File }

// Open starts a cell with no network but loopback. Its programs print to output.
func (j *Jail) Open(output io.Writer, files Files) (*Cell, error) {
	null, err := os.Open(os.DevNull) // stands in for the files that are nil
	if err != nil {
		return nil, err
	}
	defer null.Close()
	c, err := j.blankCell()
	if err != nil {
		return nil, err
	}
	c.output.to.Store(&output)
	defer c.handOver.Close()
	if err := warden.HandOver(c.handOver, cmp.Or(files.Anchor, null), cmp.Or(files.Memory, null), cmp.Or(files.Mark, null)); err != nil {
		c.Close()
		return nil, fmt.Errorf("giving a warden its files: %w; %v", err, c.Err())
	}
	return c, nil
}

// A redirected writer drops what it is given until it has been told where that goes.
type redirected struct{ to atomic.Pointer[io.Writer] }

func (r *redirected) Write(p []byte) (int, error) {
	if to := r.to.Load(); to != nil {
		return (*to).Write(p)
	}
	return len(p), nil
}

// launch starts a cell whose warden waits for its files.
func (j *Jail) launch() (_ *Cell, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	near, far := os.NewFile(uintptr(pair[0]), "hand-over"), os.NewFile(uintptr(pair[1]), "hand-over")
	defer func() {
		if far.Close(); err != nil {
			near.Close()
		}
	}()
	output := &redirected{}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{warden.Name}, Env: []string{"GOMAXPROCS=1"},
		Stderr: output, ExtraFiles: []*os.File{far, far, far}, // the socket keeps the three numbers free
		SysProcAttr: &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS,
			Pdeathsig:  unix.SIGKILL,
		},
	}
	group, err := cgroup.New(warden.MaxTasks + spareTasks)
	if err != nil {
		return nil, err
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
		return group.Start(cmd)
	})
	if err != nil {
		group.Remove()
		return nil, fmt.Errorf("starting a process in new namespaces: %w", err)
	}
	c := &Cell{cmd: cmd, group: group, output: output, handOver: near, orders: json.NewEncoder(orders), replies: make(chan warden.Reply, 1), usage: make(chan warden.Usage), gone: make(chan struct{})}
	c.network, err = os.Open(c.proc("ns/net"))
	go c.follow(replies)
	if err == nil {
		err = c.InNetwork(func() error { return errors.Join(raiseLoopback(), addRoute(Peer), j.skipTimeWait()) })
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
		if reply.Last && c.group == nil && strings.HasSuffix(reply.Error, "SIGKILL") && ram.ClaimKill() {
			c.Kill(ram.ErrRanOut)
		} else if reply.Last {
			c.Kill(cmp.Or(c.OutOfMemory(), errors.New(reply.Error)))
		} else if reply.Routine {
			select {
			case c.usage <- reply.Usage:
			default:
			}
		} else {
			c.replies <- reply // there is one for each order, and one order at a time
		}
	}
	// The kernel lets the warden be reaped only once its namespace is empty.
	ended := fmt.Errorf("its warden ended: %w", c.cmd.Wait())
	c.Kill(cmp.Or(c.OutOfMemory(), ended))
	c.group.Remove()
	c.handOver.Close()
	c.network.Close()
	c.sockets.close()
	close(c.gone)
}

// Run gives the warden an order, and returns the server's number inside the cell
// if it starts one. The cell is killed if ctx ends first.
func (c *Cell) Run(ctx context.Context, order warden.Order) (int, error) {
	reply, err := c.ask(ctx, order)
	return reply.PID, err
}

// HeldFiles describes those of the cell's processes, which must be stopped.
func (c *Cell) HeldFiles(ctx context.Context) ([]warden.HeldFile, error) {
	reply, err := c.ask(ctx, warden.Order{Inspect: true})
	return reply.Held, err
}

// Measure returns what the server takes now.
func (c *Cell) Measure(ctx context.Context) (warden.Usage, error) {
	reply, err := c.ask(ctx, warden.Order{Measure: true})
	return reply.Usage, err
}

// Usage gives the warden's own readings to whoever waits for one.
func (c *Cell) Usage() <-chan warden.Usage { return c.usage }

func (c *Cell) ask(ctx context.Context, order warden.Order) (reply warden.Reply, err error) {
	defer context.AfterFunc(ctx, func() { c.Kill(context.Cause(ctx)) })()
	if order.MemoryLimit > 0 {
		c.limit = order.MemoryLimit + spareBytes
		if err := c.group.LimitMemory(c.limit); err != nil {
			return reply, cmp.Or(c.Err(), err)
		}
	}
	order.InCgroup = c.group != nil
	_ = c.orders.Encode(order) // fails only if the warden is gone, which says more
	select {
	case reply = <-c.replies:
	case <-c.gone:
		if len(c.replies) == 0 {
			return reply, c.Err()
		}
		reply = <-c.replies
	}
	if reply.Error != "" && len(order.Argv) == 0 {
		return reply, errors.New(reply.Error)
	} else if reply.Error != "" {
		return reply, fmt.Errorf("%s %s", filepath.Base(order.Argv[0]), reply.Error)
	}
	return reply, nil
}

// RaiseMemoryLimit makes room for a checkpoint, which counts as the cell's, and returns the bytes that it adds.
// A checkpoint holds a page once for each process that has it, so it may be some times the limit.
func (c *Cell) RaiseMemoryLimit() (room int64, err error) {
	const mostTimes = 16
	const pagemapEntry = 8 // bytes, which CRIU reads for each page of a mapping, even if that is only reserved
	for _, process := range c.processes() {
		var size, resident, ofFiles int64 // pages
		fmt.Sscan(read(process, "statm"), &size, &resident, &ofFiles)
		room += (resident-ofFiles)*int64(os.Getpagesize()) + size*pagemapEntry
	}
	room = min(room+c.limit, mostTimes*c.limit)
	return room, c.group.LimitMemory(c.limit + room)
}

// OutOfMemory returns an error if the kernel has killed one of the cell's processes for that.
func (c *Cell) OutOfMemory() error {
	if c.group.RanOutOfMemory() {
		return errOutOfMemory
	}
	return nil
}

// RanOutOfMemory is OutOfMemory, also for a cell that is gone.
func (c *Cell) RanOutOfMemory() bool {
	return c.OutOfMemory() != nil || errors.Is(c.Err(), errOutOfMemory)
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

// Yield is cgroup.Group.Yield.
func (c *Cell) Yield(atMost time.Duration) (end func()) { return c.group.Yield(atMost) }
