package main

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"os"
	"runtime"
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

// A logShipper makes a call for each line.
type logShipper struct{}

func (logShipper) Write(line []byte) (int, error) {
	call(os.Getenv("URL") + "/log")
	return len(line), nil
}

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
	tasks["ship-logs"] = func(*http.Request, time.Duration) { log.SetOutput(logShipper{}) }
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

// A sheet is a log's writer that keeps its lines. Only the log's own lock guards it.
type sheet struct{ lines int }

func (s *sheet) Write(line []byte) (int, error) {
	s.lines++
	return len(line), nil
}

func init() {
	var kept sheet
	plain, structured := log.New(&kept, "", 0), slog.New(slog.NewJSONHandler(&kept, nil))
	tallies["log"] = func() int { plain.Print("sold"); return kept.lines }
	tallies["slog"] = func() int { structured.Info("sold"); return kept.lines }
	tallies["printed logs"] = func() int {
		log.Print("sold")
		slog.Info("sold")
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stdout, nil)))
		log.Print("sold")
		slog.New(slog.NewTextHandler(io.Discard, nil)).Info("sold")
		return 0
	}
	tallies["nothing"] = func() int { kept.lines++; return kept.lines }

	turn, total := make(chan struct{}, 1), make(chan int, 1)
	total <- 0
	tallies["turn"] = func() int {
		turn <- struct{}{}
		defer func() { <-turn }()
		return tallies["nothing"]()
	}
	tallies["channel"] = func() int {
		count := <-total + 1
		total <- count
		return count
	}

	// It answers with the MB that it takes to mark a million seats, which themselves take 4.
	tallies["marks"] = func() int {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		seats := make([]int32, 1<<20)
		for i := range seats {
			atomic.StoreInt32(&seats[i], 1)
		}
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc-before.TotalAlloc) >> 20
	}
}
