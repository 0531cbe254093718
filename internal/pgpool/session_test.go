package pgpool

import (
	"context"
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

func TestSessionThatStalledInItsSetUpLeavesAnswersToItsBorrower(t *testing.T) {
	testenv.Need(t, database.Installed(), database.Needs)
	server, err := database.Start(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	config, err := pgconn.ParseConfig(server.Address)
	if err != nil {
		t.Fatal(err)
	}
	socket, s := &stallingConn{}, &session{}
	config.AfterNetConnect = func(_ context.Context, _ *pgconn.Config, conn net.Conn) (net.Conn, error) {
		socket.Conn = conn
		return socket, nil
	}
	if s.PgConn, err = pgconn.ConnectConfig(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	socket.stall = true
	if err := s.setUp(t.Context(), time.Minute); err != nil {
		t.Fatal(err)
	}

	borrower := pgproto3.NewFrontend(socket.Conn, socket.Conn)
	socket.SetDeadline(time.Now().Add(20 * time.Second))
	borrower.Send(&pgproto3.Query{String: "SELECT 1"})
	if err = borrower.Flush(); err == nil {
		_, err = borrower.Receive()
	}
	if err != nil {
		t.Errorf("the first statement has no answer: %v", err)
	}
}
