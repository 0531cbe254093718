package main

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A tally is made on first use, so its lock is not from the snapshot.
type tally struct {
	sync.Mutex
	sales int
}

var (
	lateTally           *tally
	bareTally           atomic.Int64
	oldTally            uint32
	tallyBehindAPointer atomic.Pointer[int]
	tallyInAValue       atomic.Value
	sales               sync.Map
)

// A chain of links takes long to collect.
type link struct{ next *link }

var chain *link

func init() {
	if os.Getenv("START") == "chain" {
		debug.SetGCPercent(-1) // so that making it is quick
		for range 12 << 20 {
			chain = &link{chain}
		}
	}
	if os.Getenv("START") == "gap" { // of free pages that are not zeros
		writeReport(64 << 20)
	}
	tasks["report"] = func(r *http.Request, _ time.Duration) {
		kilobytes, _ := strconv.Atoi(r.FormValue("kb"))
		writeReport(kilobytes << 10)
	}
	tasks["report-later"] = func(r *http.Request, wait time.Duration) {
		url := r.FormValue("url")
		time.AfterFunc(wait, func() { writeReport(100 << 20); call(url) })
	}
}

// writeReport needs all of its memory at once, and none of it afterwards.
func writeReport(bytes int) {
	report := make([]byte, bytes)
	if slices.Max(report) != 0 {
		panic("new memory was not cleared")
	}
	fill(report)
}

// tallies take no lock of the program's.
var tallies = map[string]func() int{
	"atomic":   func() int { return int(bareTally.Add(1)) },
	"function": func() int { return int(atomic.AddUint32(&oldTally, 1)) },
	"pointer": func() int {
		count := *cmp.Or(tallyBehindAPointer.Load(), new(0)) + 1
		tallyBehindAPointer.Store(&count)
		return count
	},
	"value": func() int {
		count, _ := tallyInAValue.Load().(int)
		tallyInAValue.Store(count + 1)
		return count + 1
	},
	"map": func() (count int) {
		sales.Store(new(int), true)
		for range sales.Range {
			count++
		}
		return count
	},
}

// count answers with the number of sales so far.
func count(w http.ResponseWriter, r *http.Request) {
	if add := tallies[r.FormValue("with")]; add != nil {
		fmt.Fprint(w, add())
		return
	}
	if lateTally == nil {
		lateTally = new(tally)
	}
	lateTally.Lock()
	defer lateTally.Unlock()
	lateTally.sales++
	fmt.Fprint(w, lateTally.sales)
}

func init() {
	unguarded, total := 0, make(chan int, 1)
	total <- 0
	tallies["nothing"] = func() int { unguarded++; return unguarded }
	tallies["channel"] = func() int {
		count := <-total + 1
		total <- count
		return count
	}
}
