package pgpool

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// startOverTCP returns a server with its address.
func startOverTCP(t *testing.T) (*database.Server, string) {
	testenv.Need(t, database.Installed(), database.Needs)
	t.Parallel()
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	server, err := database.StartOnPort(t.Context(), "ALTER ROLE lab PASSWORD 'lab'; CREATE TABLE seats (seat text)", ports[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Stop)
	return server, fmt.Sprintf("postgres://lab:lab@127.0.0.1:%d/postgres", ports[0])
}

// lendAndSend reads no answer, as a frozen node would not.
func lendAndSend(t *testing.T, address string, limit time.Duration, texts ...string) *loan {
	s, err := connect("db", address, "test", limit, pooler{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Conn().Close() })
	l := &loan{slot: &slot{session: s}, conn: s.Conn(), escort: newEscort(s)}
	for _, text := range texts {
		if err := l.send(query(text)); err != nil {
			t.Fatal(err)
		}
	}
	return l
}

func endsWithin(t *testing.T, server *database.Server, l *loan, patience time.Duration) (ended bool) {
	for began := time.Now(); !ended && time.Since(began) < patience; time.Sleep(20 * time.Millisecond) {
		err := server.QueryRow(t.Context(), "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = $1", l.slot.session.PID()).Scan(&ended)
		if err != nil {
			t.Fatal(err)
		}
	}
	return ended
}

const largeResult = "SELECT repeat('x', 400) FROM generate_series(1, 100000)"

func TestServerEndsTheTransactionOfAFrozenNode(t *testing.T) {
	server, address := startOverTCP(t)
	frozen := map[string]*loan{}
	for when, texts := range map[string][]string{
		"before a large result": {"BEGIN", "LOCK seats", largeResult},
		"after a reset":         {"BEGIN", "LOCK seats", "RESET ALL"},
		// A pooler's session has no limit of its own either.
		"as the transaction begins": {"DISCARD ALL", "BEGIN; LOCK seats"},
	} {
		frozen[when] = lendAndSend(t, address, time.Second, texts...)
	}
	for when, l := range frozen {
		if !endsWithin(t, server, l, 30*time.Second) {
			t.Errorf("a node that froze %s keeps its lock", when)
		}
	}
}

func TestServerEndsTheCopyOfAFrozenNode(t *testing.T) {
	server, address := startOverTCP(t)
	bug := testenv.KnownBug(t, "J1570")
	if l := lendAndSend(t, address, time.Second, "BEGIN", "COPY seats FROM STDIN"); !endsWithin(t, server, l, 4*time.Second) {
		bug.Errorf("its transaction is still open")
	}
}

func TestSlowReaderDoesNotPassForAFrozenNode(t *testing.T) {
	_, address := startOverTCP(t)
	const limit = 4 * time.Second
	l := lendAndSend(t, address, limit, "BEGIN", largeResult)
	var slept time.Duration
	for read := 0; l.received.answered < 2; {
		data, err := l.receive()
		if err != nil {
			t.Fatalf("after %d bytes: %v", read, err)
		}
		// A quick start would make the kernel enlarge its buffer.
		if read += len(data); read > 20<<20 && slept < 2*limit {
			time.Sleep(limit / 8)
			slept += limit / 8
		}
	}
}

// A narrow one bounds what arrives in each round trip.
func TestWindowIsNarrowOnlyWhileTheGuestIsBehind(t *testing.T) {
	_, address := startOverTCP(t)
	w := &lendAndSend(t, address, time.Hour).slot.session.window
	after := func(wait time.Duration) (size int) {
		w.read(time.Now().Add(-wait))
		w.socket.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP) })
		return size
	}
	if behind, waiting := after(-time.Minute), after(time.Second); behind != narrowBytes || waiting < 8<<20 {
		t.Errorf("it is %d bytes for a guest that is behind, and %d for one that waits", behind, waiting)
	}
}
