package pgpool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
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
	receiveMu sync.Mutex
	received  receivedStream
	guard     localGuard // follows the server only if the session needs one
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
	_, err := l.conn.Write(data)
	return err
}

func (l *loan) receive() ([]byte, error) {
	l.receiveMu.Lock()
	defer l.receiveMu.Unlock()
	buffer := buffers.Get().(*[abi.MaxSessionBytes]byte)
	defer buffers.Put(buffer)
	for {
		n, err := l.conn.Read(buffer[:])
		if n == 0 {
			return nil, err
		}
		data := buffer[:n] // an error will come again
		if l.slot.session.localGuard != nil {
			if data, err = l.guard.filter(data); err != nil {
				return nil, err
			}
		}
		if len(data) > 0 {
			l.received.follow(data)
			return bytes.Clone(data), l.limitTransaction()
		}
	}
}

// limitTransaction tells the server of the limit when a new transaction first falls idle. Nobody waits
// for the answer, which is read with that of the guest's next statement. It needs receiveMu.
func (l *loan) limitTransaction() error {
	if !l.guard.due || l.received.status != inGoodTx || !l.sendMu.TryLock() {
		return nil
	}
	defer l.sendMu.Unlock()
	if conditionAfter(l.sent, l.received) != inTransaction {
		return nil
	}
	l.guard.sent()
	_, err := l.conn.Write(l.slot.session.localGuard)
	return err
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
	what, err := l.slot.session.holdings()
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
		if l.broken.Load() || l.guard.pending {
			left = inDoubt
		}
		l.pool.recycle(l.slot, left)
	}()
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
