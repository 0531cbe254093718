package pgpool

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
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

func loanOf(s *session) *loan {
	return &loan{slot: &slot{session: s}, conn: s.Conn(), escort: newEscort(s)}
}

// lendAndSend reads no answer, as a frozen node would not.
func lendAndSend(t *testing.T, address string, limit time.Duration, texts ...string) *loan {
	s, err := connect("db", address, "test", limit, pooler{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Conn().Close() })
	l := loanOf(s)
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

// halves are the beginnings of turns, each of which locks the table.
var halves = map[string][]byte{
	"copy":                  query("COPY seats FROM STDIN"),
	"copy in a transaction": append(query("BEGIN"), query("COPY seats FROM STDIN")...),
	"batch":                 encode(&pgproto3.Parse{Query: "DELETE FROM seats"}, &pgproto3.Bind{}, &pgproto3.Execute{}),
}

const halfVariable, addressVariable = "PGPOOL_TEST_HALF", "PGPOOL_TEST_ADDRESS"

// TestMain lets the tests run their own program as a node that freezes.
func TestMain(m *testing.M) {
	half := halves[os.Getenv(halfVariable)]
	if half == nil {
		m.Run()
		return
	}
	s, err := connect("db", os.Getenv(addressVariable), "test", time.Second, pooler{})
	if err == nil {
		err = loanOf(s).send(half)
	}
	if err != nil {
		panic(err)
	}
	unix.Kill(os.Getpid(), unix.SIGSTOP)
	time.Sleep(time.Minute)
	s.Conn().Close()
}

// unlocksAfterFreeze reports whether the lock of a node that freezes after one of the halves goes in time.
func unlocksAfterFreeze(t *testing.T, server *database.Server, address, half string, patience time.Duration) bool {
	node := exec.CommandContext(t.Context(), os.Args[0])
	node.Env, node.Stderr = append(os.Environ(), halfVariable+"="+half, addressVariable+"="+address), t.Output()
	node.SysProcAttr = &unix.SysProcAttr{Setpgid: true} // a group with a stopped process is hung up when it is orphaned
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Wait() })
	becomes := func(want bool, patience time.Duration) bool {
		locked := !want
		for began, late := time.Now(), false; locked != want && !late; time.Sleep(20 * time.Millisecond) {
			late = time.Since(began) >= patience // an answer that was slow to come tells of an earlier time
			if err := server.QueryRow(t.Context(), "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'seats'::regclass").Scan(&locked); err != nil {
				t.Fatal(err)
			}
		}
		return locked == want
	}
	if !becomes(true, time.Minute) {
		t.Fatal("it took no lock")
	}
	var status unix.WaitStatus
	if _, err := unix.Wait4(node.Process.Pid, &status, unix.WUNTRACED, nil); !status.Stopped() {
		t.Fatalf("the node has ended, which frees locks too: %v, %v", status, err)
	}
	unlocked := becomes(false, patience)
	if pid, err := unix.Wait4(node.Process.Pid, &status, unix.WNOHANG|unix.WCONTINUED, nil); pid != 0 {
		t.Fatalf("the node did not stay frozen: %v, %v", status, err)
	}
	return unlocked
}

func TestServerEndsTheHalfSentTurnOfAFrozenNode(t *testing.T) {
	testenv.Need(t, os.Getuid() == 0, "root, for BPF")
	t.Parallel()
	for half := range halves {
		t.Run(half, func(t *testing.T) {
			if server, address := startOverTCP(t); !unlocksAfterFreeze(t, server, address, half, 4*time.Second) {
				t.Error("it keeps its lock")
			}
		})
	}
}

func TestServerEndsTheCopyOfAFrozenNodeOverAUnixSocket(t *testing.T) {
	server, _ := startOverTCP(t)
	bug := testenv.KnownBug(t, "J1570")
	if !unlocksAfterFreeze(t, server, server.Address, "copy in a transaction", 4*time.Second) {
		bug.Errorf("it keeps its lock")
	}
}

func TestSlowWriterDoesNotPassForAFrozenNode(t *testing.T) {
	server, address := startOverTCP(t)
	if l := lendAndSend(t, address, 4*time.Second, "BEGIN", "COPY seats FROM STDIN"); endsWithin(t, server, l, 7*time.Second) {
		t.Error("its import was ended")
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
	w := lendAndSend(t, address, time.Hour).slot.session.window
	after := func(wait time.Duration) (size int) {
		w.read(time.Now().Add(-wait))
		w.socket.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP) })
		return size
	}
	if behind, waiting := after(-time.Minute), after(time.Second); behind != narrowBytes || waiting < 8<<20 {
		t.Errorf("it is %d bytes for a guest that is behind, and %d for one that waits", behind, waiting)
	}
}

func TestTurnInTwoWritesRunsTheStatementThatWasDescribed(t *testing.T) {
	server, address := startOverTCP(t)
	l := lendAndSend(t, address, time.Hour)
	for _, data := range [][]byte{
		encode(&pgproto3.Parse{Query: "INSERT INTO seats VALUES ('a')"}, &pgproto3.Sync{}),
		encode(&pgproto3.Bind{}), encode(&pgproto3.Execute{}, &pgproto3.Sync{}),
		query("COPY seats FROM STDIN"), encode(&pgproto3.CopyData{Data: []byte("b\n")}, &pgproto3.CopyDone{}),
	} {
		if err := l.send(data); err != nil {
			t.Fatal(err)
		}
	}
	for !l.escort.isQuiet() {
		if _, err := l.receive(); err != nil {
			t.Fatal(err)
		}
	}
	rows := 0
	if err := server.QueryRow(t.Context(), "SELECT count(*) FROM seats").Scan(&rows); rows != 2 || l.received.answered != 3 {
		t.Errorf("it stored %d of 2 rows, and had %d answers to 3 turns: %v", rows, l.received.answered, err)
	}
}

func TestReaderThatTakesOnePieceAtATimeDoesNotPassForAFrozenNode(t *testing.T) {
	_, address := startOverTCP(t)
	const limit = 5 * time.Second
	var readers sync.WaitGroup
	for _, quickBytes := range []int{0, 20 << 20} {
		l := lendAndSend(t, address, limit, "BEGIN", largeResult)
		readers.Go(func() {
			for read, pauses := 0, 0; l.received.answered < 2; {
				data, err := l.receive()
				if err != nil {
					t.Errorf("after %d bytes, of which %d were read quickly: %v", read, quickBytes, err)
					return
				}
				if read += len(data); read > quickBytes+(pauses+1)*abi.MaxSessionBytes && pauses < 5 {
					time.Sleep(limit * 2 / 5)
					pauses++
				}
			}
		})
	}
	readers.Wait()
}

func TestBufferIsAsLargeAsBeforeOnceTheGuestHasCaughtUp(t *testing.T) {
	_, address := startOverTCP(t)
	w, size := lendAndSend(t, address, time.Hour).slot.session.window, 0
	w.shrinkBuffer()
	w.narrow, w.wideBuffer = true, 1<<20
	w.read(time.Now().Add(-time.Second))
	if w.control(func(fd int) { size, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF) }); size < 1<<20 {
		t.Errorf("it has %d bytes", size)
	}
}

// The sockets' buffers take all of such a result at once, and from then on the server has nothing to do.
const bufferedResult = "SELECT repeat('x', 999) FROM generate_series(1, 100)"

// A slowConn takes about five seconds over a bufferedResult.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:4000])
	time.Sleep(time.Duration(n) * 50 * time.Microsecond)
	return n, err
}

func TestTransactionThatIsStillReadingIsNotIdle(t *testing.T) {
	server, address := startOverTCP(t)
	var readers sync.WaitGroup
	for _, address := range []string{address, server.Address} {
		for _, text := range []string{bufferedResult, "COPY (" + bufferedResult + ") TO STDOUT"} {
			l := lendAndSend(t, address, 3*time.Second)
			l.conn = slowConn{l.conn}
			guest := guestOf(t, l)
			readers.Go(func() {
				for _, step := range [][2]string{{"BEGIN", "BEGIN"}, {text, " 100"}, {"COMMIT", "COMMIT"}} {
					results, err := guest.Exec(t.Context(), step[0]).ReadAll()
					if err != nil || len(results) != 1 || !strings.HasSuffix(results[0].CommandTag.String(), step[1]) {
						t.Errorf("reading %s from %s, %s had %d results: %v", text, address, step[0], len(results), err)
						return
					}
				}
			})
		}
	}
	readers.Wait()
}

func TestServerEndsTheTransactionOfANodeThatFreezesAfterReadingSlowly(t *testing.T) {
	server, address := startOverTCP(t)
	l := lendAndSend(t, address, 3*time.Second, "BEGIN", bufferedResult)
	l.conn = slowConn{l.conn}
	for range 5 {
		if _, err := l.receive(); err != nil {
			t.Fatal(err)
		}
	}
	if !endsWithin(t, server, l, 30*time.Second) {
		t.Error("it is still open")
	}
}

// The server would ignore it, and the answer to a later statement would be taken for its own.
func TestNoNudgeFollowsACopyThatMayBeToTheServer(t *testing.T) {
	_, address := startOverTCP(t)
	for _, text := range []string{"COPY seats FROM STDIN", "COPY seats TO STDOUT; COPY seats FROM STDIN"} {
		l := lendAndSend(t, address, time.Hour, "BEGIN", text)
		for l.escort.kind != 'G' {
			if _, err := l.receive(); err != nil {
				t.Fatal(err)
			}
			if l.escort.nudge() != nil {
				t.Fatalf("one follows %s", text)
			}
		}
	}
}

func TestBacklogOfAFewBytesDoesNotLimitEachLaterRead(t *testing.T) {
	_, address := startOverTCP(t)
	w := lendAndSend(t, address, time.Hour, largeResult).slot.session.window
	w.pull(8)
	for w.unread() < 2000 {
		time.Sleep(time.Millisecond)
	}
	first, _ := w.Read(make([]byte, 1000))
	if second, err := w.Read(make([]byte, 1000)); second != 1000 {
		t.Errorf("two reads of a full socket gave %d and %d bytes: %v", first, second, err)
	}
}

// relayed returns an address that leads to the same server through a plain proxy.
func relayed(t *testing.T, address string) string {
	target, _ := url.Parse(address)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", target.Host); err == nil {
				go func() { io.Copy(far, near); far.Close() }()
				go func() { io.Copy(near, far); near.Close() }()
			}
		}
	}()
	return strings.Replace(address, target.Host, listener.Addr().String(), 1) + "?sslmode=disable"
}

func TestSteadyReaderBehindAProxyDoesNotPassForAFrozenNode(t *testing.T) {
	_, address := startOverTCP(t)
	const limit = 3 * time.Second
	bug, l := testenv.KnownBug(t, "J2080"), lendAndSend(t, relayed(t, address), limit, "BEGIN", largeResult)
	for read, pauses := 0, 0; l.received.answered < 2; {
		data, err := l.receive()
		if err != nil && pauses == 0 {
			t.Fatal(err)
		} else if err != nil {
			bug.Errorf("after %d bytes: %v", read, err)
			return
		}
		if read += len(data); read > (pauses+1)*abi.MaxSessionBytes && pauses < 8 {
			time.Sleep(limit / 4)
			pauses++
		}
	}
}
