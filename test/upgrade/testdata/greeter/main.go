// Command greeter answers with what its warm-up read and with a secret. It builds with every release's SDK.
package main

import (
	"fmt"
	"net/http"
	"os"

	"github.com/forktree/forktree/sdk"
)

func init() {
	greeting := os.Getenv("GREETING")
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if sdk.IsSample(r) {
			return
		}
		key, err := sdk.Secret("key")
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Saw-Bond", r.Header.Get("Forktree-Bond"))
		fmt.Fprint(w, greeting, " ", r.URL.Query().Get("name"), " ", key)
	}))
}

func main() {}
