package postgres

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/internal/host"
)

// These are replaced by tests.
var (
	callNode = host.Call
	// endUnasked reports false before a snapshot, where the node has a say.
	endUnasked = func(_ string, loan uint32) bool {
		if host.Initialising() || sdk.Identity() == "" { // asking while it initialises would be warned of
			return false
		}
		host.GiveBack(loan)
		return true
	}
)

// lastLoan is in the snapshot, so no clone reuses the number of a loan that was
// open then.
var lastLoan atomic.Uint32

// Two of PostgreSQL's messages, whole.
var (
	syncMessage      = []byte("S\x00\x00\x00\x04")
	terminateMessage = []byte("X\x00\x00\x00\x04")
)

// A socket is the net.Conn that pgx speaks on. It borrows a session from the node
// at its first write, and keeps it until giveBack or Close.
//
// Calls run in goroutines of their own, so that a deadline can interrupt a Read
// and lose no bytes. One that sends and one that receives may be open at once.
type socket struct {
	database string
	lifespan lifespan
	ctx      context.Context // of its calls; ends at Close
	cancel   context.CancelFunc
	lastText string // of pgx's latest query; only its caller uses it

	mu        sync.Mutex
	changed   sync.Cond
	greeted   bool
	loan      uint32       // 0 while it holds no session
	borrower  abi.Borrower // of that loan
	keeps     bool         // the next loan is for a transaction or a Conn
	rows      openRows
	open      abi.Step // of the open calls together
	unread    []byte
	read      abi.Stream
	err       error // Read reports it once nothing is unread
	singleUse bool
	locking   []uint32 // ended loans in which start-up left a lock
	deadline  time.Time
	timer     *time.Timer // for the deadline
}

func newSocket(database string, span lifespan) *socket {
	s := &socket{database: database, lifespan: span}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.changed.L = &s.mu
	return s
}

// Write leaves a call's failure for Read to report. database/sql would take a
// failed write for a stale connection, try others, and lose the reason.
func (s *socket) Write(message []byte) (written int, err error) {
	if bytes.Equal(message, terminateMessage) {
		return len(message), s.Close()
	}
	request, goroutine := host.Borrower()
	if s.needsLoan() {
		s.hurryOthers(abi.Borrower(request).Request())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.greeted { // the start-up message, for which the node has one of its own
		s.greeted = true
		s.start(abi.Greet, nil)
		return len(message), nil
	}
	s.rows.sent(message)
	for piece := range slices.Chunk(message, abi.MaxSessionBytes) {
		for s.open&abi.Send != 0 && s.interrupted() == nil {
			s.changed.Wait()
		}
		if err := s.interrupted(); err != nil {
			return written, err
		}
		written += len(piece)
		if s.err != nil {
			continue
		}
		steps := abi.Send
		if s.loan == 0 {
			s.loan, steps = lastLoan.Add(1), steps|abi.Borrow
			s.borrower, s.keeps = abi.NewBorrower(request, goroutine, s.keeps), false
		}
		// A later piece may wait until the server's answers so far are read, so it must not hold the Receive.
		if len(piece) == len(message) && getsAnswer(message) && s.open&abi.Receive == 0 && len(s.unread) == 0 {
			steps |= abi.Receive // which saves Read a call
		}
		s.start(steps, piece)
	}
	return written, nil
}

func (s *socket) needsLoan() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.loan == 0
}

// willKeep is for a statement of a transaction or a Conn.
func (s *socket) willKeep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keeps = s.loan == 0
}

// getsAnswer reports whether the server is sure to answer these messages with no
// more from the client: they begin with a Query, or end in a Sync and are not CopyData.
func getsAnswer(messages []byte) bool {
	return messages[0] == 'Q' || messages[0] != 'd' && bytes.HasSuffix(messages, syncMessage)
}

func (s *socket) Read(into []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unread) == 0 {
		switch err := s.interrupted(); {
		case err != nil:
			return 0, err
		case s.err != nil && s.read.InMessage():
			return 0, s.err
		case s.err != nil:
			// Said as a server would, since pgx turns most failed reads into "conn closed".
			const connectionFailure = "08006"
			s.unread, _ = (&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: connectionFailure, Message: s.err.Error()}).Encode(nil)
		case s.loan != 0 && s.open&(abi.Borrow|abi.Receive) == 0:
			s.start(abi.Receive, nil)
		default:
			s.changed.Wait()
		}
	}
	n := copy(into, s.unread)
	s.read.Scan(into[:n], func(_, _ byte) {})
	s.unread = s.unread[n:]
	return n, nil
}

func (s *socket) interrupted() error {
	switch {
	case s.ctx.Err() != nil:
		return net.ErrClosed
	case !s.deadline.IsZero() && !time.Now().Before(s.deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

// start needs the lock.
func (s *socket) start(steps abi.Step, data []byte) {
	call := abi.SessionCall{Steps: steps, Loan: s.loan, Database: s.database, Data: data}
	if steps&abi.Borrow != 0 {
		call.LifetimeMillis, call.IdleMillis = s.lifespan.millis()
		call.Borrower = s.borrower
	}
	payload := abi.AppendSessionCall(nil, call)
	s.open |= steps
	// Calls that wait for a session must not hold up those that have one.
	to := "sessions of " + s.database
	if steps&(abi.Greet|abi.Borrow) != 0 {
		to = "the queue for " + s.database
	}
	go func() {
		answer, err := callNode(s.ctx, host.Database, to, payload)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open &^= steps
		if s.err == nil && len(s.unread) == 0 {
			s.unread = answer
		} else if s.err == nil {
			s.unread = append(s.unread, answer...)
		}
		s.err = cmp.Or(s.err, err)
		s.rows.received(answer)
		s.readAhead()
		s.changed.Broadcast()
	}()
}

// fail makes the socket send nothing more.
func (s *socket) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
}

// useOnce makes giveBack refuse.
func (s *socket) useOnce() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.singleUse = true
}

func (s *socket) isSingleUse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.singleUse
}

// isSound reports whether nothing that has happened on it is a reason to close it.
func (s *socket) isSound() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open == 0 && len(s.unread) == 0 && s.err == nil && !s.singleUse
}

// giveBack ends the loan, unless something of it would be left in the socket.
func (s *socket) giveBack() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open != 0 || len(s.unread) > 0 || s.err != nil || s.singleUse {
		return false
	}
	s.endLoan()
	return true
}

// endLoan needs the lock.
func (s *socket) endLoan() {
	if s.loan != 0 && !endUnasked(s.database, s.loan) && s.callGiveBack(s.loan) {
		s.locking = append(s.locking, s.loan)
	}
	s.loan = 0
}

// callGiveBack may fail, and then the node takes the session back when this instance ends.
func (s *socket) callGiveBack(loan uint32) (leftALock bool) {
	answer, _ := callNode(context.Background(), host.Database, "the node", abi.AppendSessionCall(nil, abi.SessionCall{Steps: abi.GiveBack, Loan: loan, Database: s.database}))
	return len(answer) > 0
}

// Close has the node cancel a running statement, and roll back a transaction.
func (s *socket) Close() error {
	s.cancel()
	s.endRows()
	_ = s.SetDeadline(time.Time{}) // stops the timer, and wakes Read and Write
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.open != 0 { // or the end of the loan could overtake its beginning
		s.changed.Wait()
	}
	if s.endLoan(); !s.singleUse { // or else a normal pool would have kept it
		for _, loan := range s.locking {
			s.callGiveBack(loan)
		}
		s.locking = nil
	}
	return nil
}

func (s *socket) SetDeadline(deadline time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Stop()
	}
	s.deadline = deadline
	if left := time.Until(deadline); left > 0 && s.ctx.Err() == nil {
		s.timer = time.AfterFunc(left, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.changed.Broadcast()
		})
	}
	s.changed.Broadcast()
	return nil
}

// pgx sets both deadlines together.
func (s *socket) SetReadDeadline(deadline time.Time) error  { return s.SetDeadline(deadline) }
func (s *socket) SetWriteDeadline(deadline time.Time) error { return s.SetDeadline(deadline) }

func (*socket) LocalAddr() net.Addr  { return nodeAddress{} }
func (*socket) RemoteAddr() net.Addr { return nodeAddress{} }

type nodeAddress struct{}

func (nodeAddress) Network() string { return "forktree" }
func (nodeAddress) String() string  { return "node" }
