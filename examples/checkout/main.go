// Checkout prices ticket orders from a large warm heap. README.md specifies
// its data and its answers.
package main

import (
	"log"
	"net/http"
	"os"

	"github.com/forktree/forktree/sdk"
)

func init() {
	settings, err := readSettings(os.Getenv)
	if err != nil {
		log.Fatal(err)
	}
	shop := newShop(settings)
	sdk.OnRefresh(shop.reprice)
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/checksum" {
			shop.checksum(w, r)
		} else {
			shop.checkout(w, r)
		}
	}))
}

func main() {}
