package process_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func needDriver(t *testing.T, name string) {
	_, err := os.Stat("/usr/lib/python3/dist-packages/" + name)
	testenv.Need(t, err == nil, "python3-"+name)
}

func claimPort(t *testing.T) int {
	ports, claim, err := local.ClaimPorts(1)
	check(t, err)
	t.Cleanup(claim.Release)
	return ports[0]
}

// startRedis returns its port, and what runs a command there.
func startRedis(t *testing.T, password string) (port int, command func(words ...string) string) {
	needDriver(t, "redis")
	port = claimPort(t)
	server := exec.CommandContext(t.Context(), testenv.Tool(t, "redis-server"), "--bind", "127.0.0.1", "--port", fmt.Sprint(port), "--save", "",
		"--requirepass", password, "--user", "operator", "on", ">operator", "~*", "+@all")
	server.Dir, server.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setpgid: true}
	check(t, server.Start())
	t.Cleanup(func() { server.Wait() })
	command = func(words ...string) string {
		said, _ := exec.Command("redis-cli", append([]string{"-u", fmt.Sprint("redis://operator:operator@127.0.0.1:", port), "--no-auth-warning"}, words...)...).CombinedOutput()
		return strings.TrimSpace(string(said))
	}
	clustertest.Eventually(t, func() error { return differs(command("PING"), "PONG") })
	return port, command
}

func differs[T comparable](got, want T) error {
	if got != want {
		return fmt.Errorf("got %v, want %v", got, want)
	}
	return nil
}

func setSecret(t *testing.T, cluster *local.Cluster, name, value string) *apiv1.Secret {
	t.Helper()
	set, err := cluster.Client().SetSecret(t.Context(), name, []byte(value))
	check(t, err)
	return set.Secret
}

const usesBothDatabases = `import psycopg2, redis
connect = lambda: psycopg2.connect(host="localhost", port=%d, user="shop", dbname="postgres")
def price(connection):
    with connection, connection.cursor() as cursor:
        cursor.execute("SELECT price FROM shows")
        return cursor.fetchone()[0]
cache = redis.Redis("localhost", %d, password=open("/run/secrets/cache").read())
inherited = connect()
assert price(inherited) == 70 and cache.get("seats") == b"12"
def both():
    connection = connect()
    try:
        return f"{price(connection)} {cache.get('seats').decode()}"
    except Exception as error:
        return repr(error)
    finally:
        connection.close()`

func TestOrdinaryDriversLogInAndARotationPublishesANewSnapshot(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	needDriver(t, "psycopg2")
	testenv.Need(t, database.Installed(), database.Needs)
	passwords := []string{rand.Text(), rand.Text(), rand.Text(), rand.Text()}
	pgPort := claimPort(t)
	db, err := database.StartOnPort(t.Context(), fmt.Sprintf("CREATE TABLE shows AS SELECT 70 AS price; CREATE ROLE shop LOGIN PASSWORD '%s'; GRANT SELECT ON shows TO shop", passwords[0]), pgPort)
	check(t, err)
	t.Cleanup(db.Stop)
	redisPort, redis := startRedis(t, passwords[1])
	redis("SET", "seats", "12")

	fn.Env["BEFORE"] = fmt.Sprintf(usesBothDatabases, pgPort, redisPort)
	fn.AllowHosts = []string{fmt.Sprint("localhost:", pgPort), fmt.Sprint("localhost:", redisPort)}
	fn.Clone.WarmupHosts, fn.CheckedConnections = fn.AllowHosts, fn.AllowHosts // so a clone can be seen to find its parent's dead
	fn.SecretEnv, fn.StartSecrets = map[string]string{"PGPASSWORD": "orders"}, []string{"cache"}
	cluster := clustertest.Start(t, local.Config{Sites: []int{4}})
	setSecret(t, cluster, "orders", passwords[0])
	setSecret(t, cluster, "cache", passwords[1])
	clustertest.Deploy(t, cluster, fn, artifact, "s0-n3")
	gateway := cluster.Gateways()[0]
	check(t, differs(python(t, gateway, `answer = both()`), "70 12"))
	// A driver that waited for an answer on its parent's connection would run into the timeout.
	check(t, differs(python(t, gateway, `try: price(inherited)
except psycopg2.Error: answer = "failed"`), "failed"))

	awaitRevision := func(number int) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			revisions, err := cluster.Client().Revisions(t.Context(), fn.Name)
			if err != nil {
				return err
			}
			tree, err := cluster.Client().Tree(t.Context(), fn.Name)
			newest := revisions.Revisions[0]
			if err != nil || slices.ContainsFunc(tree.Instances, func(in *apiv1.Instance) bool { return in.Snapshot != newest.Snapshot }) {
				return fmt.Errorf("revision %d does not serve alone (%v)", newest.Number, err)
			}
			return differs(int(newest.Number), number)
		})
	}

	// A password that the database refuses replaces nothing.
	if held := setSecret(t, cluster, "orders", passwords[2]).FormerValueIn; !slices.Equal(held, []string{fn.Name}) {
		t.Errorf("the former value is said to be in %v", held)
	}
	clustertest.Eventually(t, func() error {
		return differs(strings.Contains(run(t, cluster, "events"), "password authentication failed"), true)
	})
	if said := run(t, cluster, "status"); !strings.Contains(said, "has a former value of orders") {
		t.Errorf("status says: %s", said)
	}
	check(t, differs(python(t, gateway, `answer = both()`), "70 12"))

	// Another node steps in for the one that took the snapshot.
	check(t, cluster.Node("s0-n3").Kill())
	_, err = db.Exec(t.Context(), fmt.Sprintf("ALTER ROLE shop PASSWORD '%s'", passwords[2]))
	check(t, err)
	redis("CONFIG", "SET", "requirepass", passwords[3])
	setSecret(t, cluster, "cache", passwords[3])
	awaitRevision(2)
	check(t, differs(python(t, gateway, `answer = both()`), "70 12"))

	searchForPasswords := func() (shown string) {
		t.Helper()
		shown = run(t, cluster, "events") + run(t, cluster, "describe", fn.Name, "--json") + run(t, cluster, "secret", "list", "--json")
		for _, password := range passwords {
			if names := (heldFiles{}).add(cluster.Home()).search([][]byte{[]byte(password)}); len(names) > 0 || strings.Contains(shown, password) {
				t.Errorf("a password is in a command's output, or in %v", names)
			}
		}
		return shown
	}
	searchForPasswords() // in what the crash has left, which a restart may remove

	// A node that does not answer may still have the former value, for all that the others know.
	clustertest.Restart(t, cluster.Node("s0-n3"))
	clustertest.Eventually(t, func() error {
		return differs(strings.Contains(run(t, cluster, "secret", "list"), "no answer came"), false)
	})
	if shown := searchForPasswords(); strings.Contains(shown, "former_value_in\":[\"") || !strings.Contains(shown, "republished") {
		t.Errorf("after the rotation: %s", shown)
	}
}

const hoardsConnections = `import redis
held = []
def grab():
    client = redis.Redis("localhost", %d, password=os.environ["PASSWORD"], client_name="clone")
    try:
        client.ping()
    except redis.ConnectionError:
        return "refused"
    held.append(client)
    return "opened"`

func TestConnectionLimitHoldsAcrossTheFleet(t *testing.T) {
	t.Parallel()
	const limit = 7
	fn, artifact := processtest.Unruly(t)
	password := rand.Text()
	port, redis := startRedis(t, password)
	host := fmt.Sprint("localhost:", port)
	fn.Env["BEFORE"], fn.SecretEnv = fmt.Sprintf(hoardsConnections+"\ngrab(); held.pop()", port), map[string]string{"PASSWORD": "cache"}
	fn.AllowHosts, fn.ConnectionLimits, fn.Quota = []string{host}, map[string]int{host: limit}, 8
	fn.Clone.WarmupHosts = fn.AllowHosts
	cluster := clustertest.Start(t, local.Config{Sites: []int{4}, Args: []string{"--room=2"}})
	setSecret(t, cluster, "cache", password)
	clustertest.Deploy(t, cluster, fn, artifact)
	var names []string
	for _, node := range cluster.Nodes {
		names = append(names, node.Name)
	}
	result, err := cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, fn.Quota, names...))
	check(t, err)
	check(t, differs(result.Outcome, apiv1.OutcomeReady))

	open := func() int { return strings.Count(redis("CLIENT", "LIST"), "name=clone") }
	// rush has the nodes' clones ask for many more than the limit at once, until it is reached.
	rush := func(nodes ...*local.Node) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			var all sync.WaitGroup
			for _, node := range slices.Repeat(nodes, 4) {
				all.Go(func() { // Redis is the witness, whatever becomes of the request
					if response, err := http.Post(node.GatewayURL()+"/function/unruly/", "text/plain", strings.NewReader(`grab()`)); err == nil {
						response.Body.Close()
					}
				})
			}
			if all.Wait(); open() > limit {
				t.Fatalf("Redis has %d connections", open())
			}
			return differs(open(), limit)
		})
	}
	victim, others := cluster.Nodes[3], cluster.Nodes[:3]
	check(t, differs(python(t, victim.GatewayURL(), `answer = grab()`), "opened"))
	rush(cluster.Nodes...)
	if said := run(t, cluster, "logs", fn.Name); !strings.Contains(said, "as connection_limits allows, 7") {
		t.Errorf("the logs say: %s", said)
	}

	// A frozen node keeps its connections, and so its part of the limit.
	check(t, victim.Pause())
	rush(others...)
	check(t, victim.Restart())
	rush(others...)
}
