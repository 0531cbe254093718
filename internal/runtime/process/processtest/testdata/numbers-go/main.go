// Command numbers answers with a draw from each generator, as lines of a name and a value.
package main

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	weak "math/rand/v2"
	"net"
	"net/http"
	"syscall"
	"time"
)

func draw(w io.Writer) {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "example.com"}).Handshake()
	hello := make([]byte, 43)
	io.ReadFull(far, hello)
	key, _ := ecdh.X25519().GenerateKey(rand.Reader)
	fmt.Fprintf(w, "sessionID %s\ntls %x\nkey %x\n", rand.Text(), hello[11:], key.Bytes())
}

func main() {
	// A clone's folder is a copy. Nothing else tells it that it is one before this goroutine wakes.
	first := make(chan string, 1)
	go func() {
		var made, now syscall.Stat_t
		syscall.Stat("/app", &made)
		for now = made; now.Ctim == made.Ctim; syscall.Stat("/app", &now) {
			time.Sleep(20 * time.Millisecond)
		}
		first <- rand.Text()
	}()
	http.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/warm", func(http.ResponseWriter, *http.Request) { draw(io.Discard) })
	http.HandleFunc("/draw", func(w http.ResponseWriter, _ *http.Request) { draw(w) })
	http.HandleFunc("/timer", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "text", <-first) })
	http.HandleFunc("/weak", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, weak.Int64()) })
	log.Fatal(http.ListenAndServe("127.0.0.1:8080", nil))
}
