package link

import (
	"runtime"
	"sync/atomic"
)

// A bulkRunner is a goroutine that sends or takes in bulk chunks.
type bulkRunner struct {
	// processors is read once, as that takes the scheduler's lock. It stays true,
	// since a transfer has called cores.Hold before its streams start.
	processors int32
}

// bulkRunners counts those of the whole process.
var bulkRunners atomic.Int32

func startBulkRunner() bulkRunner {
	bulkRunners.Add(1)
	return bulkRunner{processors: int32(runtime.GOMAXPROCS(0))}
}

func (bulkRunner) stop() { bulkRunners.Add(-1) }

// giveWay follows each bulk chunk, at both ends. A stream whose socket keeps up
// never blocks, so Go would run it for 10 ms at a time, and eight in a row. Every
// step of a request, a handshake or a beat would wait for a whole such round.
// With a processor to spare nothing waits, and giving way only wakes threads.
func (r bulkRunner) giveWay() {
	if bulkRunners.Load() >= r.processors {
		runtime.Gosched()
	}
}
