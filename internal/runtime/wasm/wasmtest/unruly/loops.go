package main

import (
	"context"
	cryptorand "crypto/rand"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"log"
	oldrand "math/rand"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/forktree/forktree/sdk"
)

// orders gets the buyer of each request to /order.
var orders = make(chan string, 1000)

// loops are further kinds of background work. Those that take orders pass them on as ?buyers=A,B.
var loops = map[string]func(url string){
	"paced with a ticker": func(url string) {
		ticker := time.NewTicker(time.Minute)
		go sendPaced(url, func() <-chan time.Time { return ticker.C })
	},
	"paced with a timer": func(url string) {
		go sendPaced(url, func() <-chan time.Time { return time.After(time.Minute) })
	},
	"slow ticker": func(url string) {
		go func() {
			for range time.Tick(time.Hour) {
				sendOrders(url)
			}
		}()
	},
	"hook": func(url string) {
		sdk.OnFlush(func(context.Context) { sendOrders(url) })
		sdk.OnRefresh(func([]byte) error { orders <- "refresh"; return nil })
	},
	"stuck hook": func(url string) {
		sdk.OnFlush(func(context.Context) {
			if len(orders) > 0 {
				select {}
			}
		})
		sdk.OnFlush(func(context.Context) { sendOrders(url) })
	},
	"refreshed batch": func(url string) {
		sdk.OnRefresh(func([]byte) error { orders <- "refresh"; return nil })
		go func() {
			for range time.Tick(time.Second) {
				sendOrders(url)
			}
		}()
	},
	"daily sleep": func(url string) {
		go func() {
			for {
				time.Sleep(24 * time.Hour)
				post(url)
			}
		}()
	},
	"daily function": func(url string) {
		var again func()
		again = func() { post(url); time.AfterFunc(24*time.Hour, again) }
		time.AfterFunc(24*time.Hour, again)
	},
	"daily from a hook": func(url string) { sdk.AfterClone(func() { every(24*time.Hour, func() { post(url) }) }) },
	"hourly goroutine":  func(url string) { every(time.Hour, func() { go post(url) }) },
	"one tick": func(url string) {
		go func() { <-time.Tick(48 * time.Hour); post(url) }()
	},
	"long jitter": func(url string) { go reloadAfter(url, func() { time.Sleep(time.Minute + rand.N(time.Minute)) }) },
	"detached jitter": func(url string) {
		go func() {
			for range time.Tick(6 * time.Second) {
				time.AfterFunc(time.Minute+rand.N(time.Minute), func() { call(url) })
			}
		}()
	},
	"hook that exits": func(url string) { sdk.AfterClone(func() { postOrExit(url) }) },
	"hook that exits beside another loop": func(url string) {
		sdk.AfterClone(func() { postOrExit(url) })
		every(time.Hour, func() { post(os.Getenv("OTHER")) })
	},
	"job from start-up": func(url string) {
		post(url + "/claim")
		sdk.AfterClone(func() { post(url + "/done") })
	},
	"long poll":             func(url string) { go call(url + "/poll") },
	"long poll from a hook": func(url string) { sdk.AfterClone(func() { go call(url + "/poll") }) },
	"load in a goroutine":   func(url string) { go func() { poster = read(url + "/slow") }() },
	"lease": func(url string) {
		host, _ := os.Hostname()
		key, _ := sdk.Secret("key")
		poster = fmt.Sprintln(host, os.Getpid(), sdk.Identity(), key)
		post(url + "/lease")
	},
}

func postOrExit(url string) {
	if _, err := http.Post(url, "", nil); err != nil {
		log.Fatal(err)
	}
}

func sendPaced(url string, idle func() <-chan time.Time) {
	for {
		select {
		case buyer := <-orders:
			<-time.After(period)
			call(url + "?buyers=" + buyer)
		case <-idle():
		}
	}
}

func every(period time.Duration, work func()) {
	go func() {
		for range time.Tick(period) {
			work()
		}
	}()
}

func post(url string) {
	if response, err := http.Post(url, "", nil); err == nil {
		response.Body.Close()
	}
}

func sendOrders(url string) {
	var buyers []string
	for len(orders) > 0 {
		buyers = append(buyers, <-orders)
	}
	if buyers != nil {
		call(url + "?buyers=" + strings.Join(buyers, ","))
	}
}

func reloadAfter(url string, pause func()) {
	for range time.Tick(6 * time.Second) {
		pause()
		call(url)
	}
}

// generators has four that differ on each replica, and then three that do not.
var generators = []rand.Source{
	oldrand.New(oldrand.NewSource(time.Now().UnixNano())),
	oldrand.New(oldrand.NewSource(time.Now().Unix())),
	rand.NewPCG(rand.Uint64(), 1),
	rand.NewChaCha8([32]byte([]byte(cryptorand.Text() + "......"))),
	oldrand.New(oldrand.NewSource(20270105)),
	rand.NewPCG(1, 0xdecafbadc0ffee),
	rand.NewChaCha8([32]byte([]byte("the same seat map on each server"))),
}

// database has connections that do nothing, and last for half an hour.
var database = func() *sql.DB {
	db := sql.OpenDB(nothing{})
	db.SetConnMaxLifetime(30 * time.Minute)
	return db
}()

type nothing struct{ driver.Conn }

func (nothing) Connect(context.Context) (driver.Conn, error) { return nothing{}, nil }
func (nothing) Driver() driver.Driver                        { return nil }
func (nothing) Close() error                                 { return nil }
