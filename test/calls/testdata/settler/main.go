// Settler puts each order in a queue at HOST. An instance's first order begins a loop, which has everybody's orders charged.
package main

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"sync"

	"github.com/forktree/forktree/sdk"
)

var host = os.Getenv("HOST")

func get(ctx context.Context, address, requestID string) string {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if requestID != "" {
		request.Header.Set("Forktree-Request-Id", requestID)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func settle(ctx context.Context) {
	for {
		order, _ := url.ParseQuery(get(ctx, host+"/take", ""))
		if order.Has("order") {
			order.Set("link", get(ctx, "http://tickets.forktree.internal/?to=pay", order.Get("id")))
			get(ctx, host+"/settled?"+order.Encode(), "")
		}
	}
}

func init() {
	var loop sync.Once
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if order := r.URL.Query(); order.Has("order") {
			loop.Do(func() { go settle(context.WithoutCancel(r.Context())) })
			order.Set("id", r.Header.Get("Forktree-Request-Id"))
			get(r.Context(), host+"/put?"+order.Encode(), "")
		}
		io.WriteString(w, `{"Name": "checkout"}`)
	}))
}

func main() {}
