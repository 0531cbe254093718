// This guest holds a list of 50 MB and nothing else, so that a clone's first collection finds almost no work.
// /reload drops the list and makes it again. A refresh keeps a few small objects, and collects if it has an input.
// Each answer is the kilobytes of the heap's spans and of the collector's own memory.
package main

import (
	"fmt"
	"net/http"
	"runtime"

	"github.com/forktree/forktree/sdk"
)

type entry struct {
	next *entry
	text [200]byte
}

var (
	list  *entry
	notes [][]byte
)

func load() {
	list = nil
	var first *entry
	for range 250_000 {
		first = &entry{next: first}
	}
	list = first
}

func init() {
	load()
	sdk.OnRefresh(func(input []byte) error {
		for size := 16; size <= 256; size += 16 {
			notes = append(notes, make([]byte, size))
		}
		if len(input) > 0 {
			runtime.GC()
		}
		return nil
	})
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/reload" {
			load()
		}
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		fmt.Fprint(w, (stats.HeapInuse+stats.GCSys)>>10)
	}))
}

func main() {}
