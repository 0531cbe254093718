// Command function sells at the price that it read as it started. It also calls any host that the answer names,
// and carries on if it gets none.
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/sdk"
)

func text(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return "nothing"
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		log.Fatal(err)
	}
	return string(body)
}

func init() {
	cents, other, _ := strings.Cut(text(os.Getenv("PRICES")), " ")
	if other != "" {
		text(other)
	}
	milliseconds, _ := strconv.Atoi(os.Getenv("START_MS"))
	time.Sleep(time.Duration(milliseconds) * time.Millisecond)
	if os.Getenv("LOGS_IN") != "" {
		sdk.AfterClone(func() {
			if key, _ := sdk.Secret("key"); string(key) == "invalid" {
				panic("the login failed")
			}
		})
	}
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/no-price" {
			fmt.Fprint(w, os.Getenv("CODE"), " ", cents)
		}
	}))
}

func main() {}
