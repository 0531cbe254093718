package main

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk"
)

// tasks are paths that take ?ms=N and perhaps &url=U.
var tasks = map[string]func(*http.Request, time.Duration){
	// These call U after N ms, each with another kind of timer.
	"after": func(r *http.Request, wait time.Duration) {
		url := r.FormValue("url")
		time.AfterFunc(wait, func() { call(url) })
	},
	"after-sleep": func(r *http.Request, wait time.Duration) {
		go func(url string) { time.Sleep(wait); call(url) }(r.FormValue("url"))
	},
	"after-select": func(r *http.Request, wait time.Duration) {
		go func(url string) { <-time.After(wait); call(url) }(r.FormValue("url"))
	},
	"after-deadline": func(r *http.Request, wait time.Duration) {
		ctx, cancel := context.WithTimeout(context.Background(), wait)
		go func(url string) { <-ctx.Done(); cancel(); call(url) }(r.FormValue("url"))
	},

	"forget-later": func(_ *http.Request, wait time.Duration) { time.AfterFunc(wait, func() { buffered = 0 }) },

	"after-polls": func(r *http.Request, wait time.Duration) { // it also calls on the three ticks before
		go func(url string) {
			ticker := time.NewTicker(wait / 4)
			defer ticker.Stop()
			for _, query := range []string{"?poll", "?poll", "?poll", ""} {
				<-ticker.C
				call(url + query)
			}
		}(r.FormValue("url"))
	},

	"after-ticks": func(r *http.Request, wait time.Duration) {
		go func(url string) {
			ticker := time.NewTicker(wait / 4)
			defer ticker.Stop()
			for range 4 {
				<-ticker.C
			}
			call(url)
		}(r.FormValue("url"))
	},

	"order": func(r *http.Request, _ time.Duration) { orders <- r.FormValue("buyer") },
	"query": func(*http.Request, time.Duration) { database.Ping() },
	"janitor": func(*http.Request, time.Duration) {
		go func() {
			for range time.Tick(period) {
			}
		}()
	},
	"compute-later": func(*http.Request, time.Duration) {
		go func() {
			for {
				growStack(1, 0)
			}
		}()
	},
	"dial-quietly": func(r *http.Request, _ time.Duration) { net.Dial("tcp", r.FormValue("to")) },
	"park":         func(*http.Request, time.Duration) { go func() { select {} }() },
	"buffer":       func(*http.Request, time.Duration) { buffered++ },
	"hang-up": func(r *http.Request, _ time.Duration) {
		call(r.FormValue("url"))
		<-r.Context().Done()
	},
	"hoard-later": func(_ *http.Request, wait time.Duration) {
		time.AfterFunc(wait, func() { kept = append(kept, make([]byte, 100<<20)); fill(kept[len(kept)-1]) })
	},

	// compute returns only if goroutines that never wait are interrupted.
	"compute": func(r *http.Request, limit time.Duration) {
		ctx, cancel := context.WithTimeout(r.Context(), limit)
		defer cancel()
		for ctx.Err() == nil {
			var all sync.WaitGroup
			for i := range 4 {
				all.Go(func() {
					if growStack(200, byte(i)) != byte(i) {
						panic("a stack was overwritten")
					}
				})
			}
			all.Wait()
		}
		inner, cancel := context.WithTimeout(r.Context(), time.Millisecond)
		defer cancel()
		for inner.Err() == nil {
		}
	},
}

func fill(memory []byte) {
	for i := range memory {
		memory[i] = 1
	}
}

// growStack has a frame large enough for Go's stack check to wrap around.
func growStack(depth int, mark byte) byte {
	var frame [20 << 10]byte
	for i := range frame {
		frame[i] = mark
	}
	if depth > 0 && growStack(depth-1, mark) != mark {
		return ^mark
	}
	for i := range frame {
		if frame[i] != mark {
			return ^mark
		}
	}
	return mark
}

func call(url string) {
	if response, err := http.Get(url); err == nil {
		response.Body.Close()
	}
}

// buffered counts the requests to /buffer that have not been reported.
var buffered int

var pool sync.Pool

const period = 50 * time.Millisecond

// startBackground starts a loop that calls url, or reports what is buffered to it.
func startBackground(kind, url string) {
	forever := func(wait, work func()) {
		go func() {
			for {
				wait()
				work()
			}
		}()
	}
	reload := func() { call(url) }
	report := func() {
		if count := buffered; count > 0 {
			buffered = 0
			call(url + "?buffered=" + strconv.Itoa(count))
		}
	}
	tick := func(period time.Duration) func() {
		ticker := time.NewTicker(period)
		return func() { <-ticker.C }
	}
	switch kind {
	case "ticker":
		forever(tick(period), reload)
	case "sleep":
		forever(func() { time.Sleep(period) }, reload)
	case "select":
		forever(func() { <-time.After(period) }, reload)
	case "function":
		var again func()
		again = func() { reload(); time.AfterFunc(period, again) }
		time.AfterFunc(period, again)
	case "function after a delay":
		var again func()
		again = func() { reload(); time.AfterFunc(period, again) }
		time.AfterFunc(period, func() { again() })
	case "after-clone":
		sdk.AfterClone(func() { reload(); forever(func() { time.Sleep(period) }, reload) })
	case "tick-time":
		go func() {
			for now := range time.Tick(period) {
				call(url + "?at=" + strconv.FormatInt(now.UnixNano(), 10))
			}
		}()
	case "cron": // it acts only when the clock says so
		next := time.Now()
		forever(func() { next = time.Now().Add(time.Second); <-time.After(time.Second) }, func() {
			if !time.Now().Before(next) {
				report()
			}
		})
	case "tenth":
		rounds := 0
		forever(tick(time.Hour), func() {
			rounds++
			if rounds%10 == 0 {
				reload()
			}
		})
	case "daily":
		forever(tick(24*time.Hour), reload)
	case "batch":
		forever(tick(4*time.Second), report)
	case "pool":
		sdk.BeforeSnapshot(func() { pool.Put(new("from the deploy")) })
		sdk.OnRefresh(func([]byte) error { pool.Put(new("from a refresh")); return nil })
	case "hostname":
		os.Hostname()
	case "flush":
		buffered++
		sdk.OnFlush(func(context.Context) { report() })
	case "init":
		reload()
	case "signal":
		signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	default:
		if start := loops[kind]; start != nil {
			start(url)
		}
	}
}
