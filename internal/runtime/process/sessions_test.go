package process_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// In both, run is a request that makes some statements, and returns the last one's value.
const (
	alchemySession = `import sqlalchemy
engine = sqlalchemy.create_engine(f"postgresql://shop:word@localhost:{port}/postgres")
def run(*statements):
    with engine.begin() as conn:
        result = [conn.execute(sqlalchemy.text(statement)) for statement in statements][-1]
        return result.returns_rows and result.scalar()
`
	djangoSession = `import concurrent.futures, django.conf, django.db, django.db.transaction, django.db.backends.signals
django.conf.settings.configure(DATABASES={"default": dict(
    ENGINE="django.db.backends.postgresql", HOST="localhost", PORT=port, NAME="postgres", USER="shop", PASSWORD="word", CONN_MAX_AGE=None)})
def execute(*statements):
    with django.db.connection.cursor() as cursor:
        for statement in statements: cursor.execute(statement)
        return cursor.description and cursor.fetchone()[0]
def job(*statements):
    try: return execute(*statements)
    finally: django.db.close_old_connections()
worker = concurrent.futures.ThreadPoolExecutor(1)
on_worker = lambda work, *args: worker.submit(work, *args).result()
run = lambda *statements: on_worker(django.db.close_old_connections) or on_worker(job, *statements)
`
)

// A new connection would have none of what a statement has left in the parent's.
func TestPythonsPoolsReplaceNoConnectionThatHoldsSomething(t *testing.T) {
	testenv.Need(t, database.Installed(), database.Needs)
	for _, library := range []string{"sqlalchemy", "django"} {
		_, err := os.Stat("/usr/lib/python3/dist-packages/" + library)
		testenv.Need(t, err == nil, "python3-"+library)
	}
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	db := must(database.StartOnPort(t.Context(), "CREATE ROLE shop LOGIN PASSWORD 'word'", ports[0]))
	t.Cleanup(db.Stop)
	must(db.Exec(t.Context(), `CREATE ROLE clerk ROLE shop;
		CREATE FUNCTION go_east() RETURNS text LANGUAGE sql AS $$SELECT set_config('TimeZone', 'Asia/Tokyo', false)$$;
		CREATE FUNCTION quiet() RETURNS text SECURITY DEFINER LANGUAGE sql AS $$SELECT set_config('log_min_duration_statement', '250', false)$$;
		CREATE FUNCTION take(n int) RETURNS bool LANGUAGE sql AS 'SELECT pg_try_advisory_lock(n)'`))
	pinging := strings.Replace(alchemySession, `/postgres"`, `/postgres", pool_pre_ping=True`, 1)
	deploy := func(t *testing.T, code string) (*subject, error) {
		const prelude = "port, setting, show = %d, \"set time zone 'Asia/Tokyo'\", 'show time zone'\n"
		s, _, err := deployShop(t, nil, fmt.Sprintf(prelude, ports[0])+code, func(fn *manifest.Function) {
			fn.AllowHosts, fn.WarmupRequests = []string{fmt.Sprint("localhost:", ports[0])}, 2
		})
		return s, err
	}
	refused := func(code string) func(*testing.T) {
		return func(t *testing.T) {
			if _, err := deploy(t, code); !strings.Contains(fmt.Sprint(err), "the server holds connections") {
				t.Errorf("the deploy ended with %v", err)
			}
		}
	}
	locked := func(code string) func(*testing.T) {
		return func(t *testing.T) {
			if _, err := deploy(t, code); !strings.Contains(fmt.Sprint(err), "holds an advisory lock") {
				t.Errorf("the deploy ended with %v", err)
			}
		}
	}
	works := func(code, question string) func(*testing.T) {
		return func(t *testing.T) {
			s, err := deploy(t, code)
			if err != nil {
				t.Fatal(err)
			}
			expect(t, s.clone(s.whole()), "answer = "+question, "Asia/Tokyo")
		}
	}
	loses := func(code, question string) func(*testing.T) {
		return func(t *testing.T) {
			bug := testenv.KnownBug(t, "J630")
			s, err := deploy(t, code)
			if err != nil {
				t.Fatal(err)
			} else if ask(t, s.clone(s.whole()), python("answer = "+question)) != "Asia/Tokyo" {
				bug.Errorf("a clone has lost the setting")
			}
		}
	}
	const moving = `now = lambda: "set time zone 'Europe/Oslo'" if os.path.exists(os.environ["FORKTREE_WARMUP"]) else setting
`
	const openHook = `sqlalchemy.event.listen(engine, "connect", lambda raw, _: raw.cursor().execute(%s))
`
	inParallel(t, map[string]func(*testing.T){
		"a hook's setting that start-up has reset": works(alchemySession+`
sqlalchemy.event.listen(engine, "connect", lambda raw, _: raw.cursor().execute("set lock_timeout = 7; set role clerk") or raw.commit())
run("reset lock_timeout", "reset role")`, `run("select current_user || current_setting('lock_timeout')") == "shop0" and run(setting, show)`),
		"one beside a hook that does not commit": loses(alchemySession+fmt.Sprintf(openHook, `"set lock_timeout = 7; set role clerk"`)+
			`run("set transaction isolation level serializable", "select quiet(), go_east()")`,
			`run("select current_user || current_setting('lock_timeout')") == "clerk7ms" and run(show)`),
		"such a hook's own that was rolled back": works(alchemySession+fmt.Sprintf(openHook, "setting")+`engine.raw_connection().close()
raw = engine.raw_connection(); raw.cursor().execute("set lock_timeout = 7"); raw.commit(); raw.close()`,
			`engine.raw_connection().close() or run(show) != "Asia/Tokyo" and run(setting, show)`),
		"such a hook's own that has changed": works(alchemySession+moving+fmt.Sprintf(openHook, "now()")+`run(show)`, "run(show)"),
		"one on a connection that the parent replaces": works(pinging+`run("select go_east()")
import select
end = select.poll(); raw = engine.raw_connection(); end.register(raw.fileno(), select.POLLRDHUP); raw.close()
threading.Thread(target=lambda: end.poll() and run("select 1"), daemon=True).start()`, "run(show)"),
		"a first connection's hook": loses(alchemySession+`
sqlalchemy.event.listen(engine, "first_connect", lambda raw, _: raw.cursor().execute(setting) or raw.commit())
assert run(show) == "Asia/Tokyo"`, "run(show)"),
		"a hook that no longer makes its setting": works(alchemySession+`closed = lambda: os.path.exists(os.environ["FORKTREE_WARMUP"])
sqlalchemy.event.listen(engine, "connect", lambda raw, _: closed() and raw.cursor().execute("set default_transaction_read_only = on") or raw.commit())
run(show)`, `run("show transaction_read_only") == "off" and run(setting, show)`),
		"a setting on a connection from a fork": loses(alchemySession+`run("select go_east()")
if os.fork(): os.wait()
run(show)`, "run(show)"),
		"one that the child has undone": works(alchemySession+`run("select go_east()")
if os.fork(): os.wait()
raw = engine.raw_connection(); raw.cursor().execute("reset all"); raw.commit(); raw.close()`, `run(show) != "Asia/Tokyo" and run(setting, show)`),
		"a hook's setting that has changed": works(alchemySession+moving+`
sqlalchemy.event.listen(engine, "connect", lambda raw, _: raw.cursor().execute(now()) or raw.commit())
run(show)`, "run(show)"),
		"so too in Django": works(djangoSession+moving+`
def prepare(**_): execute(now())
django.db.backends.signals.connection_created.connect(prepare); run(show)`, "run(show)"),
		"a hook's setting that start-up changed": works(alchemySession+`
sqlalchemy.event.listen(engine, "connect", lambda raw, _: raw.cursor().execute("set time zone 'Europe/Oslo'") or raw.commit())
run("select go_east()")`, "run(show)"),
		"one beside a superuser's": works(alchemySession+`run("select quiet(), go_east()")`, "run(show)"),
		"a child that leaves its copy alone": works(djangoSession+`
last = lambda: run(f"select query from pg_stat_activity where pid = {backend}")
backend = execute("select pg_backend_pid()")
if os.fork() == 0: django.db.close_old_connections(); os._exit(0)
os.wait(); assert last() == "select pg_backend_pid()", last()
django.db.connection.close()`, "run(setting, show)"),
		"a superuser's setting": loses(alchemySession+`run("select quiet()")`, `run("show log_min_duration_statement") == "250ms" and "Asia/Tokyo"`),
		"a setting after the time for asking": loses(alchemySession+`agent = sqlalchemy.pool.impl.QueuePool._do_get.__globals__
while agent["_asking_seconds"] > 0: run(show)
run("select go_east()")`, "run(show)"),
		"SQLAlchemy with a setting":     refused(alchemySession + `run(setting); run(show)`),
		"with a temporary table":        refused(alchemySession + `run("CREATE TEMP TABLE seats AS SELECT 7")`),
		"Django with a setting":         refused(djangoSession + `on_worker(execute, setting); run(show)`),
		"in a transaction":              refused(djangoSession + `run(show); lead = django.db.transaction.atomic(); on_worker(lead.__enter__); on_worker(execute, show)`),
		"a setting in each request":     works(alchemySession+`route("/", lambda _: run(setting, show) and 200)`, "run(setting, show)"),
		"a setting for one transaction": works(alchemySession+`run("SET LOCAL lock_timeout = 7", "SELECT set_config('a.b', 'c', true)")`, "run(setting, show)"),
		"a setting for each connection": works(djangoSession+`
def prepare(**_): execute(setting)
django.db.backends.signals.connection_created.connect(prepare); run(show)`, "run(show)"),
		"a job that tidies up only at its end": works(djangoSession+`on_worker(job, show)`, "on_worker(job, setting, show)"),
		"a setting by the driver's own cursor": works(alchemySession+`raw = engine.raw_connection(); raw.cursor().execute(setting); raw.commit(); raw.close()`,
			"run(show) and run(show)"),
		"a stored function's, in Django": works(djangoSession+`run("select go_east()")`, "run(show)"),
		"a setting in a pool that pings": works(pinging+`run(setting)`, "run(show)"),
		"a role and a path": works(alchemySession+`raw = engine.raw_connection()
raw.cursor().execute("""set search_path = "it's 100%", public; set role clerk"""); raw.commit(); raw.close()
state = "select current_user || current_setting('search_path')"; before = run(state)`, "run(state) == before and run(setting, show)"),
		"a setting that was closed with its connection": works(djangoSession+`run("select go_east()"); on_worker(django.db.connections.close_all)`,
			`run(show) != "Asia/Tokyo" and run(setting, show)`),
		"a stored function's lock": locked(pinging + `run("select take(1)")`),
		"in Django":                locked(djangoSession + `run("select take(2)")`),
		"one that is released":     works(alchemySession+`run("select take(3)"); run("select pg_advisory_unlock(3)")`, "run(setting, show)"),
		"a setting in a pool of the program's own": func(t *testing.T) {
			bug := testenv.KnownBug(t, "J630")
			s, err := deploy(t, `import psycopg2
connect = lambda: psycopg2.connect(f"postgresql://shop:word@localhost:{port}/postgres").cursor()
pool = [connect()]; pool[0].execute(setting + "; commit")
def zone():
    try: pool[0].execute(show)
    except psycopg2.Error: pool[0] = connect(); pool[0].execute(show)
    return pool[0].fetchone()[0]
route("/", lambda _: zone() and 200)`)
			if err != nil && !strings.Contains(err.Error(), "the server holds connections") {
				t.Fatal(err)
			} else if err == nil && ask(t, s.clone(s.whole()), python("answer = zone()")) != "Asia/Tokyo" {
				bug.Errorf("a clone has lost the setting")
			}
		},
	})
}

// Without TLS, processes that take turns can speak on one connection.
func TestChildThatUsesAnInheritedConnectionIsRefusedOrAnswered(t *testing.T) {
	const child = checkingPool + `route("/", checked)
mine, its = socket.socketpair()
pool[0].settimeout(%s)
if os.fork() == 0:
    while its.recv(1):
        try: query(pool[0]); its.send(b"+")
        except OSError: its.send(b"-")
delegate = lambda: mine.send(b"?") and mine.recv(1).decode()
`
	refused := func(timeout string) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "checked_connections: [", store, clients+fmt.Sprintf(child, timeout)+`for _ in range(20): assert delegate() == "+"`)
		}
	}
	waitsWith := func(selector string) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "checked_connections: [", store, clients+`import selectors
def say(conn, data):
    conn.sendall(data)
    with selectors.`+selector+`() as events: events.register(conn, selectors.EVENT_READ); events.select()
    if not conn.recv(99): raise OSError()
    return conn
`+fmt.Sprintf(child, "None")+`for _ in range(20): assert delegate() == "+"`)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"it reads its answer": refused("None"),
		"it polls for it":     refused("60"),
		"with select":         waitsWith("SelectSelector"),
		"with epoll":          waitsWith("EpollSelector"),
		"the parent's copy is the unchecked one": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "checked_connections: [", store, clients+checkingPool+`mine, its = socket.socketpair()
if os.fork() == 0:
    while its.recv(1): checked(None); its.send(b"+")
route("/", lambda _: mine.send(b"?") and mine.recv(1) and 200)
for _ in range(20): query(pool[0])`)
		},
		"the parent speaks on its unchecked copy once": func(t *testing.T) {
			bug := testenv.KnownBug(t, "J631")
			store, clients := newStore(t)
			s, _, err := deployShop(t, store, clients+checkingPool+`mine, its = socket.socketpair()
if os.fork() == 0:
    while its.recv(1): checked(None); its.send(b"+")
route("/", lambda _: mine.send(b"?") and mine.recv(1) and 200)
def own():
    try: query(pool[0]); return "+"
    except OSError: return "-"
assert own() == "+"`)
			if err != nil && !strings.Contains(err.Error(), "checked_connections: [") {
				t.Fatal(err)
			} else if err == nil && ask(t, s.clone(s.whole()), python("answer = own()")) != "+" {
				bug.Errorf("the parent's query failed in a clone")
			}
		},
		"an idle child that has its parent's epoll": func(t *testing.T) {
			store, clients := newStore(t)
			mustDeployShop(t, store, clients+checkingPool+`import select
route("/", checked)
events = select.epoll(); events.register(pool[0], select.EPOLLPRI | select.EPOLLET)
if os.fork() == 0:
    while True: events.poll()
def query(conn): conn.sendall(b"Q\0\0\0\x0dselect 7\0"); time.sleep(0.01); say(conn, b"")
for _ in range(20): query(pool[0])`)
		},
		// The parent may miss a single message.
		"once": func(t *testing.T) {
			bug := testenv.KnownBug(t, "J631")
			store, clients := newStore(t)
			s, _, err := deployShop(t, store, clients+fmt.Sprintf(child, "None")+`assert delegate() == "+"`)
			if err != nil && !strings.Contains(err.Error(), "checked_connections: [") {
				t.Fatal(err)
			} else if err == nil && ask(t, s.clone(s.whole()), python("answer = delegate()")) != "+" {
				bug.Errorf("the child's query failed in a clone")
			}
		},
		"only in a clone": func(t *testing.T) {
			bug := testenv.KnownBug(t, "J631")
			store, clients := newStore(t)
			s, _, err := deployShop(t, store, clients+fmt.Sprintf(child, "None"))
			if err != nil && !strings.Contains(err.Error(), "checked_connections: [") {
				t.Fatal(err)
			} else if err == nil && ask(t, s.clone(s.whole()), python("answer = delegate()")) != "+" {
				bug.Errorf("the child's query failed in a clone")
			}
		},
	})
}

// A shop may well sell without its cache. One that follows messages would have the deploy's data.
func TestCloneStartsThoughAHostThatItsClientReconnectsToIsDown(t *testing.T) {
	const client = `
def follow():
    while True:
        try:
            with command(b"%s") as session: session.recv(1)
        except ConnectionRefusedError: return
        except OSError: pass
        time.sleep(1.2)
threading.Thread(target=follow, daemon=True).start()`
	start := func(command string, starts bool) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+fmt.Sprintf(client, command))
			store.stop()
			in, err := s.startAfter(0)
			if err == nil {
				stopAndWait(in)
			}
			if starts != (err == nil) {
				t.Errorf("its start ended with %v", err)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){"a cache": start("PING", true), "a subscription": start("SUBSCRIBE", false)})
}

func TestSchedulerWhoseJobsOnlyLogNeedsNoExcuse(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J632")
	store, clients := newStore(t)
	_, _, err := deployShop(t, store, clients+`connect_with_tls().close(); loaded = compile("", "/app/node-cron/src/scheduler.js", "exec")`)
	if strings.Contains(fmt.Sprint(err), "stale_hosts: [") {
		bug.Errorf("the deploy was refused: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}
