// Ids answers with an id from the generator that the variable ID names. With STORE set it
// sends the id to the database "db" instead, and with PAY to that address.
package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	oldrand "math/rand"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"os"

	"github.com/google/uuid"
	"github.com/oklog/ulid/v2"
	"github.com/rs/xid"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var generators = map[string]func() string{
	"xid":           func() string { return xid.New().String() },
	"ulid":          func() string { return ulid.Make().String() },
	"secure ulid":   func() string { return ulid.MustNew(ulid.Now(), rand.Reader).String() },
	"pooled uuid":   uuid.NewString,
	"uuid":          uuid.NewString,
	"uuid v1":       func() string { return uuid.Must(uuid.NewUUID()).String() },
	"uuid v7":       func() string { return uuid.Must(uuid.NewV7()).String() },
	"crypto/rand":   rand.Text,
	"math/rand":     func() string { return fmt.Sprintf("%016x %016x", oldrand.Uint64(), mathrand.Uint64()) },
	"own source":    func() string { return fmt.Sprintf("%016x", ownSource.Uint64()) },
	"constant seed": func() string { return fmt.Sprintf("%016x", constantSource.Uint64()) },
}

var (
	ownSource      = oldrand.New(oldrand.NewSource(mathrand.Int64()))
	constantSource = oldrand.New(oldrand.NewSource(1))
)

var db = postgres.Open("db")

func init() {
	name := os.Getenv("ID")
	if name == "pooled uuid" {
		uuid.EnableRandPool()
	}
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var err error
		switch id := generators[name](); {
		case os.Getenv("STORE") != "":
			_, err = db.Exec("SELECT $1::uuid", [16]byte(uuid.MustParse(id)))
		case os.Getenv("PAY") != "":
			_, err = http.PostForm(os.Getenv("PAY"), url.Values{"reference": {id}})
		default:
			err = json.NewEncoder(w).Encode(map[string]string{"order_id": id})
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}))
}

func main() {}
