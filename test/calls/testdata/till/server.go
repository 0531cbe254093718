//go:build !wasip1

package main

import (
	"context"
	"database/sql"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	_ "github.com/jackc/pgx/v5/stdlib"
)

var db, _ = sql.Open("pgx", os.Getenv("DATABASE"))

// main is a child if it has an order. The server does not wait for its children.
func main() {
	stopping, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	if len(os.Args) > 1 {
		os.Stdout.WriteString("ready")
		finish(os.Args[1])
		return
	}
	http.HandleFunc("/", confirm)
	http.HandleFunc("/child", func(w http.ResponseWriter, r *http.Request) {
		child := exec.Command(os.Args[0], r.URL.RawQuery)
		ready, _ := child.StdoutPipe()
		if err := child.Start(); err != nil {
			panic(err)
		}
		ready.Read(make([]byte, 1))
		confirm(w, r)
	})
	server := &http.Server{Addr: ":8080"}
	go server.ListenAndServe()
	<-stopping.Done()
	flush()
	server.Shutdown(context.Background())
	goroutines.Wait()
}
