# J979: a Node.js clone aborted at its first `fetch` on processors with protection keys

**How it showed.** The tester who made the last check saw the reproduction of F12 fail with 502, also on older code. The clone said "Commit wasm code space Allocation failed".

**Cause.** Node.js 20 takes a memory protection key as it starts, and uses it when it compiles WebAssembly, as its `fetch` does. A restored process presumably has no such key.

**Fix.** To a server, `pkey_alloc` seems not to exist, so it does as on a processor without them.

**Test.** `TestFunctionHasNoKeyringAndNoNamespacesOfItsOwn` has that call, and failed before.

**Cost.** V8 guards its compiled code without keys. A snapshot from before needs a new deploy.

**Second reading.** On such a processor F12's and F1's reproductions now pass, and a tester's Node.js and Java servers each gave 300 right answers of 300.
