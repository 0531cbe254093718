# J1301: an interrupted Go handler leaves its mutex locked, and the instance is not replaced while another path answers

Found by a model trying to break the fixes.

**How it showed.** A Go function has `timeout: 1s`, `deadline: 1s`, `grace: 1s` and `concurrency: 8`. `/buy` calls `mu.Lock()` and, with no `defer`, `mu.Unlock()`.
One request sleeps 4 s between them. A client then asks for `/` and `/buy` in turn for 40 s. All 34 purchases got 504 from the same instance, in both runs, and
`status` exited with 0. At a219218a the instance was replaced, and none of 198 failed. With `defer` none fails. It is a regression from the fix of K1.

**The promise.** A request that outlasts `timeout` costs only that request. docs/go-functions.md now advises `defer`, but this program is sound on a normal
server and on the last release, and an author cannot change a library's locks.

**Cause.** The interruption is a panic, which skips the `Unlock`. Each later handler is interrupted at `Lock`, and any answer, on any path, resets `hangsInARow`
(internal/runtime/wasm/line.go), so its limit is never reached.

**Fix.** No handler is unwound any more. It [goes on without its lane](bug-k1-hung-handler-lost-buffers.md), or its instance is replaced.

**Test.** `TestHandlersThatHangGoOnWithoutTheirLanes`, in which each late handler must run to its end.

**Cost.** With a `concurrency` of 1, a handler that hangs costs its instance again.
