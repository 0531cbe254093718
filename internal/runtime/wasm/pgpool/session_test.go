package pgpool

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A stallingConn returns from one Write late, as on a busy machine. pgconn then
// starts its own reader, which gets the answer and waits for more.
type stallingConn struct {
	net.Conn
	stall bool
}

func (c *stallingConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	if c.stall {
		c.stall = false
		time.Sleep(300 * time.Millisecond)
	}
	return n, err
}

// connectThrough opens a session that is not yet set up, on a database of its own.
func connectThrough(t *testing.T, wrap func(net.Conn) net.Conn) *session {
	testenv.Need(t, database.Installed(), database.Needs)
	server, err := database.Start(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Stop() })
	config, err := pgconn.ParseConfig(server.Address)
	if err != nil {
		t.Fatal(err)
	}
	config.AfterNetConnect = func(_ context.Context, _ *pgconn.Config, conn net.Conn) (net.Conn, error) {
		return wrap(conn), nil
	}
	s := &session{}
	if s.PgConn, err = pgconn.ConnectConfig(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Conn().Close() })
	return s
}

func TestSessionThatStalledInItsSetUpLeavesAnswersToItsBorrower(t *testing.T) {
	socket := &stallingConn{}
	s := connectThrough(t, func(conn net.Conn) net.Conn {
		socket.Conn = conn
		return socket
	})
	socket.stall = true
	if err := s.setUp(t.Context(), time.Minute, pooler{habits: new(habits)}); err != nil {
		t.Fatal(err)
	}

	borrower := pgproto3.NewFrontend(socket.Conn, socket.Conn)
	socket.SetDeadline(time.Now().Add(20 * time.Second))
	borrower.Send(&pgproto3.Query{String: "SELECT 1"})
	err := borrower.Flush()
	if err == nil {
		_, err = borrower.Receive()
	}
	if err != nil {
		t.Errorf("the first statement has no answer: %v", err)
	}
}

// cleanSession returns a session that has been set up and cleaned. With pooled, it
// has another process id than its server, as a pooler's client has.
func cleanSession(t *testing.T, pooled bool) *session {
	s := connectThrough(t, func(conn net.Conn) net.Conn { return conn })
	parts, err := s.Hijack()
	if err == nil {
		if pooled {
			parts.PID |= 1 << 31
		}
		s.PgConn, err = pgconn.Construct(parts)
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(s.setUp(t.Context(), time.Minute, pooler{habits: new(habits)}), s.clean(false, loanTraces{})); err != nil || !s.limited {
		t.Fatalf("the set-up ended with %v, and the node's own limit is %v", err, s.limited)
	}
	return s
}

// idleLimitOf returns the limit that the server has for such a session.
func idleLimitOf(t *testing.T, pooled bool) string {
	shown := cleanSession(t, pooled).ExecParams(t.Context(), "SHOW idle_in_transaction_session_timeout", nil, nil, nil, nil).Read()
	if shown.Err != nil {
		t.Fatal(shown.Err)
	}
	return string(shown.Rows[0][0])
}

func TestIdleLimitIsNotLeftOnAPoolersSession(t *testing.T) {
	if direct, pooled := idleLimitOf(t, false), idleLimitOf(t, true); direct != "1min" || pooled != "0" {
		t.Errorf("the limit is %s on a session of the node's own, and %s on a pooler's", direct, pooled)
	}
}

// lendPooled returns a driver's connection through a loan of a pooler's session. It has the
// server's bytes a few at a time.
func lendPooled(t *testing.T, adjust func(*session)) (*pgconn.PgConn, *session) {
	s := cleanSession(t, true)
	adjust(s)
	return guestOf(t, &loan{slot: &slot{session: s}, conn: trickle{s.Conn()}, escort: newEscort(s)}), s
}

func guestOf(t *testing.T, l *loan) *pgconn.PgConn {
	config, _ := pgconn.ParseConfig("")
	guest, err := pgconn.Construct(&pgconn.HijackedConn{Conn: &loanConn{Conn: l.conn, loan: l}, Config: config, TxStatus: outsideTx})
	if err != nil {
		t.Fatal(err)
	}
	return guest
}

type trickle struct{ net.Conn }

func (t trickle) Read(p []byte) (int, error) { return t.Conn.Read(p[:7]) }

type loanConn struct {
	net.Conn
	loan   *loan
	unread []byte
}

func (c *loanConn) Write(p []byte) (int, error) { return len(p), c.loan.send(p) }

func (c *loanConn) Read(p []byte) (n int, err error) {
	if len(c.unread) == 0 {
		c.unread, err = c.loan.receive()
	}
	n = copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, err
}

func TestEachTransactionBehindAPoolerHasTheLimit(t *testing.T) {
	guest, _ := lendPooled(t, func(*session) {})
	for _, step := range []struct {
		statement, limit string
		extended         bool
	}{
		{statement: "SELECT 1", limit: "0"},
		{statement: "begin", limit: "1min"},
		{statement: "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", limit: "1min"},
		{statement: "COMMIT AND CHAIN", limit: "1min"},
		{statement: "commit", limit: "0"},
		{statement: "/* by hand */ START TRANSACTION READ ONLY", limit: "1min", extended: true},
		{statement: "ROLLBACK; BEGIN; SAVEPOINT a", limit: "1min"},
		{statement: "ROLLBACK TO a", limit: "1min"},
		{statement: "ROLLBACK", limit: "0"},
		{statement: "BEGIN; COMMIT", limit: "0"},
	} {
		var err error
		if step.extended {
			err = guest.ExecParams(t.Context(), step.statement, nil, nil, nil, nil).Read().Err
		} else {
			err = guest.Exec(t.Context(), step.statement).Close()
		}
		shown, showErr := guest.Exec(t.Context(), "SHOW idle_in_transaction_session_timeout").ReadAll()
		if err := errors.Join(err, showErr); err != nil || len(shown) != 1 || len(shown[0].Rows) != 1 {
			t.Fatalf("after %s: %v, %v", step.statement, shown, err)
		}
		if limit := string(shown[0].Rows[0][0]); limit != step.limit {
			t.Errorf("after %s the limit is %s; want %s", step.statement, limit, step.limit)
		}
	}
}

// The node does nothing after the lock is taken, as a frozen one would not.
func TestFrozenNodeHoldsNoLocksBehindAPooler(t *testing.T) {
	guest, s := lendPooled(t, func(s *session) {
		if err := s.setUp(t.Context(), 100*time.Millisecond, pooler{habits: new(habits)}); err != nil {
			t.Fatal(err)
		}
	})
	if err := guest.Exec(t.Context(), "BEGIN; SELECT pg_advisory_xact_lock(1)").Close(); err != nil {
		t.Fatal(err)
	}
	s.Conn().SetDeadline(time.Now().Add(20 * time.Second))
	const idleTooLong = "25P03"
	if said, err := io.ReadAll(s.Conn()); !bytes.Contains(said, []byte(idleTooLong)) {
		t.Errorf("the server did not end the transaction: %q, %v", said, err)
	}
}

// A request to cancel hits a BEGIN only by chance, so here a misspelt one fails in its place.
func TestTransactionIsOpenThoughCancellingHitsItsBegin(t *testing.T) {
	for _, last := range []string{"SELECT 1", "BEGIN"} {
		l := loanOf(cleanSession(t, true))
		err := errors.Join(l.send(query("SET search_path = archive")), l.awaitQuiet(time.Minute))
		if _, unsent := l.conn.Write(bytes.ReplaceAll(l.escort.outbound(query(last)), []byte("BEGIN"), []byte("BEGUN"))); err != nil || unsent != nil {
			t.Fatal(err, unsent)
		}
		l.cancelBeforeHold()
		if err := l.awaitQuiet(time.Minute); err != nil {
			t.Fatal(err)
		}
		if s := l.slot.session; s.Ping(t.Context()) != nil || s.TxStatus() == outsideTx {
			t.Errorf("after %s, a pooler would lend the session on", last)
		}
	}
}
