package main

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk"
)

// These keep /hang waiting until /let-go.
var (
	stuckLock  sync.Mutex
	stuckGroup sync.WaitGroup
	stuckQueue = make(chan int)
)

var hangs = map[string]func(url string){
	"sleep":   func(string) { time.Sleep(time.Hour) },
	"timer":   func(string) { <-time.After(time.Hour) },
	"nothing": func(string) { select {} },
	"send":    func(string) { stuckQueue <- 1 },
	"receive": func(string) { <-stuckQueue },
	"lock":    func(string) { stuckLock.Lock() },
	"group":   func(string) { stuckGroup.Wait() },
	"call":    func(url string) { call(url) },
	"cond":    func(string) { sync.NewCond(&stuckLock).Wait() }, // which cannot be interrupted
	"select": func(string) {
		select {
		case <-stuckQueue:
		case stuckQueue <- 1:
		case <-time.After(time.Hour):
		}
	},
	"crowded-lock": func(string) {
		go stuckLock.Lock()
		time.Sleep(time.Millisecond)
		defer stuckLock.Unlock() // which lets that goroutine have it
		stuckLock.Lock()
	},
}

func init() {
	stuckLock.Lock()
	stuckGroup.Add(1)
	// /hang?on=KIND waits with the basket locked.
	tasks["hang"] = func(r *http.Request, _ time.Duration) {
		basket.Lock()
		defer basket.Unlock()
		hangs[r.FormValue("on")](r.FormValue("url"))
	}
	loops["basket that a hook sends"] = func(url string) { sdk.OnFlush(func(context.Context) { sendFromBasket(url, 100) }) }
	// /let-go hangs or panics if a wait has left a trace.
	tasks["let-go"] = func(*http.Request, time.Duration) {
		stuckLock.Unlock()
		stuckGroup.Done()
		got := 0
		stuckGroup.Go(func() { got = <-stuckQueue })
		stuckGroup.Go(func() { stuckQueue <- 2 })
		if stuckGroup.Wait(); got != 2 || !stuckLock.TryLock() {
			panic("a wait was not undone")
		}
	}
}
