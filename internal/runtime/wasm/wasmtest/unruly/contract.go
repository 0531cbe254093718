package main

import (
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"github.com/forktree/forktree/sdk"
)

// startProgram starts one of the caches or programs. With RECIPE set, a cache is loaded again
// in sdk.AfterClone, and a program starts there.
func startProgram(kind, url string) {
	start, recipe := programs[kind], os.Getenv("RECIPE") != ""
	switch {
	case caches[kind] != nil:
		price = loadPrice()
		if recipe {
			sdk.AfterClone(func() { price = loadPrice() })
		}
	case start != nil && recipe:
		sdk.AfterClone(func() { start(url) })
	case start != nil:
		start(url)
	}
}

var (
	poster  string    // what /poster answers
	seatMap *rand.PCG // what /seat draws from
)

// ifDue asks at start-up, and then daily.
func ifDue(url string, work func()) {
	call(url + "/due")
	every(24*time.Hour, func() {
		if read(url+"/due") != "" {
			work()
		}
	})
}

// programs are those whose clones cannot be told from the outside to be right or wrong.
var programs = map[string]func(url string){
	"job after a search": func(url string) {
		post(url + "/search")
		ifDue(url, func() { post(url + "/job") })
	},
	"job that tries again beside other work": func(url string) {
		call(url + "/due")
		go func() {
			for daily := time.Tick(24 * time.Hour); ; {
				select {
				case <-daily:
					if read(url+"/due") == "" {
						continue
					}
				case <-orders:
				}
				for _, err := http.Post(url+"/job", "", nil); err != nil; _, err = http.Post(url+"/job", "", nil) {
					<-time.After(period)
				}
			}
		}()
	},
	"job that exits on an error": func(url string) { ifDue(url, func() { postOrExit(url + "/job") }) },
	"reload that reports before it stores": func(url string) {
		poster = read(url)
		ifDue(url, func() {
			prices := read(url)
			if _, err := http.Post(url+"/report", "", nil); err == nil {
				poster = prices
			}
		})
	},
	"large seed after a registration": func(url string) {
		post(url + "/register")
		seatMap = rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte("the encore"))), 1)
	},
	"basket after a tick": func(url string) { every(time.Minute, func() { sendFromBasket(url, 100) }) },
	"sleep for the seconds that a host gave": func(url string) {
		every(time.Hour, func() {
			if _, err := http.Head(url); err == nil {
				time.Sleep(1200 * time.Second)
				call(url + "/open")
			}
		})
	},
	"worker that adds up through a helper": func(string) { forEachOrder(func(string) { buffered++ }) },
	"report in opening hours": func(url string) {
		opens := time.Now().Add(5 * time.Hour)
		every(time.Minute, func() {
			if past := time.Since(opens); past > 0 && past%(24*time.Hour) < 8*time.Hour {
				post(url + "/job")
			}
		})
	},
	"slow heartbeat and a report of each two hundred": func(url string) {
		beats := 0
		every(5*time.Minute, func() {
			post(url + "/alive")
			if beats++; beats%200 == 0 {
				post(url + "/job")
			}
		})
	},
}
