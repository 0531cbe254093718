# A Python server missed its SIGTERM, and lost what it held

**Seen.** Once in CI, in `TestNoPriceIsStaleAndNoReceiptIsLost/python/cloned`: a clone still ran 20 s after SIGTERM, and 62 receipts were lost.
The part of the log that would show why was not kept.

**Cause.** The node sent SIGTERM within microseconds of the last answer, while the server was still tidying up after that request.
`ThreadingHTTPServer`'s main thread then drops the request's `Thread`, which runs a weak reference's callback. Python runs signal
handlers there too, but ignores what they raise: "Exception ignored in WeakSet._remove ... SystemExit". The server goes on.
A supervisor's signal can meet the same fate, but ours was aimed at that moment.

**Reproduction.** The test's shop was cloned, given one or two orders and stopped, over and over, on a crowded 32-vCPU VM.

| | Stops | Missed |
|---|---|---|
| Before, on 4 cores, with up to 4 orders in flight | 3,056 | 0 |
| Before, on 18 cores | 2,838 | 2, both with that message |
| After, on 18 cores, with a wait of at most 250 ms | 9,114 | 0 |

**Wrong guesses.** A call that hangs in the relay, a lost wake-up in `rawio`, a low cgroup weight and a held lock on the warden's orders.
Reading found no fault in them, and none showed in those 15,000 stops.

**Fix.** SIGTERM waits until no thread of the server runs or waits for a core, for at most a fortieth of `grace`. The grace begins with the
signal. That costs an idle server a few milliseconds. Warm-ups and clones that never served are signalled at once, as before.
A second SIGTERM was rejected: many servers take it as an order to stop without finishing, and here it would interrupt the `finally` that saves the receipts.

**Test.** `TestSIGTERMWaitsUntilAServerHasTidiedUpAfterItsLastRequest`, whose server spends 30 ms in a finalizer after its answer.

**What was left.** A main thread that ran a finalizer for its own timer at that very moment still missed the signal: [K71](bug-k71-finalizer-swallows-sigterm.md).
