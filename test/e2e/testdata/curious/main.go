// Command curious is a function that tries all that it can with secrets, its
// output and a database. An error is a 500 with the error's text.
package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"reflect"
	"strings"
	"time"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var (
	db = postgres.Open("db")
	// early holds all that asking for the secret before a snapshot gave.
	early []string
	// kept is a transaction from the warm-up, or from an earlier request.
	kept     *sql.Tx
	keptConn *sql.Conn // from the warm-up
)

func askEarly() {
	value, err := sdk.Secret("key")
	early = append(early, fmt.Sprint(value, err))
}

func init() {
	fmt.Println("warming up")
	askEarly()
	sdk.BeforeSnapshot(askEarly)
	sdk.OnRefresh(func([]byte) error { return nil })
	sdk.BeforeSnapshot(func() {
		if err := leaveOpen(os.Getenv("LEAVE_OPEN")); err != nil {
			panic(err)
		}
	})
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if sdk.IsSample(r) {
			askEarly()
			return
		}
		answer, err := answer(r.URL.Path, r.URL.Query().Get("q"), r.URL.Query().Get("then"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(w, answer)
	}))
}

func main() {}

func leaveOpen(what string) (err error) {
	switch what {
	case "tx":
		_, err = insert("warm-up", "keep")
	case "conn":
		if keptConn, err = db.Conn(context.Background()); err == nil {
			err = keptConn.PingContext(context.Background())
		}
	}
	return err
}

func answer(path, q, then string) (any, error) {
	switch path {
	case "/early":
		return strings.Join(early[:3], "\n"), nil
	case "/secret":
		value, err := sdk.Secret(q)
		fmt.Println("it is", value)
		fmt.Println(strings.Repeat(".", 1024-len(value)+2) + value + strings.Repeat(".", 64<<10)) // the line is cut inside it
		return value, err
	case "/print":
		fmt.Println(q)
		return "", nil
	case "/flood":
		fmt.Print(strings.Repeat("flood\n", 40_000))
		return "", nil
	case "/sleep":
		fmt.Println("asleep")
		time.Sleep(time.Second)
		return "awake", nil
	case "/query":
		var cell sql.NullString
		err := db.QueryRow(q).Scan(&cell)
		return cell.String, err
	case "/hurry":
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		_, err := db.ExecContext(ctx, q)
		return errors.Is(err, context.DeadlineExceeded), nil
	case "/other":
		return "", postgres.Open(q).Ping()
	case "/insert":
		return insert(q, then)
	case "/commit-kept":
		return "", kept.Commit()
	case "/ping-kept":
		return "", keptConn.PingContext(context.Background())
	case "/values":
		return "", roundTrips()
	}
	return nil, errors.New("no such trick")
}

//go:wasmimport forktree retire
func retire()

// insert writes a row in a transaction, and then does as it is told.
func insert(note, then string) (any, error) {
	tx, err := db.Begin()
	if err != nil {
		return nil, err
	}
	if _, err := tx.Exec("INSERT INTO notes VALUES ($1)", note); err != nil {
		return nil, err
	}
	switch then {
	case "keep":
		kept = tx
		return "", nil
	case "retire": // the instance ends in good order
		retire()
		return "", nil
	case "panic":
		go func() { panic("as asked") }() // one in a handler would not end the instance
		fallthrough
	case "hang":
		time.Sleep(time.Hour)
	case "rollback":
		return "", tx.Rollback()
	case "outside":
		_, err := db.Exec("INSERT INTO notes VALUES ('beside')")
		return "", errors.Join(err, tx.Rollback())
	case "ignore-failure":
		_, err := tx.Exec("INSERT INTO notes VALUES ($1)", note)
		if refusal, ok := errors.AsType[*postgres.Error](err); !ok || refusal.Code != "23505" {
			return nil, fmt.Errorf("a repeated key gave %v", err)
		}
	}
	return "", tx.Commit()
}

func roundTrips() error {
	at := time.Date(2030, 3, 1, 10, 0, 0, 123456000, time.FixedZone("", 5*3600+1800))
	for _, c := range []struct {
		kind  string
		value any
	}{
		{"bigint", int64(math.MinInt64)}, {"float8", 0.1}, {"float8", math.Inf(-1)}, {"boolean", true}, {"boolean", false},
		{"text", "it's \"é\"\\"}, {"text", ""}, {"text", nil}, {"bytea", []byte{0, '\\', 255}}, {"bytea", []byte{}},
		{"numeric", "12345678901234567890.05"}, {"jsonb", []byte(`{"a": [1]}`)}, {"timestamptz", at}, {"date", time.Date(2030, 3, 1, 0, 0, 0, 0, time.UTC)},
	} {
		statement, err := db.Prepare("SELECT $1::" + c.kind)
		if err != nil {
			return err
		}
		var got any
		if err := statement.QueryRow(c.value).Scan(&got); err != nil {
			return fmt.Errorf("%s: %w", c.kind, err)
		}
		when, isTime := got.(time.Time)
		if isTime && !when.Equal(c.value.(time.Time)) || !isTime && !reflect.DeepEqual(got, c.value) {
			return fmt.Errorf("%s: %#v came back as %#v", c.kind, c.value, got)
		}
	}
	tx, err := db.BeginTx(context.Background(), &sql.TxOptions{Isolation: sql.LevelSerializable, ReadOnly: true})
	if err != nil {
		return err
	}
	var modes string
	err = tx.QueryRow("SELECT current_setting('transaction_isolation') || current_setting('transaction_read_only')").Scan(&modes)
	if modes != "serializableon" {
		return fmt.Errorf("the transaction's modes are %q (%v)", modes, err)
	}
	return errors.Join(expectNoRows(), tx.Commit())
}

func expectNoRows() error {
	if err := db.QueryRow("SELECT 1 WHERE false").Scan(new(int)); err != sql.ErrNoRows {
		return fmt.Errorf("an empty result gave %v", err)
	}
	return nil
}
