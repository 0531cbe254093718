// Command boxoffice sells a concert's seats from PostgreSQL. See README.md.
package main

import (
	"database/sql"
	_ "embed"
	"encoding/json"
	"errors"
	"log"
	"net/http"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

//go:embed page.html
var page []byte

// init reads the hall and its prices once, so they are in every clone's memory.
// Which seats are sold is only ever asked of the database.
func init() {
	log.SetFlags(0)
	db := postgres.Open("boxoffice-db")
	hall, err := loadHall(db)
	if err != nil {
		log.Fatal("reading the hall: ", err)
	}
	office := &office{db, hall}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Write(page)
	})
	mux.Handle("GET /hall", jsonHandler(func(*http.Request) (any, error) { return hall.seats, nil }))
	mux.Handle("GET /seats", jsonHandler(office.soldSeats))
	mux.Handle("POST /orders", jsonHandler(office.order))
	sdk.Handle(mux)
}

func main() {}

type office struct {
	db   *sql.DB
	hall *hall
}

// A refusal is final: nothing was sold, and sending it again changes nothing.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string { return r.reason }

// A jsonHandler answers with its result or its error.
type jsonHandler func(*http.Request) (any, error)

func (h jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	result, err := h(r)
	if err != nil {
		refused, final := errors.AsType[refusal](err)
		if !final {
			log.Printf("%s %s: %v", r.Method, r.URL.Path, err)
			refused = refusal{http.StatusServiceUnavailable, "The outcome is not known. Send the same request again."}
		}
		w.WriteHeader(refused.status)
		result = map[string]string{"error": refused.reason}
	}
	json.NewEncoder(w).Encode(result) // plain data, into memory
}
