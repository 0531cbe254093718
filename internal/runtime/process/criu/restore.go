package criu

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/runtime/process/criu/inotify"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// restoreFinished is what CRIU sends its lazy-pages daemon in place of a process.
const restoreFinished = 0x52535446

// A Restoration is the making of one clone, or of the parent again.
type Restoration struct {
	Checkpoint
	Jail  *jail.Jail
	Cell  *jail.Cell           // new, and opened with the pager's anchor and the snapshot's memory
	Pager *pager.Pager         // it is CRIU's lazy-pages daemon; nil for the parent, see Checkpoint.AsOriginal
	SetUp warden.Order         // the settings of the cell's first order
	Hot   func(chunk int) bool // see Pager.Guard

	// The clone's monotonic clocks show the checkpoint's age, and Ahead more.
	Ahead time.Duration

	// The clocks showed at least that age by then. They lag by however long CRIU took to set them.
	age    time.Duration
	agedAt time.Time
}

// Restore makes a clone that is stopped, and returns the machine's number for
// its first process. After an error the cell must be killed.
func (t *Tool) Restore(ctx context.Context, r *Restoration) (pid int, err error) {
	age, err := ageOf(r.Jail.Root)
	if err != nil {
		return 0, err
	}
	age += r.Ahead
	if err := t.restoreStopped(ctx, r, age); err != nil {
		return 0, err
	}
	r.age, r.agedAt = age, time.Now()
	if err := cmp.Or(checkRights(r.Cell, r.Account, r.Pager != nil), checkHoldings(r.Cell, r.Holdings)); err != nil {
		return 0, cmp.Or(r.Cell.Err(), err)
	}
	if pid, err = r.Cell.OuterPID(r.PID); err != nil {
		return 0, err
	}
	if r.Pager != nil {
		err = r.Pager.Guard(r.Hot)
	}
	if err == nil {
		err = markWiped(r.Cell, r.Origins)
	}
	if err != nil {
		return 0, err
	}
	if err := joinLoops(r.Cell, r.Loops); err != nil {
		return 0, err
	}
	if err := setOptions(r.Cell, r.Options); err != nil {
		return 0, err
	}
	if err := errors.Join(resendDatagrams(r.Cell, r.Datagrams), inotify.Replay(r.Cell, r.Inotify)); err != nil {
		return 0, err
	}
	return pid, retakeLocks(r.Cell, r.Locks)
}

// AgeSleeps must come just before a restored clone first runs. Its clocks and the kernel's timers have run since Restore.
func (r *Restoration) AgeSleeps() error {
	return ageSleeps(r.Cell, r.Sleeps, r.age+time.Since(r.agedAt))
}

func (t *Tool) restoreStopped(ctx context.Context, r *Restoration, age time.Duration) error {
	work := "run/restore-" + rand.Text()
	if err := r.Jail.Root.Mkdir(work, 0o700); err != nil {
		return err
	}
	defer r.Jail.Root.RemoveAll(work)
	images := work + "/images"
	if err := ageImages(r.Jail.Root, images, r.Timed, age); err != nil {
		return err
	}
	order := t.imageOrder("restore", images, work, "--restore-detached", "--leave-stopped", "--inherit-fd", fmt.Sprintf("fd[%d]:%s", warden.OutputFD, r.Output))
	r.SetUp.Argv, r.SetUp.Env, r.SetUp.Restores, r.SetUp.Parent = order.Argv, order.Env, r.PID, r.Pager == nil
	if r.Pager == nil {
		return run(ctx, r.Jail, r.Cell, r.SetUp, work)
	}
	dir, err := r.Jail.Root.Open(work)
	if err != nil {
		return err
	}
	defer dir.Close()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/lazy-pages.socket", dir.Fd())})
	if err != nil {
		return err
	}
	defer listener.Close()
	received := make(chan error, 1)
	go func() {
		conn, err := listener.AcceptUnix()
		if err == nil {
			defer conn.Close()
			err = r.receive(conn)
		}
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) { // else CRIU has given up, and says why
			r.Cell.Kill(err)
		}
		received <- err
	}()

	r.SetUp.Argv = append(r.SetUp.Argv, "--lazy-pages",
		"--inherit-fd", fmt.Sprintf("fd[%d]:%s", warden.AnchorFD, warden.AnchorPath),
		"--inherit-fd", fmt.Sprintf("fd[%d]:%s", warden.MemoryFD, memoryPath))
	if err = run(ctx, r.Jail, r.Cell, r.SetUp, work); err != nil {
		err = blameEnded(err)
		r.Cell.Kill(err)
		listener.Close()
	}
	return cmp.Or(err, <-received)
}

// endedTask matches CRIU's complaint about a file of a process or thread that clones do not have.
var endedTask = regexp.MustCompile(`Can't open file \S*(proc/\d+\S*) on restore: No such file`)

func blameEnded(err error) error {
	if match := endedTask.FindStringSubmatch(err.Error()); match != nil {
		return fmt.Errorf("the server holds /%s, whose process or thread has ended; it must close that before it reports ready: %w", match[1], err)
	}
	return err
}

// receive hands each process's userfaultfd to the pager as it comes, because
// processes fault while they are still being restored.
func (r *Restoration) receive(conn *net.UnixConn) error {
	for {
		var pid int32
		if err := binary.Read(conn, binary.NativeEndian, &pid); err != nil || pid == restoreFinished {
			return err
		}
		if pid < 0 {
			continue // a zombie
		}
		uffd, err := pager.ReceiveDescriptor(conn)
		if err != nil {
			return fmt.Errorf("receiving a userfaultfd from CRIU: %w", err)
		}
		extents, known := r.Extents[int(pid)]
		if !known {
			unix.Close(uffd) // the process is killed without ever having run
			return fmt.Errorf("CRIU restores process %d, which the snapshot does not have", pid)
		}
		layout := pager.Layout{PID: int(pid), Extents: extents, Anonymous: r.Anonymous[int(pid)], PageTable: r.Cell.Path(fmt.Sprintf("/proc/%d/pagemap", pid))}
		layout.Marks, layout.OuterPID = r.Marks[int(pid)], func() (int, error) { return r.Cell.OuterPID(int(pid)) }
		if err := r.Pager.Serve(uffd, layout); err != nil {
			return err
		}
	}
}
