package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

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

// No sample here uses the database.
func TestPoolThatIsKnownToCheckItsConnectionsNeedsNoExcuse(t *testing.T) {
	testenv.Need(t, database.Installed(), database.Needs)
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	db := must(database.StartOnPort(t.Context(), "CREATE ROLE shop LOGIN PASSWORD 'word'", ports[0]))
	t.Cleanup(db.Stop)
	connected := func(fn *manifest.Function) {
		fn.AllowHosts = []string{fmt.Sprint("localhost:", ports[0])}
		fn.Env["DATABASE"] = "postgresql://shop:word@" + fn.AllowHosts[0] + "/postgres"
	}
	judge := func(t *testing.T, s *subject, err error, checks bool, question []byte) {
		if checks != (err == nil) || !checks && !strings.Contains(err.Error(), "checked_connections: [") {
			t.Fatalf("the deploy ended with %v", err)
		} else if checks && ask(t, s.clone(s.whole()), question) != "70" {
			t.Error("a clone's first query failed")
		}
	}
	inGo := func(checks bool, open, query string) func(*testing.T) {
		return func(t *testing.T) {
			build := fmt.Sprintf("here=$PWD; cd %q; CGO_ENABLED=0 go build -o $here/server $here/main.go", must(filepath.Abs("."))) // with this module's pgx
			s, err := deploySource(t, "main.go", fmt.Sprintf(pooledGo, open, query), build, []string{"./server"}, connected)
			judge(t, s, err, checks, request("GET", "/price", ""))
		}
	}
	inPython := func(checks bool, code string) func(*testing.T) {
		return func(t *testing.T) {
			_, err := os.Stat("/usr/lib/python3/dist-packages/sqlalchemy")
			testenv.Need(t, err == nil, "python3-sqlalchemy")
			s, _, err := deployShop(t, nil, `import sqlalchemy
def price():
    with engine.connect() as conn: return conn.scalar(sqlalchemy.text("select 70"))
make = lambda **options: sqlalchemy.create_engine(os.environ["DATABASE"], **options)
`+code+"; price()", connected)
			judge(t, s, err, checks, python("answer = price()"))
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"pgxpool":                       inGo(true, `db, _ := pgxpool.New(ctx, url)`, `db.QueryRow(ctx, "select 70")`),
		"database/sql":                  inGo(true, `db, _ := sql.Open("pgx", url)`, `db.QueryRow("select 70")`),
		"pgx with no pool":              inGo(false, `db, _ := pgx.Connect(ctx, url)`, `db.QueryRow(ctx, "select 70")`),
		"SQLAlchemy with its ping":      inPython(true, `engine = make(pool_pre_ping=True)`),
		"without":                       inPython(true, `engine = make()`),
		"without, and one that is out":  inPython(false, `engine = make(); kept = engine.connect()`),
		"without, beside a bare one":    inPython(false, `engine = make(); import psycopg2; bare = psycopg2.connect(os.environ["DATABASE"])`),
		"with a connection that is out": inPython(false, `engine = make(pool_pre_ping=True); kept = engine.connect()`),
	})
}
