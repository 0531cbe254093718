package process_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// These are the recipes of docs/cloning.md, with the real libraries.

const pooledGo = `package main

import (
	"context"
	"database/sql"
	"fmt"
	"net/http"
	"os"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	_ "github.com/jackc/pgx/v5/stdlib"
)

var ctx, url, _, _, _ = context.Background(), os.Getenv("DATABASE"), sql.ErrNoRows, pgx.ErrNoRows, (*pgxpool.Pool)(nil)

func main() {
	%s
	price := func() (price int) { %s.Scan(&price); return price }
	price()
	http.HandleFunc("/price", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, price()) })
	http.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	http.ListenAndServe("127.0.0.1:8080", nil)
}`

const hikariShop = `import com.sun.net.httpserver.HttpServer;
import java.util.concurrent.*;

public class Shop {
    static final com.zaxxer.hikari.HikariDataSource pool = new com.zaxxer.hikari.HikariDataSource();

    static String price() {
        try (var connection = pool.getConnection(); var row = connection.createStatement().executeQuery("select 70")) {
            return row.next() ? row.getString(1) : "";
        } catch (java.sql.SQLException e) {
            return e.toString();
        }
    }

    public static void main(String[] args) throws Exception {
        pool.setJdbcUrl("jdbc:" + System.getenv("DATABASE"));
        pool.setMaximumPoolSize(3);
        price();
        var server = HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", call -> {
            byte[] body = (call.getRequestURI().getPath().equals("/price") ? price() : "ok").getBytes();
            call.sendResponseHeaders(200, body.length);
            call.getResponseBody().write(body);
            call.close();
        });
        server.start();
    }
}`

const activeRecord = `require 'active_record'
ActiveRecord::Base.establish_connection(ENV['DATABASE'])
def lend(&block) = ActiveRecord::Base.connection_pool.with_connection(&block)
def price = lend { |c| c.exec_query('select 70', 'price', [], prepare: true).tap { c.exec_query('select $1::int', 'kept', [1], prepare: true) }.rows[0][0] }
price
`

func TestPoolsWorkInClonesByTheirRecipes(t *testing.T) {
	_, connected := encryptedPostgres(t)
	closesInItsHook := func(fn *manifest.Function) { fn.BeforeCheckpoint = "/close" }
	inPython := func(library, code string, recipe func(*manifest.Function)) func(*testing.T) {
		return func(t *testing.T) {
			needPackages(t, library)
			s := mustDeployShop(t, nil, code+"\nprice()", connected, recipe)
			expect(t, s.clone(s.whole()), "answer = price()", "70")
		}
	}
	const alchemy = `import sqlalchemy
def price():
    with engine.connect() as conn: return conn.scalar(sqlalchemy.text("select 70"))
`
	inGo := func(open, query string) func(*testing.T) {
		return func(t *testing.T) {
			build := fmt.Sprintf("here=$PWD; cd %q; CGO_ENABLED=0 go build -o $here/server $here/main.go", must(os.Getwd()))
			source := fmt.Sprintf(pooledGo, open, query)
			s, err := deploySource(t, "main.go", source, build, []string{"./server"}, connected, checked, warmsUpWithAllHosts, inBackground)
			expectPrice(t, s, err)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"SQLAlchemy with its ping": inPython("python3-sqlalchemy",
			alchemy+`engine = sqlalchemy.create_engine(os.environ["DATABASE"], pool_pre_ping=True)`, checked),
		"SQLAlchemy closed in the hook": inPython("python3-sqlalchemy",
			alchemy+`engine = sqlalchemy.create_engine(os.environ["DATABASE"]); route("/close", lambda _: engine.dispose())`,
			closesInItsHook),
		"Django with CONN_MAX_AGE 0": inPython("python3-django", `import concurrent.futures, django.conf, django.core.signals, django.db
django.conf.settings.configure(DATABASES={"default": dict(ENGINE="django.db.backends.postgresql", HOST="localhost", NAME="postgres",
    PORT=os.environ["DATABASE"].split(":")[2].split("/")[0], USER="shop", CONN_MAX_AGE=0)})
def view():
    django.core.signals.request_started.send(None)
    with django.db.connection.cursor() as cursor: cents = cursor.execute("select 70") or cursor.fetchone()[0]
    django.core.signals.request_finished.send(None)
    return cents
worker = concurrent.futures.ThreadPoolExecutor(1)
price = lambda: worker.submit(view).result()`, func(*manifest.Function) {}),
		"pgxpool":      inGo(`db, _ := pgxpool.New(ctx, url)`, `db.QueryRow(ctx, "select 70")`),
		"database/sql": inGo(`db, _ := sql.Open("pgx", url)`, `db.QueryRow("select 70")`),
		"HikariCP": func(t *testing.T) {
			needPackages(t, "libhikaricp-java", "libpostgresql-jdbc-java")
			const jars = ".:/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar:/usr/share/java/postgresql.jar"
			command := []string{"java", "-XX:+UseSerialGC", "-cp", jars, "Shop"}
			s, err := deploySource(t, "Shop.java", hikariShop, "javac -cp "+jars+" Shop.java", command,
				connected, checked, warmsUpWithAllHosts, inBackground)
			expectPrice(t, s, err)
		},
		"Active Record": func(t *testing.T) {
			needPackages(t, "ruby-activerecord", "ruby-pg")
			s, err := deployRack(t, activeRecord, connected, checked, warmsUpWithAllHosts, inBackground)
			expectPrice(t, s, err)
		},
	})
}

// startRedis returns its address.
func startRedis(t *testing.T) string {
	port := fmt.Sprint(claimOnePort(t))
	server := exec.CommandContext(t.Context(), testenv.Tool(t, "redis-server"), "--bind", "127.0.0.1", "--port", port, "--save", "")
	server.Dir = t.TempDir()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Wait() })
	await(t, "Redis", func() bool {
		conn, err := net.Dial("tcp", "127.0.0.1:"+port)
		return err == nil && conn.Close() == nil
	})
	return "127.0.0.1:" + port
}

func TestReloadQueueWorkerAndTracingWorkInClonesByTheirRecipes(t *testing.T) {
	t.Parallel()
	const clones, refundsEach = 3, 10
	fn, artifact := processtest.Recipes(t)
	db, connected := encryptedPostgres(t)
	must(db.Exec(t.Context(), `CREATE TABLE prices AS SELECT 50 AS cents; CREATE TABLE refunds (name text);
		GRANT ALL ON prices, refunds TO shop`))
	connected(&fn)
	fn.Clone.WarmupHosts, fn.BackgroundHosts = fn.AllowHosts, fn.AllowHosts
	redis, collector := startRedis(t), newProvider(t, inTheClear, nil)
	fn.AllowHosts, fn.Grace = append(fn.AllowHosts, redis, collector.host), manifest.MaxGrace
	fn.Env["DATABASE"] = strings.Replace(fn.Env["DATABASE"], "require", "no-verify", 1)
	fn.Env["REDIS"], fn.Env["COLLECTOR"] = "redis://"+redis, collector.url+"/spans"
	s, _, err := warmWithWarnings(t, fn, artifact)
	if err != nil {
		t.Fatal(err)
	}

	must(db.Exec(t.Context(), "UPDATE prices SET cents = 99"))
	var all []runtime.Instance
	for i := range clones {
		all = append(all, s.clone(s.whole()))
		for n := range refundsEach {
			if price := ask(t, all[i], request("POST", fmt.Sprint("/refund/", i, "-", n), "")); price != "99" {
				t.Errorf("a clone has the price %s", price)
			}
		}
	}
	var paid, distinct int
	count := func() bool {
		err := db.QueryRow(t.Context(), "SELECT count(*), count(DISTINCT name) FROM refunds").Scan(&paid, &distinct)
		return err == nil && distinct == clones*refundsEach
	}
	await(t, "the refunds", count)
	for _, in := range all {
		stopAndWait(in)
	}
	if count(); paid != clones*refundsEach {
		t.Errorf("%d refunds were paid for %d jobs", paid, clones*refundsEach)
	}
	reports := strings.Join(collector.heard("/spans"), "")
	ids := regexp.MustCompile(`"spanId":"\w+"`).FindAllString(reports, -1)
	if traced := strings.Count(reports, `"/refund/`); traced != clones*refundsEach || hasRepeats(ids) || len(ids) < traced {
		t.Errorf("the collector got %d spans of refunds, and the ids %v", traced, ids)
	}

	must(db.Exec(t.Context(), "DROP TABLE prices"))
	if _, err := s.startAfter(0); !strings.Contains(fmt.Sprint(err), "after-clone hook failed") {
		t.Errorf("the start of a clone that cannot reload ended with %v", err)
	}
}
