package main

import (
	"bufio"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"
)

var _ = route("/request", func(r *http.Request) []any {
	client, _, err := net.SplitHostPort(r.RemoteAddr)
	body, _ := io.ReadAll(r.Body)
	return []any{r.Method, r.URL, client, err, r.ContentLength, r.Body == http.NoBody, r.Header["Buyer"], r.Header["Content-Length"], string(body)}
})

var _ = route("/zone", func(*http.Request) []any {
	tokyo, err := time.LoadLocation("Asia/Tokyo")
	opens := time.Date(2027, 7, 1, 10, 0, 0, 0, time.Local)
	return []any{opens.Unix(), opens, opens.In(tokyo), err}
})

// In hex, since one text in a thousand begins with BM, and is then given the content type of a bitmap.
var _ = route("/ids", func(*http.Request) []any { return []any{fmt.Sprintf("%x", cryptorand.Text()), rand.Uint64()} })

// Tokens come from buffered randomness in a pool, as echo's do.
var randomness = sync.Pool{New: func() any { return bufio.NewReader(cryptorand.Reader) }}

func token() string {
	reader := randomness.Get().(*bufio.Reader)
	defer randomness.Put(reader)
	var drawn [16]byte
	io.ReadFull(reader, drawn[:])
	return fmt.Sprintf("%x", drawn)
}

var _ = token() // so that the pool is in use before any snapshot

var _ = route("/token", func(*http.Request) []any { return []any{token()} })

// outbound describes the upstream's answer, which for /echo describes the call.
var _ = route("/outbound", func(r *http.Request) []any {
	call, _ := http.NewRequest(r.FormValue("method"), upstream+r.FormValue("path"), strings.NewReader(r.FormValue("body")))
	if coding := r.FormValue("coding"); coding != "" {
		call.Header.Set("Accept-Encoding", coding)
	}
	response, err := http.DefaultClient.Do(call)
	if err != nil {
		return []any{"failed"}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return []any{response.Status, response.Header["Content-Encoding"], response.Header["Twice"], fmt.Sprintf("%q", body), err != nil}
})

func init() {
	target, _ := url.Parse(upstream)
	mux.Handle("/cut", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }})
	for path, handler := range map[string]http.HandlerFunc{
		"/short": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100000")
			w.Write(make([]byte, 32768))
		},
		"/long": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "4")
			io.WriteString(w, "four")
			_, err := io.WriteString(w, "more")
			tell("/told", err)
		},
		"/late-header": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Shop", "early")
			io.WriteString(w, "<html>")
			w.Header().Set("Shop", "late")
			w.WriteHeader(http.StatusTeapot)
		},
		"/no-content": func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNoContent)
			_, err := io.WriteString(w, "body")
			tell("/told", err)
		},
		"/flush": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain")
			w.(http.Flusher).Flush()
			w.Header().Set("Shop", "late")
			io.WriteString(w, "rest")
		},
		"/encoded": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "br")
			io.WriteString(w, "<html>")
		},
		"/untyped": func(w http.ResponseWriter, _ *http.Request) {
			w.Header()["Content-Type"] = nil
			w.Header().Set("Shop", "two\nlines")
			io.WriteString(w, "<html>")
		},
		"/deadlines": func(w http.ResponseWriter, r *http.Request) {
			left, _ := time.ParseDuration(r.FormValue("left"))
			c := http.NewResponseController(w)
			fmt.Fprint(w, c.SetReadDeadline(time.Now().Add(time.Hour)), c.SetWriteDeadline(time.Now().Add(left)))
		},
		"/range": func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "seats.txt", time.Unix(1e9, 0), strings.NewReader("0123456789"))
		},
		"/panic": func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, "half")
			panic("on purpose")
		},
	} {
		mux.Handle(path, handler)
	}
}
