// Witness tells the test's ledger of each run, and of the bytes that it got. It is a Go function or a server.
//
//	?size=N      answers with N bytes that follow from ?id
//	?early=1     answers before it reads
//	?slowly=1    pauses as it reads and writes
//	?trailer=1   ends its answer with one
//	?hold=STAGE  waits for the ledger before the head, or in the middle of the answer
//	?fail=STAGE  aborts there
package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"
)

// note uses POST, which no client repeats.
func note(id, what string) {
	response, err := http.PostForm(os.Getenv("LEDGER"), url.Values{"id": {id}, "what": {what}})
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	response.Body.Close()
}

func witness(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	id := query.Get("id")
	if id == "" {
		return
	}
	note(id, "ran")
	reach := func(stage string) {
		switch {
		case query.Get("hold") == stage:
			note(id, "holds")
		case query.Get("fail") == stage:
			panic(http.ErrAbortHandler)
		case query.Has("slowly"):
			time.Sleep(300 * time.Millisecond)
		}
	}
	read := func() {
		sum := sha256.New()
		_, err := io.Copy(sum, io.LimitReader(r.Body, 1000))
		if reach("upload"); err == nil {
			_, err = io.Copy(sum, r.Body)
		}
		if err != nil {
			note(id, "cut")
			panic(http.ErrAbortHandler)
		}
		note(id, fmt.Sprintf("got %x%s", sum.Sum(nil), r.Trailer.Get("Seal")))
	}
	if query.Has("early") {
		http.NewResponseController(w).EnableFullDuplex()
		w.Header().Set("Content-Length", query.Get("size"))
		defer read()
	} else {
		read()
	}
	reach("head")
	size, _ := strconv.Atoi(query.Get("size"))
	answer := bytes.Repeat([]byte(id), size/len(id)+1)[:size]
	if query.Has("trailer") {
		w.Header().Set("Trailer", "Seal")
		defer w.Header().Set("Seal", id)
	}
	w.Write(answer[:size/2])
	w.(http.Flusher).Flush()
	reach("answer")
	w.Write(answer[size/2:])
	w.(http.Flusher).Flush()
}
