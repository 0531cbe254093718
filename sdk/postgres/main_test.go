//go:build !wasip1

package postgres

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
	"github.com/forktree/forktree/internal/testkit/testenv"
	"github.com/forktree/forktree/sdk/internal/host"
)

// These tests join this package to the node's pools in one process, in front of
// a real server.
var (
	server *database.Server
	lives  sync.Map // *life, by the name of the database that it opens
	named  atomic.Int32
)

func TestMain(m *testing.M) {
	endUnasked = func(database string, loan uint32) bool {
		found, _ := lives.Load(database)
		l := found.(*life)
		if !l.warmup {
			l.client.Load().End(loan)
		}
		return !l.warmup
	}
	callNode = func(ctx context.Context, _ host.Service, _ string, payload []byte) ([]byte, error) {
		call, _ := abi.ParseSessionCall(payload)
		found, _ := lives.Load(call.Database)
		l := found.(*life)
		call.Database = "db"
		payload = abi.AppendSessionCall(nil, call)
		if _, sent, idle := pgpool.Describe(payload); !idle {
			l.mu.Lock()
			l.sent += string(sent)
			l.mu.Unlock()
		}
		return l.client.Load().Do(ctx, payload)
	}
	if database.Installed() {
		var err error
		if server, err = database.Start(context.Background(), "CREATE ROLE teller"); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		defer server.Stop()
	}
	m.Run()
}

// A node has one function, with a schema of its own.
type node struct {
	t      *testing.T
	pools  *pgpool.Pools
	fn     manifest.Function
	more   string // for the end of the address
	pooler string // its address, if there is one
}

func newNode(t *testing.T, connections int) *node {
	testenv.Need(t, server != nil, database.Needs)
	t.Parallel()
	name := fmt.Sprint("f", named.Add(1))
	_, err := server.Exec(t.Context(), "CREATE SCHEMA "+name+" CREATE TABLE notes (note text PRIMARY KEY)")
	must(t, err)
	n := &node{t: t}
	n.pools = pgpool.New("node", func(string) ([]byte, error) { return []byte(server.Address + "&search_path=" + name + n.more), nil })
	n.fn = manifest.Function{
		Name: name, Databases: []string{"db"}, DatabaseConnections: connections,
		Timeout: 2 * time.Minute, MaxBodyBytes: 1 << 20,
	}
	t.Cleanup(n.pools.Close)
	return n
}

// A life is an instance's.
type life struct {
	*sql.DB
	name   string
	warmup bool
	client atomic.Pointer[pgpool.Client]
	mu     sync.Mutex
	sent   string
}

func (n *node) start(release string, warmup bool) *life {
	l := &life{name: fmt.Sprint("db", named.Add(1)), warmup: warmup}
	l.client.Store(n.pools.Client(&n.fn, release, warmup))
	lives.Store(l.name, l)
	l.DB = Open(l.name)
	n.t.Cleanup(l.end)
	return l
}

func (l *life) end() { l.client.Load().Close() }

func (l *life) hasSent(text string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(l.sent, text)
}

// clone keeps the guest's memory, as a snapshot does, and nothing of the node's.
func (n *node) clone(l *life) {
	l.client.Swap(n.pools.Client(&n.fn, "r", false)).Close()
}

// sessions counts the function's connections that meet a condition.
func (n *node) sessions(condition string) (count int) {
	must(n.t, server.QueryRow(context.Background(), "SELECT count(*) FROM pg_stat_activity WHERE application_name = $1 AND "+condition,
		"forktree "+n.fn.Name+" node").Scan(&count))
	return count
}

func (n *node) await(count int, condition string) {
	n.t.Helper()
	for began := time.Now(); n.sessions(condition) != count; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			n.t.Fatalf("%d sessions have %s, want %d", n.sessions(condition), condition, count)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustFail(t *testing.T, err error, says string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), says) {
		t.Errorf("got the error %v, want one with %q", err, says)
	}
}

type querier interface {
	QueryRowContext(context.Context, string, ...any) *sql.Row
	ExecContext(context.Context, string, ...any) (sql.Result, error)
}

func ask(t testing.TB, q querier, text string, arguments ...any) (answer string) {
	t.Helper()
	must(t, q.QueryRowContext(context.Background(), text, arguments...).Scan(&answer))
	return answer
}

func run(t *testing.T, q querier, text string, arguments ...any) {
	t.Helper()
	_, err := q.ExecContext(context.Background(), text, arguments...)
	must(t, err)
}

func (n *node) noted(note string) (found bool) {
	must(n.t, server.QueryRow(n.t.Context(), "SELECT EXISTS (SELECT FROM "+n.fn.Name+".notes WHERE note = $1)", note).Scan(&found))
	return found
}
