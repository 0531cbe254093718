// Caller is a function for tests of calls to hosts and databases.
//
// START is a statement that it runs on a Conn, which it keeps. EACH_LIFE holds
// steps with "|" between them: URLs to get, each perhaps with a header's name and
// value after spaces, or else statements. SHOP is the URL of a price, and makes it the shop in shop.go.
// BATCHES and LOCKED make it one in batches.go, and CACHE the one in cache.go. WRAPPED makes it useWrappedConn, SEED newLottery, and AGED newAged.
package main

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var db = postgres.Open("orders")

func step(text string) {
	words := strings.Fields(text)
	if !strings.HasPrefix(text, "http:") {
		db.Exec(text)
		return
	}
	request, _ := http.NewRequest(http.MethodGet, words[0], nil)
	if len(words) == 3 {
		request.Header.Set(words[1], words[2])
	}
	http.DefaultClient.Do(request)
}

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

func init() {
	if text := os.Getenv("START"); text != "" {
		conn, err := db.Conn(context.Background())
		if err == nil {
			_, err = conn.ExecContext(context.Background(), text)
		}
		if err != nil {
			panic(err)
		}
	}
	sdk.AfterClone(func() {
		for text := range strings.FieldsFuncSeq(os.Getenv("EACH_LIFE"), func(r rune) bool { return r == '|' }) {
			step(text)
		}
	})
	if url := os.Getenv("SHOP"); url != "" {
		sdk.Handle(newShop(url))
	} else if os.Getenv("AGED") != "" {
		sdk.Handle(newAged())
	} else if os.Getenv("WRAPPED") != "" {
		sdk.Handle(http.HandlerFunc(useWrappedConn))
	} else if os.Getenv("CACHE") != "" {
		sdk.Handle(newCache(os.Getenv("CACHE")))
	} else if os.Getenv("BATCHES") != "" {
		sdk.Handle(newBatchingShop())
	} else if os.Getenv("SEED") != "" {
		sdk.Handle(newLottery())
	} else if os.Getenv("LOCKED") != "" {
		sdk.Handle(newLockedShop())
	} else {
		sdk.Handle(http.HandlerFunc(many))
	}
}

func main() {}
