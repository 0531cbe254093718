package criu

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/image/pager"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// restoreFinished is what CRIU sends its lazy-pages daemon in place of a process.
const restoreFinished = 0x52535446

// Restore brings the checkpoint to life in a new cell, with pages as its
// lazy-pages daemon. setUp holds the settings of the cell's first order.
func (t *Tool) Restore(ctx context.Context, j *jail.Jail, cell *jail.Cell, c Checkpoint, pages *pager.Pager, setUp warden.Order) error {
	work := "run/restore-" + rand.Text()
	if err := j.Root.Mkdir(work, 0o700); err != nil {
		return err
	}
	defer j.Root.RemoveAll(work)
	dir, err := j.Root.Open(work)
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
			err = receive(conn, c, pages)
		}
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) { // else CRIU has given up, and says why
			cell.Kill(err)
		}
		received <- err
	}()

	order := t.imageOrder("restore", work, "--restore-detached", "--lazy-pages",
		"--inherit-fd", fmt.Sprintf("fd[%d]:%s", warden.OutputFD, c.Output),
		"--inherit-fd", fmt.Sprintf("fd[%d]:%s", warden.AnchorFD, warden.AnchorPath))
	setUp.Argv, setUp.Env, setUp.Restores = order.Argv, order.Env, c.PID
	if err := run(ctx, j, cell, setUp, work); err != nil {
		return err
	}
	return <-received
}

// receive hands each process's userfaultfd to the pager as it comes, because
// processes fault while they are still being restored.
func receive(conn *net.UnixConn, c Checkpoint, pages *pager.Pager) error {
	for {
		var pid int32
		if err := binary.Read(conn, binary.NativeEndian, &pid); err != nil || pid == restoreFinished {
			return err
		}
		if pid < 0 {
			continue // a zombie
		}
		uffd, err := receiveDescriptor(conn)
		if err != nil {
			return fmt.Errorf("receiving a userfaultfd from CRIU: %w", err)
		}
		extents, known := c.Extents[int(pid)]
		if !known {
			unix.Close(uffd) // CRIU still has it, and is killed before it lets anything run
			return fmt.Errorf("CRIU restores process %d, which the snapshot does not have", pid)
		}
		if err := pages.Serve(uffd, extents); err != nil {
			return err
		}
	}
}

func receiveDescriptor(conn *net.UnixConn) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:size]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, errors.New("none came; the node may be out of descriptors")
}
