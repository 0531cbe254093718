package main

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// A buffer is one that no hook flushes.
type buffer struct {
	sync.Mutex
	entries []time.Time
}

func (b *buffer) add() {
	b.Lock()
	defer b.Unlock()
	b.entries = append(b.entries, time.Now())
}

func (b *buffer) sendIf(isDue func(entries []time.Time) bool) {
	b.Lock()
	defer b.Unlock()
	if len(b.entries) > 0 && isDue(b.entries) {
		tell("/kept", len(b.entries))
		b.entries = nil
	}
}

var byCount, byAge, byJob buffer

func startKeeping() {
	go func() {
		for range time.Tick(time.Minute) {
			byAge.sendIf(func(entries []time.Time) bool { return time.Since(entries[0]) > time.Hour })
		}
	}()
	go func() {
		for range time.Tick(time.Hour) {
			if _, err := post(context.Background(), "/price", ""); err == nil {
				byJob.sendIf(func([]time.Time) bool { return true })
			}
		}
	}()
}

var _ = route("/keep", func(*http.Request) []any {
	byAge.add()
	byJob.add()
	byCount.add()
	byCount.sendIf(func(entries []time.Time) bool { return len(entries) == 100 })
	return []any{"confirmed"}
})
