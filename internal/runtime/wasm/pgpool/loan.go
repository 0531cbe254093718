package pgpool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/abi"
)

// A loan relays bytes between a guest and a session. Nothing is read until the
// guest asks, so rows and notifications wait in the server and not in the node.
type loan struct {
	pool   *pool
	slot   *slot
	conn   net.Conn
	calls  sync.WaitGroup
	broken atomic.Bool
	// mayLock says that a warm-up has sent a statement that names an advisory lock.
	mayLock atomic.Bool
	// abandoned ends the loan when its transaction has been idle for too long.
	// One that a guest has leaked would otherwise keep its slot for as long as its instance runs.
	abandoned *time.Timer

	sendMu    sync.Mutex
	sent      sentStream
	spoke     time.Time // when it last sent anything
	receiveMu sync.Mutex
	received  receivedStream
	escort    *escort
}

var buffers = sync.Pool{New: func() any { return new([abi.MaxSessionBytes]byte) }}

func (l *loan) do(ctx context.Context, call abi.SessionCall) (answer []byte, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if call.Steps&abi.Send != 0 {
		err = l.send(call.Data)
	}
	if call.Steps&abi.Receive != 0 && err == nil {
		answer, err = l.receive()
	}
	if err != nil {
		l.broken.Store(true)
		return nil, broken(err, mayHaveRun)
	}
	return answer, nil
}

func (l *loan) send(data []byte) error {
	l.sendMu.Lock()
	defer l.sendMu.Unlock()
	l.sent.follow(data)
	l.spoke = time.Now()
	_, err := l.conn.Write(l.escort.outbound(data))
	return err
}

func (l *loan) receive() ([]byte, error) {
	l.receiveMu.Lock()
	defer l.receiveMu.Unlock()
	buffer := buffers.Get().(*[abi.MaxSessionBytes]byte)
	defer buffers.Put(buffer)
	for {
		began := time.Now()
		n, err := l.conn.Read(buffer[:])
		if n == 0 {
			return nil, err
		}
		l.slot.session.window.read(began)
		data, owed := l.escort.inbound(buffer[:n]) // an error will come again
		if owed {
			if err := l.send(nil); err != nil {
				return nil, err
			}
		}
		if len(data) > 0 {
			l.showReading(began)
			l.received.follow(data)
			return bytes.Clone(data), nil
		}
	}
}

// showReading follows a read for the guest that began then. The server counts a transaction as idle
// once its result has left, though the sockets' buffers may hold megabytes of it for the guest to read.
func (l *loan) showReading(began time.Time) {
	if !l.sendMu.TryLock() { // a write may be waiting for this reader
		return
	}
	defer l.sendMu.Unlock()
	// A nudge that has yet to reach the server will do. So none waits for room, and the buffers bound those outstanding.
	if s := l.slot.session; s.limited && s.window != nil && began.Sub(l.spoke) > s.window.slow/4 && s.window.isSent() {
		if nudge := l.escort.nudge(); nudge != nil {
			l.spoke = began
			_, _ = l.conn.Write(nudge) // if it fails, so does a later read, after the server's last words
		}
	}
}

// awaitQuiet drops the answers that are outstanding. No call may be open.
func (l *loan) awaitQuiet(limit time.Duration) error {
	if l.escort.isQuiet() {
		return nil
	}
	buffer := buffers.Get().(*[abi.MaxSessionBytes]byte)
	defer buffers.Put(buffer)
	_ = l.conn.SetReadDeadline(time.Now().Add(limit)) // fails only when closed, and then so does Read
	for !l.escort.isQuiet() {
		n, err := l.conn.Read(buffer[:])
		if n == 0 {
			return err
		}
		l.escort.inbound(buffer[:n])
	}
	return l.conn.SetReadDeadline(time.Time{})
}

// endsIfIdle reports whether the node's limit on an idle transaction applies.
func (l *loan) endsIfIdle() bool {
	l.receiveMu.Lock()
	defer l.receiveMu.Unlock()
	return l.slot.session.limited && l.received.inTransaction()
}

// held takes a session that it cannot ask to hold something.
func (l *loan) held() string {
	const unfinished = "an unfinished statement"
	if !l.sendMu.TryLock() {
		return unfinished
	}
	defer l.sendMu.Unlock()
	if !l.receiveMu.TryLock() {
		return unfinished
	}
	defer l.receiveMu.Unlock()
	switch conditionAfter(l.sent, l.received) {
	case inDoubt:
		return unfinished
	case inTransaction:
		return "a transaction"
	}
	var what string
	err := l.awaitQuiet(tidyTimeout)
	if err == nil {
		what, err = l.slot.session.holdings()
	}
	if err != nil {
		l.broken.Store(true)
		return "a Conn"
	}
	return what
}

// end interrupts the loan's calls, of which no more may begin, and gives the
// session back once they have returned.
func (l *loan) end() {
	_ = l.conn.SetDeadline(time.Now()) // fails only when closed, which interrupts them too
	l.pool.disown(l.slot)
	go func() {
		l.calls.Wait()
		l.abandoned.Stop()
		left := conditionAfter(l.sent, l.received)
		switch {
		case left == inDoubt || l.broken.Load() || l.awaitQuiet(tidyTimeout) != nil:
			left = inDoubt
			l.cancelBeforeHold()
		case l.escort.held:
			left = inTransaction
		}
		l.pool.recycle(l.slot, left, l.escort.traces)
	}()
}

// cancelBeforeHold lets a hold that waits behind the guest's statement begin. If the connection
// closed between the two, PgBouncer would take the session for free, and lend it on.
func (l *loan) cancelBeforeHold() {
	ctx, cancel := context.WithTimeout(context.Background(), tidyTimeout)
	defer cancel()
	_ = l.conn.SetWriteDeadline(time.Now().Add(tidyTimeout)) // fails only when closed
	for ctx.Err() == nil && !l.escort.isQuiet() {
		if spares := l.escort.spareHolds(); spares != nil {
			_, _ = l.conn.Write(spares) // if it fails, so does the wait
		} else if !l.escort.began {
			return
		}
		_ = l.slot.session.CancelRequest(ctx) // closing the session tries again
		if !errors.Is(l.awaitQuiet(tidyTimeout/20), os.ErrDeadlineExceeded) {
			return
		}
	}
}

const mayHaveRun = "the statement may or may not have run"

// broken passes a refusal on, and words any other failure. A refusal that ends
// the session is no proof that nothing happened, so it counts as a failure.
func broken(err error, outcome string) error {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.SeverityUnlocalized == "ERROR" {
		return refusal
	}
	return fmt.Errorf("the connection to the database was lost (%s); %s", withoutAddress(err), outcome)
}
