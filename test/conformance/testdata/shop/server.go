//go:build !wasip1

package main

import (
	"context"
	"database/sql"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"

	_ "github.com/jackc/pgx/v5/stdlib"
)

func instance() string { return "server" }

func retire() {}

// main serves on descriptor 3. On SIGTERM it sends what it has buffered.
func main() {
	db, err := sql.Open("pgx", os.Getenv("DATABASE"))
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		log.Fatal(err)
	}
	stopping, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	server := &http.Server{Handler: newShop(db)}
	go server.Serve(listener)
	<-stopping.Done()
	server.Shutdown(context.Background())
	flushAudit(context.Background())
}
