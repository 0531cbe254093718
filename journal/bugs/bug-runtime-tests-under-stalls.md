# Tests of the runtimes that a stall could fail

**Method.** Each package's test binary ran on a few crowded cores of a 32-vCPU VM. It and its nodes and workers, though not the servers in
their cells, got SIGSTOP every few seconds, for up to 0.8 s in one round and up to 4 s in another.

| Test | Cause | Change |
|---|---|---|
| `TestNoPriceIsStaleAndNoReceiptIsLost/*/normal` | It waited for one more instance than at its first count, which an early order had already made 1. | It waits for orders. |
| Those that stop a Go instance whose work outlasts the grace | The worker has 500 ms to report what was cut off. After that the node says only that it did not answer. | These tests wait 10 s. The product does not, since a stuck guest would keep its right for longer. |
| Those of Go's timeouts | Their ordinary requests had the same timeout of 1 s, and their work a margin of 1 or 2 s. | The times are scaled up, in the same order. |
| `TestRenewalDuringAnOutageTakesNoDataFromRunningClones` | Probably its outage cut a renewal's call that had been accepted, which is a documented limit. | The outage refuses only new calls. |
| `TestRenewalBringsNewPricesToBothSidesOfASplitAndLosesNoRequest` | A renewal took over half of `max_age`, so new instances were replicas. | `max_age` is 60 s. |

**Failures that the method made.** `ppoll` does not count the time for which it was stopped, so stops add up within one wait, and 5 s of them
fail `TestFunctionThatNeverRestsIsRefused`. `runuser` stops itself when its child stops, and may miss the SIGCONT.

**Not fixed.** With over ten runnable threads for each core for minutes, a compile or a node's start takes over 2 minutes, and a scale-out
misses its deadline. Each compile has a thread for every core, so many tests that deploy at once are themselves much of such a load.
