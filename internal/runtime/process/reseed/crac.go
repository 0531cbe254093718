package reseed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
)

// A Cell is where a server's processes run.
type Cell interface {
	PIDs() []int
	InNetwork(func() error) error
}

// RunCallbacks has each JVM in which the program has registered with org.crac run its next callbacks, and waits for them.
// Those are beforeCheckpoint in the parent, and afterRestore in a clone. See agents/java/forktree/crac/Core.java.
func RunCallbacks(ctx context.Context, cell Cell) error {
	var jvms []net.Conn
	err := cell.InNetwork(func() error {
		for _, pid := range cell.PIDs() {
			conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: fmt.Sprint("@forktree-crac-", pid)})
			if err == nil {
				jvms = append(jvms, conn)
			} else if !errors.Is(err, syscall.ECONNREFUSED) {
				return err
			}
		}
		return nil
	})
	for _, jvm := range jvms {
		if err == nil {
			err = awaitOutcome(ctx, jvm)
		}
		jvm.Close()
	}
	return err
}

func awaitOutcome(ctx context.Context, jvm net.Conn) error {
	const mostBytes = 4096
	defer context.AfterFunc(ctx, func() { jvm.Close() })()
	answer, err := io.ReadAll(io.LimitReader(jvm, mostBytes))
	if thrown, failed := strings.CutPrefix(string(answer), "-"); failed {
		return fmt.Errorf("it threw %s", thrown)
	}
	if string(answer) != "+" {
		return cmp.Or(context.Cause(ctx), err, errors.New("its JVM ended"))
	}
	return nil
}
