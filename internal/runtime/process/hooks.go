package process

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A hook's request has these, the seed only after a clone. A gateway strips them from clients'.
const (
	seedHeader     = "Forktree-Seed" // 32 fresh random bytes, in hexadecimal
	instanceHeader = "Forktree-Instance"
)

// A connection that no worker has accepted is looked at again after these times.
const firstLook, lastLook = 50 * time.Microsecond, 2 * time.Millisecond

// beforeCheckpoint sends that hook to each worker, and then runs org.crac's callbacks, which may stop the web server.
func (in *instance) beforeCheckpoint() error {
	if err := in.sendBeforeCheckpoint(); err != nil {
		return err
	}
	return in.runCallbacks(context.Background(), "beforeCheckpoint")
}

// runCallbacks does nothing in a replica, which has no agent.
func (in *instance) runCallbacks(ctx context.Context, name string) error {
	late := fmt.Errorf("it had not returned within the manifest's timeout of %v", in.fn.Timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, in.fn.Timeout, late)
	defer cancel()
	if err := reseed.RunCallbacks(ctx, in.cell); err != nil {
		return fmt.Errorf("a callback for org.crac's %s failed: %s", name, in.output.Redact(err.Error()))
	}
	return nil
}

func (in *instance) sendBeforeCheckpoint() error {
	if in.fn.BeforeCheckpoint == "" {
		return nil
	}
	call := func(c client) error {
		return in.callHook(c, "before-checkpoint", in.fn.BeforeCheckpoint, http.Header{}, nil, in.fn.Timeout)
	}
	l := in.listeners()
	if len(l.onPort) <= 1 || l.proxied(in.cell) {
		return call(in.client)
	}
	workers := in.gather(l)
	reached := slices.Collect(maps.Keys(workers))
	missed := l.missed(in.cell, reached)
	if err := forEach(workers, func(_ jail.Process, conn jail.Conn) error { return call(in.client.over(conn)) }); err != nil {
		return err
	}
	if len(missed) > 0 {
		return fmt.Errorf("the before-checkpoint hook did not reach processes that hold port %d and accepted no connection (%s). If they are helpers, have them close "+
			"that socket; if they are workers, turn off their lock around accept", in.fn.Port, strings.Join(missed, ", "))
	}
	return nil
}

// afterClone runs org.crac's callbacks, and sends that hook to each worker. Where others may be
// started, it also makes sure that none is ever sent a request before the hook.
func (in *instance) afterClone(ctx context.Context, supervised bool) error {
	if err := in.runCallbacks(ctx, "afterRestore"); err != nil || in.fn.AfterClone == "" {
		return err
	}
	if len(in.cell.PIDs()) > 1 {
		if l := in.listeners(); l.proxied(in.cell) {
			in.proxied = &proxiedServer{in: in}
			return in.proxied.hook(l.inner)
		}
	}
	if !supervised {
		return in.callAfterClone(in.client)
	}
	h := &hookedWorkers{in: in, plain: in.client, calls: map[string]*hookCall{}}
	in.client.workers = h
	in.awaitRest(ctx, settleTime) // a supervisor may replace workers that seem to it to have hung
	return forEach(in.gather(in.listeners()), func(p jail.Process, conn jail.Conn) error {
		_, err := h.ensure(p, conn)
		return err
	})
}

func forEach(workers map[jail.Process]jail.Conn, do func(jail.Process, jail.Conn) error) (err error) {
	results := make(chan error)
	for p, conn := range workers {
		go func() { results <- do(p, conn) }()
	}
	for range workers {
		err = cmp.Or(err, <-results)
	}
	return err
}

func (in *instance) callAfterClone(c client) error {
	var seed [32]byte
	rand.Read(seed[:])
	return in.callHook(c, "after-clone", in.fn.AfterClone, http.Header{seedHeader: {hex.EncodeToString(seed[:])}}, nil, in.fn.Timeout)
}

func (in *instance) callHook(c client, name, path string, header http.Header, body []byte, limit time.Duration) error {
	header.Set(instanceHeader, in.id)
	var answer abi.Response
	response, _, err := c.do(context.Background(), nil, in.fn.HookRequest(path, header, body), time.Now().Add(limit))
	if err == nil {
		answer, err = abi.ParseResponse(response)
	} else if cause := cmp.Or(in.cell.OutOfMemory(), in.cell.Err()); cause != nil {
		err = fmt.Errorf("%w; %v", err, cause)
	}
	if err == nil && answer.Status > 299 {
		err = fmt.Errorf("POST %s was answered with %d, and must be with 2xx: %.200q", path, answer.Status, in.output.Redact(string(answer.Body)))
	}
	if err != nil {
		return fmt.Errorf("the %s hook failed: %w", name, err)
	}
	return nil
}

// over returns a client for one request, on a connection that is already open.
func (c client) over(conn connection) client {
	c.dial = func(time.Time) (connection, error) { return conn, nil }
	return c
}

// hookedWorkers are those of a clone that have been sent the after-clone hook. A
// supervisor may start another at any time, from its own copy of the snapshot's data.
type hookedWorkers struct {
	in    *instance
	plain client

	mu    sync.Mutex           // guards calls
	calls map[string]*hookCall // by jail.Process.ID
}

type hookCall struct {
	pid  int
	done chan struct{}
	err  error
}

// dial returns a connection that has been accepted by a worker which has answered the hook.
// Hooks move the deadline by the time that they take, up to one timeout in all.
func (h *hookedWorkers) dial(deadline *time.Time) (connection, error) {
	for spare := h.in.fn.Timeout; ; {
		conn, err := h.in.cell.Dial(h.in.fn.Port, *deadline)
		if err != nil {
			return nil, err
		}
		p, err := h.in.awaitHolder(conn, *deadline)
		if err != nil {
			if conn.Close(); errors.Is(err, jail.ErrDropped) {
				continue
			}
			return nil, err
		}
		began := time.Now()
		if unused, err := h.ensure(p, conn); err != nil {
			fmt.Fprintf(h.in.output, "forktree: in process %d, %v\n", p.PID, err)
			return nil, err
		} else if unused {
			return conn, nil
		}
		took := min(time.Since(began), spare)
		*deadline, spare = deadline.Add(took), spare-took
	}
}

func (in *instance) awaitHolder(conn jail.Conn, deadline time.Time) (jail.Process, error) {
	for wait := firstLook; time.Now().Before(deadline); wait = min(2*wait, lastLook) {
		if p, err := in.cell.Holder(conn, in.fn.Port); p.PID != 0 || err != nil {
			return p, err
		}
		time.Sleep(wait)
	}
	return jail.Process{}, os.ErrDeadlineExceeded
}

// ensure returns once the worker that holds conn has answered the hook. It closes conn
// unless that was so already: an idle connection may occupy the worker's only thread.
func (h *hookedWorkers) ensure(p jail.Process, conn jail.Conn) (unused bool, err error) {
	h.mu.Lock()
	call, sent := h.calls[p.ID()]
	if !sent {
		maps.DeleteFunc(h.calls, func(id string, old *hookCall) bool { return h.in.cell.Process(old.pid).ID() != id })
		call = &hookCall{pid: p.PID, done: make(chan struct{})}
		h.calls[p.ID()] = call
	}
	h.mu.Unlock()
	if !sent {
		call.err = h.in.callAfterClone(h.plain.over(conn))
		close(call.done)
	} else if poll.Closed(call.done) && call.err == nil {
		return true, nil
	}
	conn.Close()
	<-call.done
	return false, call.err
}
