# Tests that changed for 0.4

A model that had written none of the changes read every change to an existing test, to the checker and to the checkout examples, from
cba8b605 to 2f6ffca4. It ran none of them. It found no limit, seed or workload of a fault test eased.

## Weaker, and not explained by the product

| Test | What it no longer catches |
|---|---|
| Those of `echo_test.go`, in runtime/process | They ran Node.js, Jetty and Tomcat with `FORKTREE_KEEP_ALIVE: on`, and now run the default. Since this reading, the tests of late writes and of answers by hand run both ways (990d06d2). The others, and so Tomcat, run only the default. |
| `TestSuspectThatOthersReachHidesNoDeadNode` | It checks that the suspects do not explain the missing rights, but not that all holders are then probed. That check has since been put back. |

## They ask for something else, since the product changed

| Test | What changed | Verdict |
|---|---|---|
| Those of hung Go handlers | [The first hang no longer ends an instance](../decisions/hung-handler-alone.md). Three tests hang two handlers, one stops its instance itself, and `TestBadGuestCostsOneRequestAndOneInstance` lost its row for a sleep. | As strict about the work: receipts are still due just after the handler is given up. They allow the only lane to be taken for one more `grace`, as the manual now says. An expected failure became an assertion, and a spin is the new one. |
| Those of hidden requests | [Such a server now gets no such body](../bugs/bug-k47-a-request-hidden-in-a-body.md). | Stricter about what runs. A handler that would read the body properly used to get it, and its request now fails. The changelog says so. |
| Those of J1880 | [Replicas without their data are refused or replaced](../decisions/starts-during-an-outage.md). | Stricter. Two excuses are gone, and the expected failure is narrower. |
| Those of late writes and answers by hand | [Receipts](../decisions/receipts.md) | Stricter: the next buyer may no longer get a 502. Some wait for a receipt before they count connections. |
| `TestBackupHoldsEveryKeptRevision` | It follows the manual's recipe, and deletes the function meanwhile. | Stricter. |

## The lab's own rules

| Rule | Verdict |
|---|---|
| Silence shorter than promise 3 allows is unchecked, and not a violation. | Weaker, and right: the promise had not been broken yet. The run is invalid, so it cannot pass. Only a fleet's merge sets that time; `bench`, the soak and the fault tests still count any silence. |
| A stopped node is no place for a second site's copy. | Weaker, and right: promise 1 asks for a second site only if one can be reached. Two copies are still needed, and a new row shows that a stop excuses no silence. |
| In `TestOutages`, a frozen site's buyers go to another site. | As strict. But this is the lab's client, so **figures for a frozen site are better than earlier ones for a reason outside the product**. |

## Removed with their code

Three tests of 0.2's protocols, beside which no node starts. Three of the cork and the rewriter in front of net/http's HTTP/2, which
[the gateway's own server](../decisions/one-http2.md) replaced; the test of a trailer that crosses a reset stays. `BenchmarkRound`
replaces `BenchmarkControlTraffic`.

## As strict as before

- The gateway's tests of slow clients and hogs changed only in names and types. Those of `test/bots` that fill a gateway set
  `--client-memory-mb`, which turns the default's allowance for connections off.
- No existing test of the simulator changed, and no test that awaits a scale-in. `TestCrowdedFleetsComeToAFairRest` passes its 30 seeds
  by chance: of 200 seeds, 8 failed in a separate run, and 4 at c03f4e22.
- `TestWithImagesOnDemand` became 29 tests named `TestOnDemand…`, which run the same 29 without standby.
- Four test servers now say `concurrency: 1`, which is what they had.
- The checkout examples gained `COMPUTE_MS`. At its default of 0 they do the same work.
- The tests of the router, the mesh and the images follow renamed calls, with the same values.
- Most tests now run in a process with two cores, so fewer of their goroutines run at the same instant than before.

## The promises

`docs/promises.md` did not change. The threat model gives up one thing: a leaked join token can now also pose as the shop to a client
that resumes a TLS session.
