package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/testenv"
)

func needPackages(t *testing.T, names ...string) {
	for _, name := range names {
		_, err := os.Stat("/usr/share/doc/" + name)
		testenv.Need(t, err == nil, name)
	}
}

func claimOnePort(t *testing.T) int {
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	return ports[0]
}

// encryptedPostgres returns what connects a function to it. The sample does not use it.
func encryptedPostgres(t *testing.T) func(*manifest.Function) {
	testenv.Need(t, database.Installed(), database.Needs)
	testenv.Tool(t, "openssl")
	port := claimOnePort(t)
	db := must(database.StartOnPort(t.Context(), "CREATE ROLE shop LOGIN PASSWORD 'word'", port))
	t.Cleanup(db.Stop)
	must(db.Exec(t.Context(), "CREATE FUNCTION take_the_lead() RETURNS bool LANGUAGE sql AS 'SELECT pg_try_advisory_lock(1)'"))
	must(db.Exec(t.Context(), "COPY (SELECT WHERE false) TO PROGRAM 'openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -keyout server.key -out server.crt'"))
	must(db.Exec(t.Context(), "ALTER SYSTEM SET ssl = on"))
	must(db.Exec(t.Context(), "SELECT pg_reload_conf()"))
	for setting := ""; setting != "on" && poll.Sleep(t.Context(), 20*time.Millisecond); {
		if err := db.QueryRow(t.Context(), "SHOW ssl").Scan(&setting); err != nil {
			t.Fatal(err)
		}
	}
	return func(fn *manifest.Function) {
		fn.AllowHosts = []string{fmt.Sprint("localhost:", port)}
		fn.Env["DATABASE"] = "postgresql://" + fn.AllowHosts[0] + "/postgres?user=shop&password=word&sslmode=require"
		fn.Env["PGPASSWORD"] = "word" // Active Record does not take it from there
	}
}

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
        %s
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

const dbcp = `var other = new org.apache.commons.dbcp2.BasicDataSource();
        other.setUrl(pool.getJdbcUrl());
        other.setMinIdle(2);
        other.setTimeBetweenEvictionRunsMillis(300_000);
        other.getConnection().close();`

// The pool drops prices that are old, and loads others.
const poolOfPrices = `var prices = new org.apache.commons.pool2.impl.GenericObjectPool<>(new org.apache.commons.pool2.BasePooledObjectFactory<String>() {
            public String create() { return price(); }
            public org.apache.commons.pool2.PooledObject<String> wrap(String price) { return new org.apache.commons.pool2.impl.DefaultPooledObject<>(price); }
        });
        prices.setMinIdle(1);
        prices.setMinEvictableIdleTimeMillis(300_000);
        prices.preparePool();
        prices.setTimeBetweenEvictionRunsMillis(300_000);`

const rubyShop = `%s
run ->(env) { [200, {}, [env['PATH_INFO'] == '/price' ? price.to_s : 'ok']] }`

const activeRecord = `require 'active_record'
ActiveRecord::Base.establish_connection(ENV['DATABASE'])
def lend(&block) = ActiveRecord::Base.connection_pool.with_connection(&block)
def price = lend { |c| c.exec_query('select 70', 'price', [], prepare: true).tap { c.exec_query('select $1::int', 'kept', [1], prepare: true) }.rows[0][0] }
price
`

func deployRack(t *testing.T, code string, changes ...func(*manifest.Function)) (*subject, error) {
	needPackages(t, "puma")
	return deploySource(t, "config.ru", fmt.Sprintf(rubyShop, code), "", []string{"puma", "-b", "tcp://127.0.0.1:8080"}, changes...)
}

// expectPrice takes an empty refusal for a deploy that must pass.
func expectPrice(t *testing.T, s *subject, err error, refusal string) {
	t.Helper()
	if (refusal == "") != (err == nil) || err != nil && !strings.Contains(err.Error(), refusal) {
		t.Fatalf("the deploy ended with %v, want %q", err, refusal)
	} else if err != nil {
		return
	}
	if got := ask(t, s.clone(s.whole()), request("GET", "/price", "")); got != "70" {
		t.Errorf("a clone's first query gave %s", got)
	}
}

func TestPoolsChoresUnderTLSNeedNoExcuse(t *testing.T) {
	const timer = "background_hosts: ["
	connected := encryptedPostgres(t)
	inJava := func(code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			needPackages(t, "libhikaricp-java", "libpostgresql-jdbc-java", "libcommons-dbcp2-java")
			const jars = ".:/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar:/usr/share/java/postgresql.jar:" +
				"/usr/share/java/commons-dbcp2.jar:/usr/share/java/commons-pool2.jar:/usr/share/java/commons-logging.jar"
			s, err := deploySource(t, "Shop.java", fmt.Sprintf(hikariShop, code), "javac -cp "+jars+" Shop.java", []string{"java", "-XX:+UseSerialGC", "-cp", jars, "Shop"}, connected)
			expectPrice(t, s, err, refusal)
		}
	}
	inGo := func(code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			const open = `db, _ := pgxpool.New(ctx, url+"&pool_min_conns=2"); db.Ping(ctx); for db.Stat().IdleConns() < 2 { time.Sleep(time.Millisecond) }`
			source := strings.Replace(fmt.Sprintf(pooledGo, open+"\n"+code, `db.QueryRow(ctx, "select 70")`), `"os"`, `"os"; "time"`, 1)
			build := fmt.Sprintf("here=$PWD; cd %q; CGO_ENABLED=0 go build -ldflags=-s -o $here/server $here/main.go", must(filepath.Abs(".")))
			s, err := deploySource(t, "main.go", source, build, []string{"./server"}, connected)
			expectPrice(t, s, err, refusal)
		}
	}
	inRuby := func(code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			needPackages(t, "ruby-activerecord", "ruby-pg")
			s, err := deployRack(t, activeRecord+code, connected)
			expectPrice(t, s, err, refusal)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"HikariCP":                      inJava("", ""),
		"HikariCP with a reload":        inJava(`Executors.newScheduledThreadPool(1).scheduleWithFixedDelay(Shop::price, 5, 5, TimeUnit.MINUTES);`, timer),
		"DBCP":                          inJava(dbcp, ""),
		"a pool of prices":              inJava(poolOfPrices, timer),
		"pgxpool":                       inGo("", ""),
		"pgxpool with a reload":         inGo(`go func() { for range time.Tick(5*time.Minute) { db.Exec(ctx, "select 70") } }()`, timer),
		"Active Record":                 inRuby("", ""),
		"Active Record with a reload":   inRuby(`Thread.new { loop { sleep 300; price } }`, timer),
		"Active Record with a lock":     inRuby(`lend { |c| c.get_advisory_lock(1) }`, "takes an advisory lock"),
		"a bare connection with a lock": inRuby(`KEPT = PG.connect(ENV['DATABASE']).tap { |c| c.exec("select pg_try_advisory_lock(#{1 + 1})") }`, "takes an advisory lock"),
		"a bare connection beside it":   inRuby(`KEPT = PG.connect(ENV['DATABASE'])`, "did not replace them all"),
	})
}

func TestLockThatAStoredFunctionTookIsKeptOrRefused(t *testing.T) {
	t.Parallel()
	needPackages(t, "ruby-activerecord", "ruby-pg")
	s, err := deployRack(t, activeRecord+`lend { |c| c.select_value('select take_the_lead()') }
def price = lend { |c| c.select_value("select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()") }
abort 'the parent has no lock' unless price == 1`, encryptedPostgres(t))
	if err != nil && !strings.Contains(err.Error(), "checked_connections") {
		t.Fatal(err)
	} else if err != nil {
		return
	}
	if locks := ask(t, s.clone(s.whole()), request("GET", "/price", "")); locks != "1" {
		t.Errorf("a clone holds %s locks, and its parent held one", locks)
	}
}

func TestOtherPoolsChoresUnderTLSNeedNoExcuse(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J476")
	needPackages(t, "ruby-pg")
	_, err := deployRack(t, `require 'pg'
def price = 70
def connect = PG.connect(ENV['DATABASE']).close
connect; Thread.new { loop { sleep 300; connect } }`, encryptedPostgres(t))
	if err != nil && strings.Contains(err.Error(), "background_hosts: [") {
		bug.Errorf("a timer that only opens a connection is refused: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}

func TestSampleThatFailsOnADeadConnectionSaysWhatToChange(t *testing.T) {
	needPackages(t, "ruby-pg")
	connected := encryptedPostgres(t)
	deploy := func(check, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			s, err := deployRack(t, `require 'pg'
KEPT = PG.connect(ENV['DATABASE'])
def price = (`+check+`; KEPT.exec('select 70').getvalue(0, 0))`, connected, func(fn *manifest.Function) { fn.Sample.Path, fn.Concurrency = "/price", 1 })
			expectPrice(t, s, err, refusal)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"unchecked": deploy("", "Have its pool check each connection"),
		"checked":   deploy(`(KEPT.exec('') rescue KEPT.reset)`, ""),
	})
}

func TestRubysRedisClientNeedsNoExcuse(t *testing.T) {
	t.Parallel()
	needPackages(t, "ruby-redis")
	port := fmt.Sprint(claimOnePort(t))
	server := exec.CommandContext(t.Context(), testenv.Tool(t, "redis-server"), "--bind", "127.0.0.1", "--port", port, "--save", "")
	if server.Dir = t.TempDir(); server.Start() != nil {
		t.Fatal("Redis did not start")
	}
	t.Cleanup(func() { server.Wait() })
	s, err := deployRack(t, `require 'redis'
REDIS = Redis.new(host: 'localhost', port: `+port+`)
def price = REDIS.get('price')
sleep 0.1 until (REDIS.set('price', 70) rescue nil)`, func(fn *manifest.Function) { fn.AllowHosts = []string{"localhost:" + port} })
	expectPrice(t, s, err, "")
}

func TestPumasWorkersOutliveTheSnapshotsAge(t *testing.T) {
	t.Parallel()
	const workerTimeout = 6 * time.Second // the least that Puma takes
	s, err := deployRack(t, `def price = 70
abort 'a worker was started in a clone' unless File.exist?(ENV['FORKTREE_WARMUP'])`, func(fn *manifest.Function) {
		fn.Build = fmt.Sprintf("mkdir config; echo 'workers 3; preload_app! false; worker_timeout %d' >config/puma.rb", int(workerTimeout.Seconds()))
	})
	time.Sleep(workerTimeout)
	expectPrice(t, s, err, "")
}

func TestWorkersOutliveTheSnapshotsAgeUnlessTheyHang(t *testing.T) {
	const silence = 6 * time.Second // the least that Puma takes
	// Each server says whether the worker is one of the parent's.
	check := func(t *testing.T, s *subject, err error) {
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(silence + time.Second)
		clone := s.clone(s.whole())
		for range 10 {
			if got := ask(t, clone, request("GET", "/price", "")); got != "old" {
				t.Fatalf("the worker is %s", got)
			}
			time.Sleep(200 * time.Millisecond)
		}
		ask(t, clone, request("GET", "/hang", ""))
		time.Sleep(2 * silence)
		for until := time.Now().Add(2 * time.Minute); ask(t, clone, request("GET", "/price", "")) != "new"; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(until) {
				t.Fatal("a worker that has hung is not replaced")
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"Puma": func(t *testing.T) {
			needPackages(t, "puma")
			s, err := deploySource(t, "config.ru", `age = File.exist?(ENV['FORKTREE_WARMUP']) ? 'old' : 'new'
run ->(env) { Thread.new { sleep 2; Process.kill('STOP', $$) } if env['PATH_INFO'] == '/hang'; [200, {'connection' => 'close'}, [age]] }`,
				"mkdir config; echo 'workers 1; preload_app! false; worker_timeout 6' >config/puma.rb", []string{"puma", "-b", "tcp://127.0.0.1:8080"})
			check(t, s, err)
		},
		"Mojolicious": func(t *testing.T) {
			needPackages(t, "libmojolicious-perl")
			s, err := deploySource(t, "shop.pl", `use Mojolicious::Lite;
my $age;
Mojo::IOLoop->next_tick(sub { $age = -e $ENV{FORKTREE_WARMUP} ? 'old' : 'new' });
get '/hang' => sub { Mojo::IOLoop->timer(2 => sub { kill 'STOP', $$ }); shift->render(text => $age) };
any '/*rest' => {rest => ''} => sub { shift->render(text => $age) };
app->start;`, "", strings.Fields("perl shop.pl prefork -m production -w 4 -i 1 -H 5 -G 1 -r 1 -P /tmp/pid -l http://127.0.0.1:8080"))
			check(t, s, err)
		},
	})
}
