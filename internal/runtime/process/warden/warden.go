// Package warden is the first process in an instance's namespaces. It runs what
// the node tells it to, watches the memory limit, and takes every process with
// it when it ends. It is this same binary, started under another name.
package warden

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/pager"
)

const (
	// Name is the argv[0] that makes the binary a warden.
	Name = "forktree-warden"
	// Hostname is every clone's.
	Hostname = "function"
	// The numbers below FirstServerPID stay free for the warden and CRIU, since
	// a clone's processes must get those of its parent's.
	FirstServerPID = 1000
)

// A warden's descriptors. Orders come on standard input, replies go to standard
// output, and standard error is what its children print.
const (
	OutputFD = 2
	AnchorFD = 3 // also that of its children
	MemoryFD = 4 // the snapshot's, for CRIU
	MarkFD   = 5 // the image's code, if Order.Mark is set
)

// AnchorPath is a file that a new server holds open as AnchorFD. In its clones a
// pager's anchor takes the file's place.
const AnchorPath = "run/anchor"

// An Order starts one program. The first also sets the namespaces up.
type Order struct {
	Argv, Env Words
	// Server says that the program is the function. Any other runs as root, and
	// the reply waits for it to end.
	Server bool
	// Restores is the number of the function's first process, if the program
	// leaves that behind.
	Restores int
	// Parent says that what it restores is no clone, but will be checkpointed again.
	Parent bool
	// Resume starts no program, but lets every stopped process go on.
	Resume bool
	// Terminate starts no program, but sends the server's first process SIGTERM.
	// What outlives that process gets SIGTERM as a termination says, and the warden waits for it.
	Terminate bool
	Serving   []int         // with Terminate, the processes that listen on the function's port
	HeadStart time.Duration // the longest that those have before the others are signalled
	// Inspect starts no program, but asks for Reply.Held.
	Inspect bool
	// Measure starts no program, but asks for Reply.Usage.
	Measure bool
	// ReadAhead starts no program, but has those parts cached.
	ReadAhead []FilePart
	// EndWarmup starts no program, but takes ReplicaWarmup away and applies a replica's ReadOnly.
	EndWarmup bool

	// Replica is set for a server that will never be checkpointed. It gets none of the settings that are for that.
	Replica *Identity

	Dir        string          // where the server starts, if not in /app
	Account    Account         // the server's, and the owner of what /tmp starts with
	Inodes     map[uint64]Path // files of an image that must have these inode numbers
	Copies     [][]Path        // files of an image that the cell must have its own of, each with all its names
	ReadOnly   []string        // folders of an image that the server may not write in; no link leads to them
	Writable   []string        // folders within those that it may write in all the same; likewise
	StopSignal unix.Signal     // that Terminate sends in place of SIGTERM; taken from the first order

	Notes map[string]string // for the agents of package reseed, by name

	MemoryLimit int64  // bytes
	MoreFiles   uint64 // that each process of a server may have open, beyond baseFiles
	InCgroup    bool   // that holds the cell to about that
	Scratch     string // an archive of what the folder Scratch starts with
	Mark        bool   // map the image, so that /proc shows which snapshot runs here
}

// Words travel as bytes. JSON's strings would replace what is not UTF-8, as a key seldom is.
type Words []string

func (w Words) MarshalJSON() ([]byte, error) {
	raw := make([][]byte, len(w))
	for i, word := range w {
		raw[i] = []byte(word)
	}
	return json.Marshal(raw)
}

func (w *Words) UnmarshalJSON(text []byte) error {
	var raw [][]byte
	err := json.Unmarshal(text, &raw)
	*w = make(Words, len(raw))
	for i, word := range raw {
		(*w)[i] = string(word)
	}
	return err
}

// A Reply answers an order. The last says why the warden ends, and is not asked for.
type Reply struct {
	PID   int // the server's, inside the namespace
	Error string
	Last  bool
	Held  []HeldFile
	Usage Usage
	// Routine marks the reports of Usage that come five times a second, and answer no order.
	Routine bool
}

// Leaving from an initialiser saves running those of the rest of the binary.
func init() {
	if len(os.Args) == 1 && os.Args[0] == Name && os.Getpid() == 1 {
		runtime.LockOSThread() // no_new_privs is the thread's
		replies := json.NewEncoder(os.Stdout)
		_ = replies.Encode(Reply{Error: run(replies).Error(), Last: true}) // the node may be gone
		os.Exit(1)
	}
}

// stopped is the low byte of the status of a thread that waits for its tracer.
const stopped = 0x7f

type exit struct {
	pid    int
	status unix.WaitStatus
}

func (e exit) String() string {
	if e.status.Signaled() {
		return "was ended by " + unix.SignalName(e.status.Signal())
	}
	return fmt.Sprint("exited with status ", e.status.ExitStatus())
}

func run(replies *json.Encoder) error {
	orders := json.NewDecoder(os.Stdin)
	var first Order
	if err := errors.Join(prepare(), receiveFiles(AnchorFD, MemoryFD), orders.Decode(&first)); err != nil {
		return err
	}
	volumes, err := furnish(first)
	if err != nil {
		return fmt.Errorf("setting up the namespaces: %w", err)
	}
	if first.Restores != 0 {
		// A clone that has no groups, or whose filter ignores setgroups, would have the node's.
		err := errors.Join(syscall.Setgroups(nil), followLinks(false))
		if err == nil && !first.Parent {
			err = pager.Intercept(AnchorFD)
		}
		if err != nil {
			return err
		}
	}
	shmem, err := newShmemMeter()
	if err != nil {
		return err
	}
	meter := meter{limit: first.MemoryLimit, shmem: shmem}
	next := make(chan Order, 1)
	next <- first
	go func() {
		for order := (Order{}); orders.Decode(&order) == nil; order = (Order{}) {
			next <- order
		}
		os.Exit(1) // the node is gone
	}()

	exits, started := make(chan exit), make(chan struct{}, 1)
	go reap(exits, started)
	tool, serverPID := 0, first.Restores // the node waits for the tool to end
	var server *exit
	var ending *termination
	for ticks := time.Tick(watchPeriod); server == nil || tool != 0 || ending != nil && unix.Kill(-1, 0) == nil; {
		var err error
		select {
		case order := <-next:
			if order.Measure {
				shmem.looks = mapsEvery - 1 // so this look is a whole one
				err = replies.Encode(Reply{Usage: meter.measure()})
				break
			}
			if order.Resume {
				if !order.InCgroup {
					boundData(first.MemoryLimit)
				}
				if err = followLinks(true); err == nil {
					err = errors.Join(unix.Kill(-1, unix.SIGCONT), replies.Encode(Reply{}))
				}
				break
			}
			if order.EndWarmup {
				var reply Reply
				if failure := endWarmup(volumes); failure != nil {
					reply.Error = failure.Error()
				}
				err = replies.Encode(reply)
				break
			}
			if len(order.ReadAhead) > 0 {
				readAhead(order.ReadAhead)
				err = replies.Encode(Reply{})
				break
			}
			if order.Inspect {
				err = replies.Encode(Reply{Held: heldFiles()})
				break
			}
			if order.Terminate {
				ending = newTermination(order, serverPID)
				err = errors.Join(unix.Kill(serverPID, cmp.Or(first.StopSignal, unix.SIGTERM)), replies.Encode(Reply{}))
				break
			}
			var pid int
			if pid, err = start(order); err == nil && order.Mark {
				err = takeMark()
			}
			if err != nil {
				return err
			}
			if order.Server {
				serverPID, err = pid, replies.Encode(Reply{PID: pid})
			} else {
				tool = pid
			}
			select {
			case started <- struct{}{}:
			default:
			}
		case e := <-exits:
			if e.status&0xff == stopped {
				if ending != nil { // or else a child has asked to be traced
					ending.watch.resume(e.pid, e.status)
				}
				continue
			}
			if e.pid == serverPID {
				server = &e
			} else if e.pid == tool && e.status == 0 {
				tool, err = 0, replies.Encode(Reply{})
			} else if e.pid == tool {
				tool, err = 0, replies.Encode(Reply{Error: e.String()})
			}
		case <-ticks:
			usage := meter.measure()
			if err = usage.check(first.MemoryLimit); err == nil {
				report(usage)
			}
		}
		if err != nil {
			return err
		}
		if ending != nil {
			ending.advance(server != nil)
		}
	}
	return fmt.Errorf("the server %v", server)
}

// report drops the reading if the node has not read the last, so that a node that has frozen
// does not hold up the watch on limits.
func report(usage Usage) {
	if unread, err := unix.IoctlGetInt(unix.Stdout, unix.TIOCINQ); err == nil && unread == 0 {
		_ = json.NewEncoder(os.Stdout).Encode(Reply{Usage: usage, Routine: true}) // the node may be gone
	}
}

// reap reports every process that ends, and every traced thread that stops. Orphans become the warden's children.
func reap(exits chan<- exit, started <-chan struct{}) {
	for {
		var e exit
		var err error
		if e.pid, err = unix.Wait4(-1, &e.status, 0, nil); err == nil {
			exits <- e
		} else if err == unix.ECHILD {
			<-started
		}
	}
}

func prepare() error {
	unix.Umask(0o022)
	// A signal to the node's process group asks the node to drain, which takes its clones alive.
	signal.Notify(make(chan os.Signal, 1), unix.SIGINT, unix.SIGTERM)
	return errors.Join(
		unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "hidepid=2"),
		// All cells draw on the machine's few thousand terminals.
		unix.Mount("devpts", "/dev/pts", "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, "newinstance,ptmxmode=666,mode=620,max=64"),
		// The node passes on whatever descriptors it was itself started with.
		unix.CloseRange(MemoryFD, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC),
		boundIPC(),
		mountDevicesFolder(),
		unix.Sethostname([]byte(Hostname)),
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
	)
}

// furnish returns the volumes that are yet to be made read-only.
func furnish(order Order) (volumes []*volume, err error) {
	if err := mountScratch(order); err != nil {
		return nil, err
	}
	// Opening /dev/stdout needs the pipe's permission.
	if err := unix.Fchown(OutputFD, int(order.Account.UID), int(order.Account.GID)); err != nil {
		return nil, err
	}
	if hasImage() {
		volumes, err = mountImage(order)
	} else if order.Restores != 0 && !order.Parent || order.Replica != nil {
		err = ownApp()
	}
	if err != nil {
		return nil, err
	}
	if order.Replica != nil {
		return volumes, assumeIdentity(order)
	}
	for _, v := range volumes {
		err = errors.Join(err, v.seal(), v.mount.Close())
	}
	return nil, errors.Join(err, writeDevices(), writeNotes(order.Notes))
}

func start(order Order) (int, error) {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer null.Close()
	attr := &syscall.ProcAttr{Env: order.Env, Files: []uintptr{null.Fd(), OutputFD, OutputFD, AnchorFD}}
	if order.Restores != 0 {
		attr.Files = append(attr.Files, MemoryFD)
		if order.Account.Capabilities() != 0 { // CRIU before 4.1 restores no ambient set, but passes its own on
			attr.Sys = &syscall.SysProcAttr{AmbientCaps: []uintptr{badge()}}
		}
	}
	if !order.Server {
		return syscall.ForkExec(order.Argv[0], order.Argv, attr)
	}
	anchorPath := "/" + AnchorPath
	if order.Replica != nil {
		anchorPath = os.DevNull // the launcher closes it
	}
	anchor, err := os.Open(anchorPath)
	if err != nil {
		return 0, err
	}
	defer anchor.Close()
	attr.Files[AnchorFD] = anchor.Fd()
	if err := setLimits(order); err != nil {
		return 0, err
	}
	return launch(order, attr.Files)
}
