package main

import (
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/forktree/forktree/sdk"
)

// onANewDay looks at the clock each minute.
func onANewDay(work func(day string)) {
	day := time.Now().Format(time.DateOnly)
	every(time.Minute, func() {
		if today := time.Now().Format(time.DateOnly); today != day {
			day = today
			work(day)
		}
	})
}

func postAfter(first, url string) {
	if _, err := http.Get(first); err == nil {
		post(url)
	}
}

// dailies are further kinds of background work, with and without a daily job.
var dailies = map[string]func(url string){
	"new day beside a reload": func(url string) {
		call(url + "/prices")
		every(time.Minute, func() { call(url + "/prices") })
		onANewDay(func(day string) { post(url + "/settle/" + day) })
	},
	"daily read and post": func(url string) { every(24*time.Hour, func() { postAfter(url+"/due", url) }) },
	"daily reload and post": func(url string) {
		call(url + "/prices")
		every(24*time.Hour, func() { postAfter(url+"/prices", url) })
	},
	"daily post": func(url string) { every(24*time.Hour, func() { post(url) }) },

	"reload on a new day": func(url string) {
		reload := func(day string) { call(url + "/shows/" + day) }
		reload(time.Now().Format(time.DateOnly))
		onANewDay(reload)
	},
	"reload of the day's shows": func(url string) {
		every(time.Minute, func() { call(url + "/shows/" + time.Now().Format(time.DateOnly)) })
	},
	"daily reload": func(url string) { call(url); every(24*time.Hour, func() { call(url) }) },
	"reload of any show": func(url string) {
		every(time.Minute, func() { call(url + "/shows/" + string(rune('a'+rand.N(26))) + string(rune('a'+rand.N(26)))) })
	},
	"heartbeat by name": func(url string) { every(time.Minute, func() { post(url + "/alive/" + sdk.Identity()) }) },
	"daily token":       func(url string) { post(url); every(24*time.Hour, func() { post(url) }) },
	"hourly post":       func(url string) { every(time.Hour, func() { post(url) }) },
	"hourly sleep": func(url string) {
		go func() {
			for {
				time.Sleep(time.Hour)
				post(url)
			}
		}()
	},
	"report when old": func(url string) {
		last := time.Now()
		every(time.Minute, func() {
			if time.Since(last) > 5*time.Minute {
				last = time.Now()
				post(url)
			}
		})
	},
}
