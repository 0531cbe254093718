package doctor

import (
	"context"
	"log/slog"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

// smallestGuest answers every request with an empty 200.
const smallestGuest = "\x00asm\x01\x00\x00\x00" +
	"\x01\x0a\x02\x60\x02\x7f\x7f\x00\x60\x01\x7f\x00" + // types: (i32, i32) and (i32)
	"\x02\x14\x01\x08forktree\x07respond\x00\x00" + // imports
	"\x03\x02\x01\x01" + // one function, of the second type
	"\x05\x03\x01\x00\x01" + // one page of memory
	"\x07\x1c\x02\x06memory\x02\x00\x0fforktree_handle\x00\x01" + // exports
	"\x0a\x0a\x01\x08\x00\x41\x00\x41\x0c\x10\x00\x0b" + // its code: respond(0, 12)
	"\x0b\x07\x01\x00\x41\x00\x0b\x01\xc8" // the status, at address 0

// instances does what a deploy does: it compiles a function in a confined
// process, takes its snapshot, clones it and has the clone answer.
func instances(ctx context.Context) Finding {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	found := "a function was warmed and cloned, and answered"
	err := warmAndClone(ctx)
	if err != nil {
		found = err.Error()
	}
	return judge("instances", err == nil, Failure, found,
		"instances need /proc, memfd_create and seccomp, and 8 GB of address space each; lift any ulimit -v, and see to the container's rules")
}

func warmAndClone(ctx context.Context) error {
	runtime, err := wasm.New(wasm.Config{Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer runtime.Close()
	_, snapshot, err := runtime.Warm(ctx, manifest.NewCloned("doctor"), []byte(smallestGuest), nil)
	if err != nil {
		return err
	}
	return snapshot.Close()
}
