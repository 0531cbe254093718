package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
)

// price is a cache that answers while it reloads.
var price string

func loadPrice() string { return caches[os.Getenv("BACKGROUND")](os.Getenv("URL")) }

// caches are programs that each load the price in some way.
var caches = map[string]func(url string) string{
	"cache": read,
	"cache of a token": func(url string) string {
		return strings.TrimSuffix(strings.TrimPrefix(read(url+"/key"), `{"access_token":"`), `"}`)
	},
	"cache beside a token": func(url string) string {
		_, rest, _ := strings.Cut(read(url+"/grant"), `"price":`)
		return strings.TrimSuffix(rest, "}")
	},
}

func read(url string) string { return textOf(http.Get(url)) }

// textOf is empty after a failure.
func textOf(response *http.Response, err error) string {
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// quote answers with the price. It takes the steps ?reserve=1, ?reload=1 or later, ?think=1, and ?pay=1 or later.
func quote(w http.ResponseWriter, r *http.Request) {
	url := os.Getenv("URL")
	if r.FormValue("reserve") != "" {
		post(url + "/reserve")
	}
	quoted := price
	if when := r.FormValue("reload"); when != "" {
		go func() {
			if when == "later" {
				time.Sleep(period)
			}
			price = cmp.Or(loadPrice(), price)
		}()
	}
	for began := time.Now(); r.FormValue("think") != "" && time.Since(began) < 3*period; {
	}
	switch r.FormValue("pay") {
	case "1":
		post(url + "/pay?buyers=" + quoted)
	case "later":
		time.AfterFunc(period, func() { post(url + "/pay?buyers=" + quoted) })
	}
	fmt.Fprint(w, quoted)
}
