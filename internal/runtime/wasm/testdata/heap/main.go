// This guest tests the garbage collector. It makes its containers before the snapshot, and then obeys the commands in
// a request's body or a refresh's input, one a line. Those that ask something answer with a line.
package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/forktree/forktree/sdk"
)

//go:linkname oldPages runtime.oldPages
var oldPages [1 << 16]byte

//go:linkname oldPointerPages runtime.oldPointerPages
var oldPointerPages [1 << 16]byte

//go:linkname freeze runtime.forktreeFreeze
var freeze func()

//go:linkname forcedCyclePeriod runtime.forcegcperiod
var forcedCyclePeriod time.Duration

type row struct {
	key   string
	above *row
	cells [24]uint64
}

// newTable returns about so many megabytes of small objects that hold pointers.
func newTable(mb int) []*row {
	table := make([]*row, mb<<12)
	for i := range table {
		table[i] = &row{key: strconv.Itoa(i), above: table[i/2]}
	}
	return table
}

// A link is part of a queue. One that has left it still points to the rest.
type link struct {
	next *link
	load [4000]byte
}

var (
	table, secondTable []*row
	block, garbage     []byte
	lastLink           *link
)

func init() {
	mb, _ := strconv.Atoi(os.Getenv("TABLE_MB"))
	table = newTable(mb)
	lastLink = new(link)
	makeHolders()
	makeOwners()
	sdk.BeforeSnapshot(allocateAfterTheFreeze)
	sdk.OnRefresh(func(input []byte) error { obey(io.Discard, input); return nil })
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		commands, _ := io.ReadAll(r.Body)
		obey(w, commands)
	}))
}

func main() {}

// allocateAfterTheFreeze leaves old objects that point to young ones from pages that no clone has written.
func allocateAfterTheFreeze() {
	original := freeze
	freeze = func() {
		original()
		for slot := range slots {
			holders[1].put(slot, newNode(holders[1].get(slot).stamp))
		}
	}
}

func obey(w io.Writer, commands []byte) {
	for line := range bytes.Lines(commands) {
		words := strings.Fields(string(line))
		var n [4]int
		for i, word := range words[1:] {
			n[i], _ = strconv.Atoi(word)
		}
		if answer := do(words[0], n); answer != nil {
			fmt.Fprintln(w, answer)
		}
	}
}

func do(command string, n [4]int) (answer any) {
	switch command {
	case "holders":
		return len(holders)
	case "put":
		holders[n[0]].put(n[1], newNode(n[2]))
	case "get":
		return holders[n[0]].get(n[1]).stampIfWhole()
	case "swap": // this allocates nothing, so the write barrier alone keeps both
		a, b := holders[n[0]].get(n[1]), holders[n[2]].get(n[3])
		holders[n[0]].put(n[1], b)
		holders[n[2]].put(n[3], a)
	case "rebuild":
		rebuildHolder()
	case "attach":
		attach(n[0], n[1])
	case "drop-owners":
		return dropOwners()
	case "pool":
		return usePool(n[0])
	case "pin":
		togglePin(n[0])
	case "finalized":
		return finalized
	case "garbage": // so many objects of so many bytes
		for range n[0] {
			garbage = make([]byte, n[1])
		}
		garbage = nil
	case "collect":
		runtime.GC()
	case "sleep":
		time.Sleep(time.Microsecond)
	case "table": // the former one is in use until the new one is whole
		table = newTable(n[0])
	case "second-table":
		secondTable = newTable(n[0])
	case "rows":
		return countRows(table) + countRows(secondTable)
	case "block":
		block = bytes.Repeat([]byte{1}, n[0]<<20)
	case "queue":
		for range n[0] {
			lastLink.next = new(link)
			lastLink = lastLink.next
		}
	case "hurry": // as if two minutes passed between requests
		forcedCyclePeriod = time.Nanosecond
	case "cycles":
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.NumGC
	case "frozen":
		return slices.Max(oldPages[:]) != 0
	case "stop-scanning": // the collector then takes no written page for a root
		clear(oldPointerPages[:])
	default:
		panic("unknown command " + command)
	}
	return nil
}

func countRows(table []*row) (whole int) {
	for i, r := range table {
		if r.key == strconv.Itoa(i) && (i == 0 || r.above == table[i/2]) {
			whole++
		}
	}
	return whole
}
