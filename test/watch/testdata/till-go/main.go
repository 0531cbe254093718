// Till counts its sales, of which it makes 1,000 as it starts.
//
//	/sell            counts one, and answers with STATUS
//	/header          answers with the request's header
//	/spoil?how=HOW   makes /metrics hang, or answer rubbish, too much or a name of forktree's
//	/print?lines=N&bytes=M   prints lines of JSON
package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/forktree/forktree/sdk"
)

var (
	sales   = 1000
	spoiled string
)

func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func init() {
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/sell":
			sales++
			w.WriteHeader(max(number(os.Getenv("STATUS")), http.StatusOK))
		case "/header":
			json.NewEncoder(w).Encode(r.Header)
		case "/spoil":
			spoiled = r.FormValue("how")
		case "/print":
			for n := range number(r.FormValue("lines")) {
				fmt.Printf("{\"n\":%d,\"pad\":%q}\n", n, strings.Repeat("x", number(r.FormValue("bytes"))))
			}
		case "/metrics":
			metrics(w, r)
		}
	}))
}

func metrics(w http.ResponseWriter, r *http.Request) {
	switch spoiled {
	case "hang":
		<-r.Context().Done()
		w.WriteHeader(http.StatusServiceUnavailable)
	case "rubbish":
		fmt.Fprintln(w, "<html>")
	case "much":
		fmt.Fprint(w, strings.Repeat("# padding\n", 200_000))
	case "ours":
		fmt.Fprintln(w, "forktree_instance_up 1")
	default:
		fmt.Fprintf(w, "# TYPE sales_total counter\nsales_total %d\n# TYPE price gauge\nprice 50\n", sales)
	}
}

func main() {}
