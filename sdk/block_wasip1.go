package sdk

import (
	"runtime"
	"structs"
	"time"
	"unsafe"

	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// clockSubscription is WASI's subscription, as laid out for a relative timeout.
type clockSubscription struct {
	_       structs.HostLayout
	_       [16]byte // the caller's own number, and a tag of 0 for a clock
	clock   uint32
	timeout uint64   // nanoseconds
	_       [16]byte // precision and flags
}

//go:wasmimport wasi_snapshot_preview1 poll_oneoff
func poll(subscriptions, events unsafe.Pointer, count uint32, happened unsafe.Pointer) uint32

// The arguments of poll would otherwise be allocated for each call.
var wait struct {
	subscription clockSubscription
	event        [4]uint64
	happened     uint32
}

func block(d time.Duration) {
	if host.Lanes() > 1 {
		time.Sleep(d)
		return
	}
	const monotonic = 1
	wait.subscription = clockSubscription{clock: monotonic, timeout: uint64(max(d, 0))}
	poll(unsafe.Pointer(&wait.subscription), unsafe.Pointer(&wait.event), 1, unsafe.Pointer(&wait.happened))
	if next := goruntime.NextTimer(); next != goruntime.Never && next <= goruntime.Now() {
		runtime.Gosched() // so that the caller sees a deadline that has passed
	}
}
