# J1300: a Go handler that is interrupted inside `sync.Once` leaves its table empty, and the instance answers from it

Found by a model trying to break the fixes.

**How it showed.** A Go function has `timeout: 1s`, `deadline: 1s` and `grace: 1s`. Its handler calls `once.Do(load)` and prints a price from a map. `load` asks a
host, and sleeps half a second between tries. The host is down for the first request, which gets 504, and is up 3 s later. All 30 later requests got 200 with the
price 0, in both runs. At a219218a, which replaced the instance, all got 42, as they do with no outage. It is a regression from the fix of K1.

**The promise.** A Go function behaves as the same code does on a normal server, but for the listed differences, and a timeout costs only its request. The
interruption is listed, but its one piece of advice, to release locks with `defer`, does not help here.

**Cause.** `interrupt` (internal/runtime/wasm/overdue.go) has the handler panic in its sleep, and keeps the instance. `sync.Once` counts a function that panics as
done. By reading, any other change that a handler has half made when it waits stays half made too.

**Fix.** No handler is unwound any more. It [goes on without its lane](bug-k1-hung-handler-lost-buffers.md), or its instance is replaced.

**Test.** `TestHandlersThatHangGoOnWithoutTheirLanes`, in which each late handler must run to its end.

**Cost.** With a `concurrency` of 1, a handler that hangs costs its instance again.
