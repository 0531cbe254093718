package pool

import (
	"testing"
	"time"
)

func TestOnlyAStreamThatStaysOpenIsLasting(t *testing.T) {
	var downloads, events Streams
	downloads.Opened()
	events.Opened()
	now := time.Hour
	for range 100 {
		now += 100 * time.Millisecond
		downloads.Opened()
		downloads.Closed()
		if events.Lasting(now); downloads.Lasting(now) {
			t.Fatal("short streams that overlap count as lasting")
		}
	}
	if !events.Lasting(now) {
		t.Error("a stream of 10 s does not count as lasting")
	}
	if events.Closed(); events.Lasting(now) {
		t.Error("a closed stream counts as lasting")
	}
}
