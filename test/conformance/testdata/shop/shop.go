// Shop is written as for a normal server, and is also built as a function. Only
// server.go and function_wasip1.go know which.
package main

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
)

var (
	upstream = os.Getenv("UPSTREAM")
	mux      = http.NewServeMux()
	db       *sql.DB
	garbage  []byte
)

func newShop(database *sql.DB) http.Handler {
	db = database
	startBackground()
	startKeeping()
	mux.HandleFunc("/{$}", func(http.ResponseWriter, *http.Request) {})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Instance", instance())
		if r.Header.Get("Retire") != "" {
			garbage = bytes.Repeat([]byte{1}, 24<<20)
			retire()
		}
		mux.ServeHTTP(w, r)
	})
}

// route adds a path that answers with its results, between spaces.
func route(path string, handle func(r *http.Request) []any) bool {
	mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, strings.TrimSpace(fmt.Sprintln(handle(r)...)))
	})
	return true
}

// post calls the upstream, and returns its answer.
func post(ctx context.Context, path, body string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, "POST", upstream+path, strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return string(answer), err
}

func tell(path string, words ...any) {
	post(context.Background(), path, strings.TrimSpace(fmt.Sprintln(words...)))
}
