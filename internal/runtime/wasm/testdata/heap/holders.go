package main

import (
	"reflect"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

const slots = 256

// A holder keeps a node in each slot, and is all that points to it. The node's first stamp is the slot's number.
type holder struct {
	put func(slot int, n *node)
	get func(slot int) *node
}

var holders []holder

func makeHolders() {
	holders = []holder{
		inFields[[1]uintptr](),    // whose pointers the span describes
		inFields[[150]uintptr](),  // with a header, and often across two pages
		inFields[[4200]uintptr](), // with a span of its own
		inLargeSlice(), inLargeArray(), inReflectedType(), inGlobals(), inMap(), inInterfaces(), inSyncMap(), inAtomics(),
		inChannels(), inClosures(), inGrowingSlices(), onStacks(), inTimers(), inMap(),
	}
	for _, h := range holders {
		for slot := range slots {
			h.put(slot, newNode(slot))
		}
	}
}

// rebuildHolder replaces the last one whole.
func rebuildHolder() {
	former, next := holders[len(holders)-1], inMap()
	for slot := range slots {
		next.put(slot, former.get(slot))
	}
	holders[len(holders)-1] = next
}

func at(place func(slot int) **node) holder {
	return holder{func(slot int, n *node) { *place(slot) = n }, func(slot int) *node { return *place(slot) }}
}

// A padded holds the address of each node that it had as a number, which comes to name freed memory.
type padded[Padding any] struct {
	number uintptr
	_      Padding
	node   *node
}

var freed any

func inFields[Padding any]() holder {
	objects := make([]*padded[Padding], slots)
	for i := range objects {
		objects[i] = new(padded[Padding])
		freed = &padded[Padding]{node: newNode(1)} // leaves a hole, with a pointer to freed memory in it
	}
	freed = nil
	return at(func(slot int) **node {
		if slot%2 == 0 {
			objects[slot].number = uintptr(unsafe.Pointer(objects[slot].node))
		}
		return &objects[slot].node
	})
}

func inLargeSlice() holder {
	elements := make([]padded[[333]uintptr], slots)
	return at(func(slot int) **node { return &elements[slot].node })
}

// The runtime works out where so large a type has pointers only once it needs to.
func inLargeArray() holder {
	array := new(struct{ elements [slots]padded[[511]uintptr] })
	return at(func(slot int) **node { return &array.elements[slot].node })
}

func inReflectedType() holder {
	array := reflect.New(reflect.ArrayOf(slots, reflect.TypeFor[padded[[70]uintptr]]())).Elem()
	return at(func(slot int) **node { return &array.Index(slot).Addr().Interface().(*padded[[70]uintptr]).node })
}

var globals [slots]padded[[1000]uintptr]

func inGlobals() holder { return at(func(slot int) **node { return &globals[slot].node }) }

func inMap() holder {
	m := map[int]*node{}
	return holder{func(slot int, n *node) { delete(m, slot); m[slot] = n }, func(slot int) *node { return m[slot] }}
}

func inInterfaces() holder {
	type box struct {
		_    int
		node *node
	}
	m := map[string]any{}
	return holder{
		func(slot int, n *node) { m["slot "+strconv.Itoa(slot)] = box{node: n} },
		func(slot int) *node { return m["slot "+strconv.Itoa(slot)].(box).node },
	}
}

func inSyncMap() holder {
	m := new(sync.Map)
	return holder{func(slot int, n *node) { m.Store(slot, n) }, func(slot int) *node { n, _ := m.Load(slot); return n.(*node) }}
}

func inAtomics() holder {
	pointers := make([]atomic.Pointer[node], slots)
	return holder{func(slot int, n *node) { pointers[slot].Store(n) }, func(slot int) *node { return pointers[slot].Load() }}
}

func inChannels() holder {
	channels := make([]chan *node, slots)
	for i := range channels {
		channels[i] = make(chan *node, 1+i)
		channels[i] <- nil
	}
	return holder{
		func(slot int, n *node) { <-channels[slot]; channels[slot] <- n },
		func(slot int) *node { n := <-channels[slot]; channels[slot] <- n; return n },
	}
}

func inClosures() holder {
	closures := make([]func() *node, slots)
	return holder{func(slot int, n *node) { closures[slot] = func() *node { return n } }, func(slot int) *node { return closures[slot]() }}
}

func inGrowingSlices() holder {
	lists := make([][]*node, slots)
	put := func(slot int, n *node) {
		clear(lists[slot])
		lists[slot] = append(lists[slot][:len(lists[slot])%9], n)
	}
	return holder{put, func(slot int) *node { return lists[slot][len(lists[slot])-1] }}
}

// onStacks has a goroutine for each slot, whose stack grows and shrinks.
func onStacks() holder {
	puts, gets := make([]chan *node, slots), make([]chan *node, slots)
	for i := range slots {
		puts[i], gets[i] = make(chan *node), make(chan *node)
		go func() {
			for n := <-puts[i]; ; {
				n = holdBelow(n.stamp%200, n, puts[i], gets[i])
			}
		}()
	}
	return holder{func(slot int, n *node) { puts[slot] <- n }, func(slot int) *node { return <-gets[slot] }}
}

func holdBelow(depth int, n *node, put <-chan *node, get chan<- *node) *node {
	if depth > 0 {
		return holdBelow(depth-1, n, put, get)
	}
	for {
		select {
		case next := <-put:
			return next
		case get <- n:
		}
	}
}

func inTimers() holder {
	timers, fired := make([]*time.Timer, slots), make(chan *node)
	put := func(slot int, n *node) {
		if timers[slot] != nil {
			timers[slot].Stop()
		}
		timers[slot] = time.AfterFunc(1000*time.Hour, func() { fired <- n })
	}
	return holder{put, func(slot int) *node {
		timers[slot].Reset(0)
		n := <-fired
		timers[slot].Reset(1000 * time.Hour)
		return n
	}}
}
