// Link is one function in a chain of calls. It answers with its request's header, and with what its own call got.
//
//	?to=a,b      calls a, which calls b
//	?loop=1      begins that list again at its end
//	?forward=1   passes every header on
//	?first=URL   fetches that before the call, in the first function alone
//	?last=URL    fetches that in the last function
//	?get=URL     only fetches that, and gives its status
//	?copy=NAME   passes that header on, as "undefined" if it is absent
//	?later=URL   answers without waiting for the call, and sends that URL what it got, in the first function alone
//	?plain=1     calls without the request's context
//	?flush=1     sends the head at once, in the last function
//	?flush=204   does so with that status, which is a whole answer
//	?hang=1      sleeps for good
//
// AT_START, AT_END and EVERY_SECOND each hold such a query, for a call with no request.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/forktree/forktree/sdk"
)

type link struct {
	Name, Error string
	Header      map[string]string
	Status      int
	Next        json.RawMessage `json:",omitempty"`
	AtStart     *link
}

func get(ctx context.Context, address string, header http.Header) (int, []byte, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

func follow(ctx context.Context, rawQuery string, header http.Header) *link {
	query, _ := url.ParseQuery(rawQuery)
	l := &link{Name: os.Getenv("NAME"), Header: map[string]string{}}
	for name, values := range header {
		l.Header[strings.ToLower(name)] = strings.Join(values, ", ")
	}
	if report := query.Get("later"); report != "" {
		query.Del("later")
		go func() {
			got, _ := json.Marshal(follow(context.WithoutCancel(ctx), query.Encode(), header))
			get(context.Background(), report+"?link="+url.QueryEscape(string(got)), http.Header{})
		}()
		return l
	}
	if query.Has("get") {
		l.Status, _, _ = get(ctx, query.Get("get"), http.Header{})
		return l
	}
	if query.Has("hang") {
		time.Sleep(time.Hour)
	}
	if query.Has("first") {
		get(ctx, query.Get("first"), http.Header{})
		query.Del("first")
	}
	next, rest, _ := strings.Cut(query.Get("to"), ",")
	if next == "" {
		if query.Has("last") {
			get(ctx, query.Get("last"), http.Header{})
		}
		return l
	}
	if query.Has("loop") {
		rest = strings.TrimPrefix(rest+","+next, ",")
	}
	if name := query.Get("copy"); name != "" {
		header = http.Header{name: {cmp.Or(header.Get(name), "undefined")}}
	} else if !query.Has("forward") {
		header = http.Header{}
	}
	if query.Has("plain") {
		ctx = context.Background()
	}
	query.Set("to", rest)
	var err error
	if l.Status, l.Next, err = get(ctx, "http://"+next+".forktree.internal/?"+query.Encode(), header); err != nil {
		l.Error = err.Error()
	}
	return l
}

func init() {
	atStart := follow(context.Background(), os.Getenv("AT_START"), nil)
	sdk.OnFlush(func(ctx context.Context) { follow(ctx, os.Getenv("AT_END"), nil) })
	if query := os.Getenv("EVERY_SECOND"); query != "" {
		go func() {
			for range time.Tick(time.Second) {
				follow(context.Background(), query, nil)
			}
		}()
	}
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("flush") != "" && r.FormValue("to") == "" {
			if r.FormValue("flush") == "204" {
				w.WriteHeader(http.StatusNoContent)
			}
			w.(http.Flusher).Flush()
		}
		l := follow(r.Context(), r.URL.RawQuery, r.Header)
		l.AtStart = atStart
		if !sdk.IsSample(r) {
			json.NewEncoder(w).Encode(l)
		} else if l.Error != "" || l.Status > http.StatusOK {
			http.Error(w, l.Error+string(l.Next), http.StatusInternalServerError)
		}
	}))
}

func main() {}
