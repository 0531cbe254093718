package process_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// Without its offline queue, ioredis fails every command while it pauses before connecting again.
func TestCloneServesOnlyOnceItsClientsHaveReconnected(t *testing.T) {
	const clients = `
up = set()
def follow(pause):
    while True:
        with say(dial(), b"\x16\x03\x01 hello, in code") as session:
            up.add(pause)
            try: session.recv(1)
            except OSError: pass
        up.remove(pause)
        time.sleep(pause)
for pause in 0.2, 0.5: threading.Thread(target=follow, args=[pause], daemon=True).start()
route("/hook", lambda _: 200 if len(up) == 2 else 500)
`
	deploy := func(changes ...func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			store, code := newStore(t)
			s := mustDeployShop(t, store, code+clients, changes...)
			expect(t, s.clone(s.whole()), "answer = len(up)", "2")
		}
	}
	inParallel(t, map[string]func(*testing.T){"for a request": deploy(), "for its hook": deploy(withHook)})
}

// The pool of Node's pg ends its process if an idle connection breaks and nobody listens for that.
func TestServerThatDiesOfALostConnectionIsGivenTimeToCloseIt(t *testing.T) {
	const pool = `
def keep(conn, seconds):
    conn.settimeout(seconds)
    try: conn.recv(1)
    except TimeoutError: return conn.close()
    except OSError: pass
    os._exit(1)
threading.Thread(target=keep, args=[connect(), %s], daemon=True).start()
`
	inParallel(t, map[string]func(*testing.T){
		"it closes idle ones": func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+fmt.Sprintf(pool, "8"))
			expect(t, s.clone(s.whole()), "query(connect()); answer = 7", "7")
		},
		"it keeps them": func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "Handle the loss of an idle connection", store, clients+fmt.Sprintf(pool, "None"), func(fn *manifest.Function) { fn.WarmupTimeout = 30 * time.Second })
		},
	})
}

// The processes of multiprocessing's pools have all that was open when they were forked.
func TestConnectionThatAChildHasOnlyInheritedNeedsNoExcuse(t *testing.T) {
	const idler = "\nif os.fork() == 0: threading.Event().wait()\n"
	works := func(code string) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			s := mustDeployShop(t, store, clients+checkingPool+code)
			expect(t, s.clone(s.whole()), "checked(); answer = 7", "7")
		}
	}
	refused := func(code string) func(*testing.T) {
		return func(t *testing.T) {
			store, clients := newStore(t)
			expectRefusal(t, "checked_connections: [", store, clients+checkingPool+code)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"the pool checks it": works(`route("/", checked)` + idler),
		"the pool watches it": works(idler + `
def watch(conn):
    try: conn.recv(1)
    finally: conn.close()
threading.Thread(target=watch, args=[pool[0]], daemon=True).start()`),
		"nobody replaces it": refused(idler),
		"the child has one of its own": refused(`route("/", checked)
if os.fork() == 0: own = connect(); threading.Event().wait()`),
	})
}

func TestPythonsUsualPoolsReplaceTheParentsConnections(t *testing.T) {
	testenv.Need(t, database.Installed(), database.Needs)
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	db := must(database.StartOnPort(t.Context(), "CREATE ROLE shop LOGIN PASSWORD 'word'", ports[0]))
	t.Cleanup(db.Stop)
	deploy := func(library, code string) func(*testing.T) {
		return func(t *testing.T) {
			_, err := os.Stat("/usr/lib/python3/dist-packages/" + library)
			testenv.Need(t, err == nil, "python3-"+library)
			s := mustDeployShop(t, nil, fmt.Sprintf("port = %d\n", ports[0])+code+`route("/", lambda _: session() and 200)`, func(fn *manifest.Function) {
				fn.AllowHosts = []string{fmt.Sprint("localhost:", ports[0])}
			})
			expect(t, s.clone(s.whole()), "answer = session() == session()", "True")
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"SQLAlchemy without its ping": deploy("sqlalchemy", `import sqlalchemy
engine = sqlalchemy.create_engine(f"postgresql://shop:word@localhost:{port}/postgres")
local = sqlalchemy.create_engine("sqlite://", poolclass=sqlalchemy.pool.QueuePool, connect_args={"check_same_thread": False})
with local.begin() as conn: conn.execute(sqlalchemy.text("create table seats as select 7"))
def session():
    with engine.connect() as conn, local.connect() as seats:
        return conn.scalar(sqlalchemy.text("select pg_backend_pid()")), seats.scalar(sqlalchemy.text("select * from seats"))
`),
		"Django with CONN_MAX_AGE": deploy("django", `import concurrent.futures, django.conf, django.core.signals, django.db
django.conf.settings.configure(DATABASES={"default": dict(
    ENGINE="django.db.backends.postgresql", HOST="localhost", PORT=port, NAME="postgres", USER="shop", PASSWORD="word", CONN_MAX_AGE=600)})
def view():
    django.core.signals.request_started.send(None)
    with django.db.connection.cursor() as cursor:
        cursor.execute("select pg_backend_pid()")
        return cursor.fetchone()
worker = concurrent.futures.ThreadPoolExecutor(1)
session = lambda: worker.submit(view).result()
`),
	})
}

// Only an agent that knows the client can see that it is a ping.
func TestClientThatOnlyPingsUnderTLSNeedsNoExcuse(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J454")
	store, clients := newStore(t)
	_, _, err := deployShop(t, store, clients+`
def follow():
    while True:
        with say(dial(), b"\x16\x03\x01 hello, in code") as session:
            session.settimeout(3600)
            while True:
                try: session.recv(1); break
                except TimeoutError: say(session, b"\x17\x03\x03\0\x1f" + bytes(31))
                except OSError: break
threading.Thread(target=follow, daemon=True).start()`, func(fn *manifest.Function) { fn.BackgroundHosts = nil })
	if strings.Contains(fmt.Sprint(err), "background_hosts: [") {
		bug.Errorf("the deploy was refused: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}
