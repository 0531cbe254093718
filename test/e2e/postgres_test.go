package e2e

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A database is a real PostgreSQL, started by the box office's own script.
type database struct {
	t       *testing.T
	dir     string // holds a copy of the script, and the database's folder
	user    *syscall.Credential
	address string
	pool    *pgxpool.Pool
}

func needPostgres(t *testing.T) {
	_, err := exec.LookPath("initdb")
	debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	testenv.Need(t, err == nil || len(debian) > 0, "PostgreSQL (Debian's postgresql package)")
}

// startDatabase runs the script as the given user, or as this one.
func startDatabase(t *testing.T, user *syscall.Credential) *database {
	needPostgres(t)
	dir, err := os.MkdirTemp("", "forktree-pg-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.CopyFS(dir, os.DirFS(filepath.Join(clustertest.Root(t), "examples/boxoffice"))))
	must(t, os.Chmod(dir, 0o755))
	if user != nil {
		must(t, os.Chown(dir, int(user.Uid), int(user.Gid)))
	}
	db := &database{t: t, dir: dir, user: user}
	t.Cleanup(func() { db.script("delete") })
	db.address = db.script("start")
	db.pool, err = pgxpool.New(t.Context(), db.address)
	must(t, err)
	t.Cleanup(db.pool.Close)
	return db
}

func (db *database) script(verb string) string {
	db.t.Helper()
	var stderr strings.Builder
	cmd := exec.Command("sh", "database.sh", verb, "db")
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = db.dir, &stderr, &syscall.SysProcAttr{Credential: db.user}
	out, err := cmd.Output()
	if err != nil {
		db.t.Fatalf("database.sh %s: %v\n%s", verb, err, &stderr)
	}
	return strings.TrimSpace(string(out))
}

func (db *database) exec(sql string) {
	db.t.Helper()
	_, err := db.pool.Exec(db.t.Context(), sql)
	must(db.t, err)
}

func (db *database) texts(sql string, args ...any) []string {
	db.t.Helper()
	rows, _ := db.pool.Query(context.Background(), sql, args...) // CollectRows returns the error
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		db.t.Error(err)
	}
	return texts
}

// connections names the node behind each connection that meets the condition.
func (db *database) connections(condition string) []string {
	return db.texts(`SELECT split_part(application_name, ' ', 3) FROM pg_stat_activity WHERE application_name LIKE 'forktree %' AND ` + condition)
}

const inTransaction = "xact_start IS NOT NULL"

func (db *database) await(condition string, some bool) {
	db.t.Helper()
	clustertest.Eventually(db.t, func() error {
		if nodes := db.connections(condition); len(nodes) > 0 != some {
			return fmt.Errorf("the connections with %s are %v", condition, nodes)
		}
		return nil
	})
}

// watchConnections returns each node's peak, as the server saw it.
func (db *database) watchConnections() (stop func() map[string]int) {
	peaks, done := map[string]int{}, make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			now := map[string]int{}
			for _, node := range db.connections("true") {
				now[node]++
				peaks[node] = max(peaks[node], now[node])
			}
			select {
			case <-done:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	})
	stop = sync.OnceValue(func() map[string]int {
		close(done)
		watcher.Wait()
		return peaks
	})
	db.t.Cleanup(func() { stop() })
	return stop
}

func TestDatabaseScriptNeedsNoRoot(t *testing.T) {
	t.Parallel()
	var nobody *syscall.Credential
	if os.Getuid() == 0 {
		nobody = &syscall.Credential{Uid: 65534, Gid: 65534}
	}
	db := startDatabase(t, nobody)
	if again := db.script("start"); again != db.address || len(db.texts("SELECT id FROM seats")) == 0 {
		t.Errorf("a second start gave another address, or there are no seats")
	}
}

// A clerk has the curious function on one node, with a database.
type clerk struct {
	*shell
	db   *database
	node *local.Node
}

func (c clerk) expect(status int, says, path, q, then string) {
	c.t.Helper()
	if got, body := askCurious(c.t, c.node, path, q, then); got != status || !strings.Contains(body, says) {
		c.t.Errorf("%s %s %s: got %d %q, want %d with %q", path, q, then, got, body, status, says)
	}
}

func TestPostgres(t *testing.T) {
	t.Parallel()
	db, sh := startDatabase(t, nil), newShell(t)
	db.exec("CREATE TABLE notes (note text PRIMARY KEY)")
	_, cluster := sh.up(1, 2)
	sh.setSecret("db", db.address)
	sh.fails("still has a transaction", "deploy", sh.curious("databases: [db]\nenv: {LEAVE_OPEN: tx}\n"))
	sh.run("deploy", sh.curious("quota: 6\ntimeout: 5s\ndirty_budget_mb: 16\ndatabases: [db]\ndatabase_connections: 2\nenv: {LEAVE_OPEN: conn}\n"))
	sh.run("scale", "curious", "1", "--nodes", "s0-n1")
	c := clerk{sh, db, cluster.Node("s0-n1")}

	c.expect(500, "open at the snapshot", "/ping-kept", "", "") // the one in the snapshot
	c.checkStatements()
	c.expect(200, "", "/insert", "kept", "keep")
	c.expect(200, "", "/commit-kept", "", "") // a transaction may outlive its request
	c.checkRollbacks()
	c.checkBound()
	c.checkRefresh()
	c.checkNewAddress(cluster)
	if notes := db.texts("SELECT note FROM notes ORDER BY 1"); fmt.Sprint(notes) != "[beside committed kept]" {
		t.Errorf("the database holds %q", notes)
	}
	sh.run("delete", "curious")
	db.await("true", false)
}

func (c clerk) checkStatements() {
	c.expect(200, "", "/values", "", "")
	c.expect(200, "", "/insert", "committed", "commit")
	c.expect(200, "committed", "/query", "SELECT note FROM notes", "")
	c.expect(500, "42601", "/query", "SELEKT", "")
	c.expect(200, "xxx", "/query", "SELECT repeat('x', 1000) FROM generate_series(1, 2000)", "")
	c.expect(500, "BeginTx", "/query", "BEGIN", "")
	c.expect(200, "true", "/hurry", "SELECT pg_sleep(60)", "")
	c.expect(500, "add it to databases", "/other", "elsewhere", "")
	c.expect(500, "add it to secrets", "/secret", "db", "")
}

func (c clerk) checkRollbacks() {
	for _, end := range []struct {
		then   string
		status int
		says   string
	}{
		{"rollback", 200, ""}, {"outside", 200, ""}, {"ignore-failure", 500, "rollback"},
		{"retire", 200, ""}, {"panic", 502, "instance_failed"}, {"hang", 504, "function_timeout"},
	} {
		// Only for the last of these may the server's own timer be the quicker.
		if log, err := os.ReadFile(filepath.Join(c.db.dir, "db/log")); err != nil || strings.Contains(string(log), "idle-in-transaction") {
			c.t.Fatalf("the node left a transaction for the server to end (%v):\n%s", err, log)
		}
		c.run("scale", "curious", "1", "--nodes", c.node.Name)
		c.expect(end.status, end.says, "/insert", end.then, end.then)
		c.db.await(inTransaction, false)
	}

	// A frozen node can do nothing, so the server must let go of its locks.
	go http.Get(c.node.GatewayURL() + "/function/curious/insert?q=frozen&then=hang")
	c.db.await("backend_xid IS NOT NULL", true)
	must(c.t, c.node.Pause())
	c.db.await(inTransaction, false)
	must(c.t, c.node.Resume())
}

func (c clerk) checkBound() {
	c.run("scale", "curious", "6", "--nodes", c.node.Name)
	stop := c.db.watchConnections()
	var clients sync.WaitGroup
	for range 6 {
		clients.Go(func() { c.expect(200, "", "/query", "SELECT pg_sleep(0.3)", "") })
	}
	clients.Wait()
	if peaks := stop(); peaks[c.node.Name] != 2 {
		c.t.Errorf("six instances had %v connections, from a pool of two", maps.Clone(peaks))
	}
}

// checkRefresh looks for a session from before a refresh in a clone from after it.
func (c clerk) checkRefresh() {
	before := c.db.texts("SELECT pid::text FROM pg_stat_activity")
	var refreshed struct{ Snapshot string }
	c.json(&refreshed, "snapshot", "curious")
	clustertest.Eventually(c.t, func() error {
		response, pid := clustertest.Get(c.t, c.node.GatewayURL()+"/function/curious/query?q=SELECT+pg_backend_pid()")
		if from := response.Header.Get("Forktree-Snapshot"); from != refreshed.Snapshot || !slices.Contains(before, string(pid)) {
			return fmt.Errorf("%s has the session %s; want %s with one of %v", from, pid, refreshed.Snapshot, before)
		}
		return nil
	})
}

func (c clerk) checkNewAddress(cluster *local.Cluster) {
	address, err := url.Parse(c.db.address)
	must(c.t, err)
	first, _ := address.User.Password()
	const password = "d0nt-t3ll-anyone"
	c.db.exec("CREATE ROLE teller LOGIN PASSWORD '" + password + "'")
	for value, says := range map[string]string{
		"postgres://teller:" + password + "@host:port/": "is not an address",
		strings.Replace(c.db.address, first, "x", 1):    "28P01",
	} {
		c.setSecret("db", value)
		c.expect(500, says, "/query", "SELECT 1", "")
	}
	address.User = url.UserPassword("teller", password)
	c.setSecret("db", address.String())
	c.expect(200, "teller", "/query", "SELECT current_user", "")
	for _, part := range []string{first, password, c.db.dir} {
		if files := filesWith(c.t, cluster, part); files != "" {
			c.t.Errorf("part of an address is in:\n%s", files)
		}
	}

	c.db.script("stop")
	c.expect(500, "database", "/query", "SELECT 1", "")
	c.db.script("start")
	c.db.pool.Reset()
	clustertest.Eventually(c.t, func() error {
		if status, body := askCurious(c.t, c.node, "/query", "SELECT 1", ""); status != http.StatusOK {
			return fmt.Errorf("with the database back: %s", body)
		}
		return nil
	})
}
