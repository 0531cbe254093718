// Ids answers with an id from the generator that the variable ID names.
package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	oldrand "math/rand"
	mathrand "math/rand/v2"
	"net/http"
	"os"

	"github.com/google/uuid"
	"github.com/oklog/ulid/v2"
	"github.com/rs/xid"

	"github.com/forktree/forktree/sdk"
)

var generators = map[string]func() string{
	"xid":         func() string { return xid.New().String() },
	"ulid":        func() string { return ulid.Make().String() },
	"secure ulid": func() string { return ulid.MustNew(ulid.Now(), rand.Reader).String() },
	"pooled uuid": uuid.NewString,
	"uuid":        uuid.NewString,
	"uuid v1":     func() string { return uuid.Must(uuid.NewUUID()).String() },
	"uuid v7":     func() string { return uuid.Must(uuid.NewV7()).String() },
	"crypto/rand": rand.Text,
	"math/rand":   func() string { return fmt.Sprintf("%016x %016x", oldrand.Uint64(), mathrand.Uint64()) },
	"own source":  func() string { return fmt.Sprintf("%016x", ownSource.Uint64()) },
}

var ownSource = oldrand.New(oldrand.NewSource(mathrand.Int64()))

func init() {
	name := os.Getenv("ID")
	if name == "pooled uuid" {
		uuid.EnableRandPool()
	}
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]string{"order_id": generators[name]()})
	}))
}

func main() {}
