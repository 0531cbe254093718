package main

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

var (
	goOn     = make(chan string)
	produced atomic.Int64
)

// answerInParts flushes its head, and then does as each /go-on?with=W says. Any other W is a piece to send.
func answerInParts(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Trailer", "X-Sum")
	for http.NewResponseController(w).Flush() == nil {
		var word string
		select {
		case word = <-goOn:
		case <-r.Context().Done():
			if url := r.FormValue("url"); url != "" { // it has work to finish
				time.Sleep(time.Second)
				call(url)
			}
			return
		}
		switch word {
		case "end":
			w.Header().Set("X-Sum", "7")
			io.WriteString(w, word)
			return
		case "panic":
			panic(http.ErrAbortHandler)
		case "flood":
			flood(w)
		}
		io.WriteString(w, word)
	}
}

// answerLate waits for /go-on, whatever becomes of its request, and then counts itself among those /produced.
func answerLate(w http.ResponseWriter) {
	io.WriteString(w, <-goOn)
	w.(http.Flusher).Flush()
	produced.Add(1)
}

func flood(w io.Writer) {
	for piece := make([]byte, 10_000); ; produced.Add(int64(len(piece))) {
		if _, err := w.Write(piece); err != nil {
			return
		}
	}
}

func callRoll(w http.ResponseWriter, name string, lines int) {
	for i := range lines {
		fmt.Fprintln(w, name, i)
		w.(http.Flusher).Flush()
		time.Sleep(3 * time.Millisecond)
	}
}
