package main

import (
	"context"
	cryptorand "crypto/rand"
	"database/sql"
	"database/sql/driver"
	"hash/crc32"
	oldrand "math/rand"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"time"

	"go.uber.org/zap/zapcore"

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
	"one each tick": func(url string) {
		every(period, func() { sendOrder(url, call) })
	},
	"slow ticker": func(url string) {
		go func() {
			for range time.Tick(time.Hour) {
				sendOrders(url)
			}
		}()
	},
	"slow sleep": func(url string) {
		go func() {
			for {
				time.Sleep(time.Hour)
				sendOrders(url)
			}
		}()
	},
	"slow function": func(url string) {
		var again func()
		again = func() { sendOrders(url); time.AfterFunc(time.Hour, again) }
		again()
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
	"full batches": func(url string) {
		go func() {
			for {
				call(url + "?buyers=" + <-orders + "," + <-orders)
			}
		}()
	},

	"one each tick beside a reload": func(url string) {
		every(time.Minute, func() { call(url) })
		every(period, func() { sendOrder(url, call) })
	},
	"reload and post one each tick": func(url string) {
		every(period, func() { call(url); sendOrder(url, post) })
	},
	"reload and get one each tick": func(url string) {
		every(period, func() { call(url); sendOrder(url, call) })
	},

	// These are jobs, which hold no orders.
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

	"pause after a success": func(url string) {
		every(time.Minute, func() {
			if _, err := http.Head(url); err == nil {
				time.Sleep(30 * time.Second)
				call(url + "?reload")
			}
		})
	},
	"pause as long as a timeout": func(url string) {
		every(time.Minute, func() {
			if _, err := (&http.Client{Timeout: 30 * time.Second}).Head(url); err == nil {
				_, cancel := context.WithTimeout(context.Background(), 30*time.Second)
				defer cancel()
				time.Sleep(30 * time.Second)
				call(url + "?reload")
			}
		})
	},
	"sleep for the seconds left": func(url string) {
		every(time.Hour, func() {
			if _, err := http.Head(url); err == nil {
				opens := time.Now().Add(20 * time.Minute).Unix()
				time.Sleep(time.Duration(opens-time.Now().Unix()) * time.Second)
				call(url + "?open")
			}
		})
	},
	"seed after a call": func(url string) {
		call(url)
		seatMap = rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte("the encore"))), 1)
	},
	"seed from the day": func(string) { seatMap = rand.NewPCG(uint64(time.Now().Truncate(24*time.Hour).Unix()), 1) },
	"seed from the host": func(string) {
		name, _ := os.Hostname()
		seatMap = rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), 1)
	},
	"seed from the identity":   func(string) { seatMap = rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte("clone "+sdk.Identity()))), 1) },
	"seed from the process id": func(string) { seatMap = rand.NewPCG(uint64(os.Getpid()), 1) },
	"sleep until a minute":     func(url string) { openAt(url, 0) },
	"sleep until a moment":     func(url string) { openAt(url, 1500*time.Millisecond) },
	"short jitter":             func(url string) { go reloadAfter(url, func() { <-time.After(rand.N(time.Second)) }) },
	"long jitter":              func(url string) { go reloadAfter(url, func() { time.Sleep(time.Minute + rand.N(time.Minute)) }) },
	"two pauses": func(url string) {
		go reloadAfter(url, func() { time.Sleep(period); time.Sleep(period) })
	},
	"detached jitter": func(url string) {
		go func() {
			for range time.Tick(6 * time.Second) {
				time.AfterFunc(time.Minute+rand.N(time.Minute), func() { call(url) })
			}
		}()
	},
	"heartbeat": func(url string) {
		go func() {
			for now := range time.Tick(time.Hour) {
				call(url + "?at=" + now.Format("150405.000000000"))
			}
		}()
	},
	"sale": func(url string) { // it opens in an hour, and closes a day later
		go func() {
			time.Sleep(time.Hour)
			time.Sleep(24 * time.Hour)
			call(url + "?closed")
		}()
	},
	"new day": func(url string) {
		go func() {
			day := time.Now().Format(time.DateOnly)
			for now := range time.Tick(time.Minute) {
				if today := now.Format(time.DateOnly); today != day {
					day = today
					call(url)
				}
			}
		}()
	},
	"midnight": func(string) { go atMidnight() },
	"jittered sleep": func(string) {
		go func() {
			for {
				time.Sleep(time.Minute + rand.N(time.Minute))
			}
		}()
	},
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

// openAt acts as if the upstream told it each hour of a sale that opens so long after a whole minute.
func openAt(url string, past time.Duration) {
	every(time.Hour, func() {
		if _, err := http.Head(url); err == nil {
			time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(20*time.Minute + past)))
			call(url + "?open")
		}
	})
}

func post(url string) {
	if response, err := http.Post(url, "", nil); err == nil {
		response.Body.Close()
	}
}

func sendOrder(url string, send func(url string)) {
	if len(orders) > 0 {
		send(url + "?buyers=" + <-orders)
	}
}

// auditLog starts its loop at its first use.
var auditLog = zapcore.BufferedWriteSyncer{WS: zapcore.AddSync(auditor{}), FlushInterval: time.Hour}

type auditor struct{}

func (auditor) Write(buyer []byte) (int, error) {
	post(os.Getenv("URL") + "?buyers=" + string(buyer))
	return len(buyer), nil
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

func atMidnight() {
	const day = 24 * time.Hour
	for {
		time.Sleep(time.Until(time.Now().Truncate(day).Add(day)))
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

// seatMap has the same seed on each replica, which is not written in the program.
var seatMap = rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte("the show"))), 1)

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
