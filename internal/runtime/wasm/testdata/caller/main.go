// Caller is a function for tests of calls to hosts and databases.
//
// START is a statement that it runs on a Conn, which it keeps. CACHE makes it the cache in cache.go,
// RECIPES the shop in recipes.go, WRAPPED useWrappedConn, TENANTS actAsBuyer, and AGED newAged.
// HOOK is like START, in each instance's hook.
package main

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var db = postgres.Open("orders")

// many makes ?n= calls at once, to ?url= with a body of ?kb=, or to the database.
// It answers with the first error. With ?leave= it waits for none.
func many(w http.ResponseWriter, r *http.Request) {
	count, _ := strconv.Atoi(r.FormValue("n"))
	kb, _ := strconv.Atoi(r.FormValue("kb"))
	url, body, errs := r.FormValue("url"), make([]byte, kb<<10), make(chan error, count)
	for range count {
		go func() {
			if url == "" {
				errs <- db.QueryRow("SELECT $1::int", 1).Scan(new(int))
				return
			}
			_, err := http.Post(url, "text/plain", bytes.NewReader(body))
			errs <- err
		}()
	}
	var err error
	for ; count > 0 && err == nil && r.FormValue("leave") == ""; count-- {
		err = <-errs
	}
	fmt.Fprint(w, err)
}

// newAged answers with the process of a session that must be new.
func newAged() http.HandlerFunc {
	aged, _ := sql.Open(postgres.DriverName, "orders")
	aged.SetConnMaxLifetime(time.Millisecond)
	return func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(5 * time.Millisecond)
		var process int
		err := aged.QueryRow("SELECT pg_backend_pid()").Scan(&process)
		fmt.Fprint(w, process, " ", err)
	}
}

func runOnAKeptConn(text string) {
	conn, err := db.Conn(context.Background())
	if err == nil {
		_, err = conn.ExecContext(context.Background(), text)
	}
	if err != nil {
		panic(err)
	}
}

func init() {
	if text := os.Getenv("START"); text != "" {
		runOnAKeptConn(text)
	}
	if text := os.Getenv("HOOK"); text != "" {
		sdk.AfterClone(func() { runOnAKeptConn(text) })
	}
	if os.Getenv("RECIPES") != "" {
		sdk.Handle(newShop())
	} else if os.Getenv("TENANTS") != "" {
		sdk.Handle(http.HandlerFunc(actAsBuyer))
	} else if os.Getenv("AGED") != "" {
		sdk.Handle(newAged())
	} else if os.Getenv("WRAPPED") != "" {
		sdk.Handle(http.HandlerFunc(useWrappedConn))
	} else if os.Getenv("CACHE") != "" {
		sdk.Handle(newCache(os.Getenv("CACHE")))
	} else {
		sdk.Handle(http.HandlerFunc(many))
	}
}

func main() {}
