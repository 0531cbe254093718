package pgpool

import (
	"slices"
	"testing"
)

func TestOnlyASessionBetweenStatementsIsKept(t *testing.T) {
	const (
		query, parse, sync = "Q\x00\x00\x00\x06;\x00", "P\x00\x00\x00\x08\x00\x00\x00\x00", "S\x00\x00\x00\x04"
		idle, open         = "Z\x00\x00\x00\x05I", "Z\x00\x00\x00\x05T"
		rowLikeIdle        = "D\x00\x00\x00\x0a" + idle
	)
	for _, c := range []struct {
		sent, received string
		want           condition
	}{
		{query + parse + sync, open + idle, used},
		{query, open, inTransaction},
		{query + query, idle, inDoubt},
		{query, rowLikeIdle, inDoubt},
		{query + parse, idle, inDoubt},
		{query + query[:3], idle, inDoubt},
		{query, idle + idle[:3], inDoubt},
		{"F\x00\x00\x00\x04" + query, idle, inDoubt},
	} {
		for size := 1; size < 20; size++ {
			var sent sentStream
			var received receivedStream
			for piece := range slices.Chunk([]byte(c.sent), size) {
				sent.follow(piece)
			}
			for piece := range slices.Chunk([]byte(c.received), size) {
				received.follow(piece)
			}
			if got := conditionAfter(sent, received); got != c.want {
				t.Errorf("%q and %q, in pieces of %d: got %d", c.sent, c.received, size, got)
			}
		}
	}
}
