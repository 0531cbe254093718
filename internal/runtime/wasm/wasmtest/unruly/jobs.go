package main

import (
	"log"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A request to /wake sends on wakes, and one to /want sets isWanted.
var (
	wakes    = make(chan struct{}, 1)
	isWanted atomic.Bool
)

// ledger is taken by each request to /ledger.
var ledger sync.RWMutex

// poster is what /poster answers.
var poster string

func init() {
	tasks["wake"] = func(*http.Request, time.Duration) { wakes <- struct{}{} }
	tasks["want"] = func(*http.Request, time.Duration) { isWanted.Store(true) }
	tasks["ledger"] = func(*http.Request, time.Duration) { ledger.Lock(); defer ledger.Unlock() }
}

// ifDue asks at start-up, and then daily.
func ifDue(url string, work func()) {
	call(url + "/due")
	every(24*time.Hour, func() {
		if read(url+"/due") != "" {
			work()
		}
	})
}

// ifDueOrWoken waits in a select.
func ifDueOrWoken(url string, work func()) {
	call(url + "/due")
	go func() {
		for daily := time.Tick(24 * time.Hour); ; {
			select {
			case <-daily:
				if read(url+"/due") == "" {
					continue
				}
			case <-wakes:
			}
			work()
		}
	}()
}

func tryToPost(url string, tries int) (err error) {
	for ; tries > 0; tries-- {
		if _, err = http.Post(url, "", nil); err == nil || tries == 1 {
			break
		}
		<-time.After(50 * time.Millisecond)
	}
	return err
}

// guarded are daily loops whose writes no trial shows.
var guarded = map[string]func(url string){
	"goroutine that posts until it succeeds":           func(url string) { ifDue(url, func() { go tryToPost(url, 1000) }) },
	"select that waits for a timer, until it succeeds": func(url string) { ifDueOrWoken(url, func() { tryToPost(url, 1000) }) },
	"select that tries under a lock": func(url string) {
		ifDueOrWoken(url, func() { ledger.Lock(); defer ledger.Unlock(); tryToPost(url, 1000) })
	},
	"select that another loop wakes": func(url string) {
		ifDueOrWoken(url, func() { tryToPost(url, 1000) })
		every(period, func() {
			if isWanted.Swap(false) {
				wakes <- struct{}{}
			}
		})
	},
	"select whose timer requests reset": func(url string) {
		call(url + "/due")
		timer := time.NewTimer(24 * time.Hour)
		tasks["want"] = func(*http.Request, time.Duration) { isWanted.Store(true); timer.Reset(50 * time.Millisecond) }
		go func() {
			for ; ; timer.Reset(24 * time.Hour) {
				select {
				case <-wakes:
				case <-timer.C:
				}
				if isWanted.Swap(false) || read(url+"/due") != "" {
					tryToPost(url, 1)
				}
			}
		}()
	},
	"select that is woken after its tries": func(url string) { ifDueOrWoken(url, func() { tryToPost(url, 1) }) },

	"reload that reports before it stores": func(url string) {
		poster = read(url + "/prices")
		ifDue(url, func() {
			if prices := read(url + "/prices"); tryToPost(url, 1) == nil {
				poster = prices
			}
		})
	},
	"reload that reports or exits before it stores": func(url string) {
		poster = read(url + "/prices")
		ifDue(url, func() {
			prices := read(url + "/prices")
			if err := tryToPost(url, 1); err != nil {
				log.Fatal(err)
			}
			poster = prices
		})
	},

	"job after a search": func(url string) {
		post(url + "/search")
		ifDue(url, func() { post(url) })
	},
	"reload by ids after a login": func(url string) {
		post(url + "/login")
		post(url + "/shows/hamlet?after=1")
		ifDue(url, func() { post(url + "/shows/macbeth?after=2&page=b") })
	},
	"reload of all, and then of changes": func(url string) {
		post(url + "/all")
		ifDue(url, func() { post(url + "/changes") })
	},
	"token from another path": func(url string) {
		post(url + "/v1/login")
		ifDue(url, func() { post(url + "/v1/Refresh") })
	},
}
