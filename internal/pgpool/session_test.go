package pgpool

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/testenv"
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
	if err := s.setUp(t.Context(), time.Minute); err != nil {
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

// idleLimitOf sets a session up, cleans it, and returns the limit that its server has for it then.
// With pooled, the session has another process id than its server, as a pooler's client has.
func idleLimitOf(t *testing.T, pooled bool) string {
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
	if err := errors.Join(s.setUp(t.Context(), time.Minute), s.clean(false)); err != nil || !s.limited {
		t.Fatalf("the set-up ended with %v, and the node's own limit is %v", err, s.limited)
	}
	shown := s.ExecParams(t.Context(), "SHOW idle_in_transaction_session_timeout", nil, nil, nil, nil).Read()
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

func TestFrozenNodeHoldsNoLocksBehindAPooler(t *testing.T) {
	if bug := testenv.KnownBug(t, "J954"); idleLimitOf(t, true) == "0" {
		bug.Errorf("the server has no limit for the node's transactions")
	}
}
