package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk"
)

// An aside is a start-up, and what /aside then does. None of them keeps data that a buyer sees.
type aside struct{ start, request func(url string) }

var asides = map[string]aside{
	"token ahead of time": {
		func(url string) { post(url + "/token") },
		func(url string) { go post(url + "/token"); call(url + "/seats") },
	},
	"counter": {
		func(url string) { post(url + "/count") },
		func(url string) { go post(url + "/count") },
	},
	"metrics": {
		func(url string) { post(url + "/ok") },
		func(url string) { go post(url + "/ok") },
	},
	"log": {
		func(url string) { call(url + "/prices") },
		func(url string) { go post(url + "/count") },
	},
	"sale and then a reload": {
		func(url string) { call(url + "/stock"); inSample = func() { post(url + "/sell") } },
		func(url string) { post(url + "/sell"); go call(url + "/stock") },
	},
	"sale beside a read": {
		func(url string) { call(url + "/stock") },
		func(url string) {
			var both sync.WaitGroup
			both.Go(func() { call(url + "/stock") })
			both.Go(func() { post(url + "/sell") })
			both.Wait()
		},
	},
	"order under a lock beside a reload": {
		func(url string) {
			call(url + "/stock")
			sdk.OnFlush(func(context.Context) {
				for range emptyBasket() {
					post(url + "/sell")
				}
			})
		},
		func(url string) { addToBasket("ann"); go call(url + "/stock") },
	},
	"seed after a registration":       {start: func(url string) { register(url); seatMap = rand.NewPCG(42, 1) }},
	"large seed after a registration": {start: func(url string) { register(url); seedWith("the encore") }},
	"seed from a constant answer":     {start: func(url string) { register(url); seedWith(read(url + "/show")) }},
	"seed from a serial number":       {start: func(url string) { register(url); seedWith(read(url + "/count")) }},
	"seed from a token":               {start: func(url string) { register(url); seedWith(read(url + "/token")) }},
	"seed from an answer's length":    {start: func(url string) { register(url); seedWith(strconv.Itoa(len(read(url + "/workers")))) }},
	"seed from a header": {start: func(url string) {
		register(url)
		response, _ := http.Head(url)
		seedWith(response.Header.Get("Date"))
	}},
	"large seed after a refresh's write": {start: func(url string) {
		sdk.OnRefresh(func([]byte) error { post(url + "/sell"); seedWith("the encore"); return nil })
	}},
	"seed after a refresh's write": {start: func(url string) {
		sdk.OnRefresh(func([]byte) error { post(url + "/sell"); seatMap = rand.NewPCG(42, 1); return nil })
	}},
}

func register(url string) {
	if textOf(http.Post(url+"/once", "", nil)) == "" {
		panic("the name is taken")
	}
}

func init() {
	if a, found := asides[os.Getenv("ASIDE")]; found {
		a.start(os.Getenv("URL"))
		tasks["aside"] = func(*http.Request, time.Duration) { a.request(os.Getenv("URL")) }
	}
}
