package main

import (
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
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

// inOneMinute works each day at a time that is soon.
func inOneMinute(work func()) {
	const layout = "15:04"
	at := time.Now().Add(10 * time.Minute).Format(layout)
	every(time.Minute, func() {
		if time.Now().Format(layout) == at {
			work()
		}
	})
}

// whenever looks at the clock each minute.
func whenever(url string, isTime func(time.Time) bool) {
	every(time.Minute, func() {
		if isTime(time.Now()) {
			post(url)
		}
	})
}

// firstTime returns the last time up to now that had the time of day of $AT.
func firstTime(now time.Time) time.Time {
	const day = 24 * time.Hour
	at, _ := time.Parse(time.RFC3339, os.Getenv("AT"))
	return at.Add((now.Sub(at) + day).Truncate(day) - day)
}

// retryDaily posts each day from the time of day of $AT, until that works.
func retryDaily(url string, pause time.Duration) {
	done := firstTime(time.Now())
	every(pause, func() {
		if due := firstTime(time.Now()); due.After(done) {
			if _, err := http.Post(url, "", nil); err == nil {
				done = due
			}
		}
	})
}

func postAfter(first, url string) {
	if _, err := http.Get(first); err == nil {
		post(url)
	}
}

func postIfDue(url string) {
	if read(url+"/due") != "" {
		post(url)
	}
}

func insistIfDue(url string) {
	for due := read(url+"/due") != ""; due; time.Sleep(100 * time.Millisecond) {
		_, err := http.Post(url, "", nil)
		due = err != nil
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
	"in one minute": func(url string) { inOneMinute(func() { post(url) }) },
	"in one minute beside a heartbeat": func(url string) {
		every(time.Minute, func() { post(url + "/alive") })
		inOneMinute(func() { post(url + "/settle") })
	},
	"in three minutes of a slow heartbeat": func(url string) {
		at := time.Now().Add(15 * time.Hour)
		every(3*time.Minute, func() {
			post(url + "/alive")
			if past := time.Since(at.Round(0)); past >= 0 && past%(24*time.Hour) < 3*time.Minute {
				post(url + "/settle")
			}
		})
	},
	"heartbeat and a report after hours": func(url string) {
		every(time.Minute, func() { post(url + "/alive") })
		every(10*time.Hour, func() { post(url + "/report") })
	},
	"heartbeat and a report in each third hour": func(url string) {
		every(time.Minute, func() { post(url + "/alive") })
		whenever(url+"/report", func(now time.Time) bool { return now.Hour()%3 == 0 && now.Minute() == 17 })
	},
	"heartbeat and a report of each thousand":         func(url string) { reportEach(url, time.Minute, 1000) },
	"slow heartbeat and a report of each two hundred": func(url string) { reportEach(url, 5*time.Minute, 200) },
	"heartbeat and the weekday's report": func(url string) {
		every(time.Minute, func() { post(url + "/alive"); post(url + "/" + time.Now().Weekday().String()) })
	},
	"daily post if any are due": func(url string) {
		call(url + "/due")
		every(24*time.Hour, func() { postIfDue(url) })
	},
	"daily sleep and post if any are due": func(url string) {
		call(url + "/due")
		go func() {
			for {
				time.Sleep(24 * time.Hour)
				postIfDue(url)
			}
		}()
	},
	"daily post if any are due, after a login": func(url string) {
		call(url + "/due")
		post(url + "/login")
		every(24*time.Hour, func() { postIfDue(url) })
	},
	"daily post if any are due, until it succeeds": func(url string) {
		call(url + "/due")
		every(24*time.Hour, func() { insistIfDue(url) })
	},
	"daily select and post if any are due, until it succeeds": func(url string) {
		call(url + "/due")
		go func() {
			for daily, quit := time.Tick(24*time.Hour), make(chan struct{}); ; {
				select {
				case <-daily:
					insistIfDue(url)
				case <-quit:
					return
				}
			}
		}()
	},
	"daily post if any are due, or exit": func(url string) {
		call(url + "/due")
		every(24*time.Hour, func() {
			if read(url+"/due") == "" {
				return
			}
			if _, err := http.Post(url, "", nil); err != nil {
				os.Exit(1)
			}
		})
	},
	"hourly post if any are due": func(url string) {
		call(url + "/due")
		every(time.Hour, func() { postIfDue(url) })
	},
	"daily reload if it has changed": func(url string) {
		call(url + "/due")
		post(url)
		every(24*time.Hour, func() { postIfDue(url) })
	},
	"hook's daily reload if it has changed": func(url string) {
		call(url + "/due")
		sdk.AfterClone(func() { post(url + "/first") })
		every(24*time.Hour, func() { postIfDue(url) })
	},
	"outbox in a daily loop": func(url string) {
		call(url + "/due")
		go func() {
			for daily, often := time.Tick(24*time.Hour), time.Tick(time.Minute); ; {
				select {
				case <-daily:
				case <-often:
					postIfDue(url)
				}
			}
		}()
	},
	"reload of the weekday's shows": func(url string) {
		every(time.Minute, func() { call(url + "/shows/" + time.Now().Weekday().String()) })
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
	"heartbeat by the host's name": func(url string) {
		every(time.Minute, func() { host, _ := os.Hostname(); post(url + "/alive/" + host) })
	},
	"heartbeat by process id": func(url string) {
		every(time.Minute, func() { post(url + "/alive/" + strconv.Itoa(os.Getpid())) })
	},
	"heartbeat by name": func(url string) { every(time.Minute, func() { post(url + "/alive/" + sdk.Identity()) }) },
	"reload and report": func(url string) {
		call(url + "/prices")
		every(time.Minute, func() { postAfter(url+"/prices", url) })
	},
	"hourly reload and report": func(url string) {
		call(url + "/prices")
		every(time.Hour, func() { postAfter(url+"/prices", url) })
	},
	"daily token and keys": func(url string) {
		load := func() { post(url + "/token"); postAfter(url+"/keys", url+"/loaded") }
		load()
		every(24*time.Hour, load)
	},
	"daily keys from a hook": func(url string) {
		sdk.AfterClone(func() { postAfter(url+"/keys", url) })
		every(24*time.Hour, func() { postAfter(url+"/keys", url) })
	},
	"report in each 600th round": func(url string) {
		rounds := 0
		every(5*time.Second, func() {
			if rounds++; rounds%600 == 0 {
				post(url)
			}
		})
	},
	"reload on the hour": func(url string) {
		call(url)
		every(time.Minute, func() { call(url) })
		every(time.Minute, func() {
			if time.Now().Minute() == 0 {
				call(url)
			}
		})
	},
	"daily token": func(url string) { post(url); every(24*time.Hour, func() { post(url) }) },
	"hourly post": func(url string) { every(time.Hour, func() { post(url) }) },
	"hourly sleep": func(url string) {
		go func() {
			for {
				time.Sleep(time.Hour)
				post(url)
			}
		}()
	},
	"report when old by the date": func(url string) {
		last := time.Now().Unix()
		every(time.Minute, func() {
			if now := time.Now().Unix(); now-last > 300 {
				last = now
				post(url)
			}
		})
	},
	"report in each fifth minute": func(url string) { whenever(url, func(now time.Time) bool { return now.Minute()%5 == 0 }) },
	"report in one minute of the hour": func(url string) {
		call(url + "/prices")
		seedWith("the encore")
		whenever(url, func(now time.Time) bool { return now.Minute() == 17 })
	},
	"report in each new hour": func(url string) {
		hour := time.Now().Hour()
		whenever(url, func(now time.Time) (isNew bool) { isNew, hour = now.Hour() != hour, now.Hour(); return isNew })
	},
	"report in opening hours": func(url string) {
		whenever(url, func(now time.Time) bool { return now.Sub(firstTime(now)) < 8*time.Hour })
	},
	"daily post that is tried again": func(url string) { retryDaily(url, time.Minute) },
	"daily post that is tried again each hour, beside a report": func(url string) {
		retryDaily(url+"/settle", time.Hour)
		whenever(url+"/report", func(now time.Time) bool { return now.Minute()%5 == 0 })
	},
	"post at a given time that is tried again": func(url string) {
		at, _ := time.Parse(time.RFC3339, os.Getenv("AT"))
		every(time.Minute, func() {
			if time.Now().After(at) {
				if _, err := http.Post(url, "", nil); err == nil {
					at = at.Add(24 * time.Hour)
				}
			}
		})
	},
	"daily reload and post, and a seed": func(url string) {
		call(url + "/prices")
		seedWith("the encore")
		every(24*time.Hour, func() { postAfter(url+"/prices", url) })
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

func reportEach(url string, period time.Duration, count int) {
	beats := 0
	every(period, func() {
		post(url + "/alive")
		if beats++; beats%count == 0 {
			post(url + "/report")
		}
	})
}
