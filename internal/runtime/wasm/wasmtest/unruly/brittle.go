package main

import (
	"log"
	"net/http"
	"time"

	"github.com/forktree/forktree/sdk"
)

func mustPost(url string, giveUp func(...any)) {
	if _, err := http.Post(url, "", nil); err != nil {
		giveUp(err)
	}
}

func insistOn(url string) {
	for {
		if _, err := http.Get(url); err == nil {
			return
		}
	}
}

// stepThroughMissedRounds finds its next time as gocron does.
func stepThroughMissedRounds(period time.Duration) {
	for next := time.Now(); ; time.Sleep(time.Until(next)) {
		for next.Before(time.Now()) {
			next = next.Add(period)
		}
	}
}

// brittle are kinds of background work that do not get through a trial as it is.
var brittle = map[string]func(url string){
	"heartbeat that exits":  func(url string) { every(time.Minute, func() { mustPost(url, log.Fatal) }) },
	"heartbeat that panics": func(url string) { every(time.Minute, func() { mustPost(url, log.Panic) }) },
	"hook that exits":       func(url string) { sdk.AfterClone(func() { mustPost(url, log.Fatal) }) },
	"reload that insists":   func(url string) { call(url); every(time.Minute, func() { insistOn(url) }) },
	"stepping":              func(string) { go stepThroughMissedRounds(time.Second) },
	"report that insists":   func(url string) { every(time.Minute, func() { insistOn(url + "/report") }) },
}

func init() {
	for kind, start := range brittle {
		dailies[kind] = start
		dailies[kind+" beside midnight"] = func(url string) { start(url); go atMidnight() }
	}
}

//go:noinline
func nightly(job func()) {
	const day = 24 * time.Hour
	for {
		time.Sleep(time.Until(time.Now().Truncate(day).Add(day)))
		job()
	}
}

func init() {
	dailies["nightly job that exits"] = func(url string) { go nightly(func() { mustPost(url, log.Fatal) }) }
	dailies["nightly job that panics"] = func(url string) { post(url); go nightly(func() { mustPost(url, log.Panic) }) }
	dailies["nightly job behind the lock of a loop that exits"] = func(url string) {
		every(time.Second, func() { basket.Lock(); mustPost(url, log.Fatal); basket.Unlock() })
		go nightly(func() { time.Sleep(time.Millisecond); emptyBasket() })
	}
	dailies["opening beside a heartbeat that exits"] = func(url string) {
		brittle["heartbeat that exits"](url)
		go func() { time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(2 * time.Hour))); buffered++ }()
	}
}
