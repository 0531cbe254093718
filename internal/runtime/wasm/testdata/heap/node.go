package main

import (
	"runtime"
	"strconv"
	"sync"
	"unique"
	"weak"
)

// A node is several objects, all of which follow from its stamp.
type node struct {
	stamp     int
	text      string
	bytes     []byte
	parts     []*int
	boxed     any
	closure   func() int
	handle    unique.Handle[string]
	self      weak.Pointer[node]
	finalized bool
}

var finalized int

func sizeOf(stamp int) int {
	if stamp%128 == 0 {
		return 40 << 10 // a span of its own
	}
	return stamp * 7 % 700
}

func newNode(stamp int) *node {
	n := &node{stamp: stamp, text: "node " + strconv.Itoa(stamp), bytes: make([]byte, sizeOf(stamp)), boxed: [2]int{stamp, -stamp}}
	for i := range n.bytes {
		n.bytes[i] = byte(stamp + i)
	}
	for range stamp % 5 {
		n.parts = append(n.parts, new(stamp))
	}
	n.closure = func() int { return stamp }
	n.handle = unique.Make("handle " + strconv.Itoa(stamp%1000))
	n.self = weak.Make(n)
	if stamp%4 == 0 {
		runtime.SetFinalizer(n, func(n *node) { n.finalized = true; finalized++ })
	}
	return n
}

// stampIfWhole returns -1 if any part was freed or finalized.
func (n *node) stampIfWhole() int {
	stamp := n.stamp
	whole := !n.finalized && n.text == "node "+strconv.Itoa(stamp) && len(n.bytes) == sizeOf(stamp) && len(n.parts) == stamp%5 &&
		n.boxed == [2]int{stamp, -stamp} && n.closure() == stamp && n.self.Value() == n &&
		n.handle == unique.Make("handle "+strconv.Itoa(stamp%1000))
	for i, b := range n.bytes {
		whole = whole && b == byte(stamp+i)
	}
	for _, part := range n.parts {
		whole = whole && *part == stamp
	}
	if !whole {
		return -1
	}
	return stamp
}

var pool sync.Pool

// usePool reports whether what the pool kept, if anything, is whole.
func usePool(stamp int) bool {
	kept, _ := pool.Get().(*node)
	pool.Put(newNode(stamp))
	pool.Put(newNode(stamp + 1))
	return kept == nil || kept.stampIfWhole() >= 0
}

// An owner is an old object whose page is never written. Only the runtime's records of it point to young objects.
type owner struct {
	_ *int
	_ [3000]byte
}

var (
	owners     [slots]*owner
	weakOwners [slots]weak.Pointer[owner]
	cleanups   [slots]runtime.Cleanup
	pinners    [slots]*runtime.Pinner
	reports    = make(chan int, 2*slots)
	attached   = map[int]bool{}
)

func makeOwners() {
	for i := range owners {
		owners[i] = new(owner)
	}
}

// attach gives an owner a finalizer and a cleanup in place of its former ones. Each has a node that nothing else holds.
func attach(i, stamp int) {
	o, first, second := owners[i], newNode(stamp), newNode(stamp)
	runtime.SetFinalizer(o, nil)
	runtime.SetFinalizer(o, func(*owner) { reports <- first.stampIfWhole() })
	cleanups[i].Stop()
	cleanups[i] = runtime.AddCleanup(o, func(n *node) { reports <- n.stampIfWhole() }, second)
	if attached[i] && (weakOwners[i] != weak.Make(o) || weakOwners[i].Value() != o) {
		panic("a weak pointer has changed")
	}
	weakOwners[i], attached[i] = weak.Make(o), true
}

func togglePin(i int) {
	if pinners[i] != nil {
		pinners[i].Unpin() // this panics if the runtime has lost its record
		pinners[i] = nil
		return
	}
	pinners[i] = new(runtime.Pinner)
	pinners[i].Pin(owners[i])
}

// dropOwners is for a heap that is not frozen. It adds up the stamps that the finalizers and the cleanups find.
func dropOwners() (sum int) {
	for i := range owners {
		if pinners[i] != nil {
			togglePin(i)
		}
		owners[i] = nil
	}
	for len(reports) < 2*len(attached) {
		runtime.GC()
	}
	for len(reports) > 0 {
		sum += <-reports
	}
	return sum
}
