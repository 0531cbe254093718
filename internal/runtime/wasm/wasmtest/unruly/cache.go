package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

// price is a cache that answers while it reloads.
var price string

var loadPrice = func() string { return read(os.Getenv("URL")) }

func fillCache(kind string) {
	switch kind {
	case "cache by POST":
		loadPrice = func() string {
			return textOf(http.Post(os.Getenv("URL"), "text/plain", strings.NewReader("query { price }")))
		}
		fallthrough
	case "cache":
		price = loadPrice()
	case "cache behind a token":
		loadPrice = func() string { post(os.Getenv("URL") + "/token"); return read(os.Getenv("URL")) }
		price = loadPrice()
	case "cache of settings":
		loadPrice = func() string {
			_, rest, _ := strings.Cut(read(os.Getenv("URL")+"/settings"), `"price":`)
			return strings.TrimSuffix(rest, "}")
		}
		price = loadPrice()
	case "cache of a token":
		loadPrice = func() string {
			return strings.TrimSuffix(strings.TrimPrefix(read(os.Getenv("URL")+"/key"), `{"access_token":"`), `"}`)
		}
		price = loadPrice()
	case "cache beside a token":
		loadPrice = func() string {
			_, rest, _ := strings.Cut(read(os.Getenv("URL")+"/grant"), `"price":`)
			return strings.TrimSuffix(rest, "}")
		}
		price = loadPrice()
	case "cache on first use":
		inSample = func() { price = loadPrice() }
	}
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

// quote answers with the price. It takes the steps ?reserve=1, report or write, ?reload=1 or later, and ?pay=1, aside, nested or later.
// With ?pay=rested it only sleeps, and with ?think=1 it computes before it pays or waits.
// With ?think=first it reads the price only after that. ?to= is another host to pay.
// With ?live=1 it fetches the price beside another call, and waits for both.
func quote(w http.ResponseWriter, r *http.Request) {
	url := os.Getenv("URL")
	var steps sync.WaitGroup
	switch r.FormValue("reserve") {
	case "1":
		call(url + "/reserve")
	case "report":
		steps.Go(func() { steps.Go(func() { post(url + "/report") }) })
		steps.Wait()
	case "write":
		post(url + "/reserve")
	}
	quoted := price
	if r.FormValue("live") != "" {
		steps.Go(func() { quoted = loadPrice() })
		steps.Go(func() { call(url + "/seats") })
	}
	if when := r.FormValue("reload"); when != "" {
		go func() {
			if when == "later" {
				time.Sleep(time.Second)
			}
			if loaded := loadPrice(); loaded != "" {
				price = loaded
			}
		}()
	}
	for began := time.Now(); r.FormValue("think") != "" && time.Since(began) < 150*time.Millisecond; {
	}
	if r.FormValue("think") == "first" {
		quoted = price
	}
	to := cmp.Or(r.FormValue("to"), url)
	switch r.FormValue("pay") {
	case "1":
		call(to + "/pay?price=" + quoted)
	case "later":
		time.AfterFunc(time.Second, func() { post(to + "?buyers=" + quoted) })
	case "nested":
		steps.Go(func() { steps.Go(func() { post(to + "/pay?price=" + quoted) }) })
	case "rested":
		time.Sleep(time.Second)
	case "aside":
		steps.Go(func() { post(to + "/pay?price=" + quoted) })
	}
	steps.Wait()
	fmt.Fprint(w, quoted)
}
