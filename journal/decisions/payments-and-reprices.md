# Measuring checkouts that pay, and prices that change

The lab's checkout took one request at a time, called nobody, and could only be replaced whole. So no scenario could show what
a slow payment provider costs, or a few new prices just before a sale.

## A real payment

`payment_ms` could have been a longer sleep. But the losses that had been seen with slow providers came from the node's handling
of outbound connections, which a sleep never touches. So each checkout calls a provider, with `net/http`, `node:http` or
`java.net.http`, over kept connections.

- **No idempotency key and no retry.** A provider that merges repeated calls would hide a platform that sent one twice.
- **A failed payment scores as failed, not wrong.** It is an honest error. Every other error of the function still breaks the run.
- **Samples make a dry run, answered at once.** A sample that skipped the call would leave that path for every clone to compile.
  One that waited 60 ms would add nearly a minute to Java's 30,000 warm-up requests on 32 lanes. The price is that a deploy learns
  nothing of the wait from its samples.
- **On many machines each has its own provider,** on loopback, and their ledgers are merged with the buyers' records. One provider
  for all would add the round trips between sites to `payment_ms`. This has only been rehearsed on one machine.

The audit caught its first mistake in the lab itself. The first rehearsal of a fleet built the Go checkout without its payment code.
Every answer was right, and the run failed with "19 confirmed charges were lost".

The Go checkout on four nodes at 2,000 requests a second and a concurrency of 32, one run each, on 20 cores that other work kept
over 94% busy:

| CPU for each answer | Nodes | Instances | The harness, with the provider |
|---|---|---|---|
| No payment | 233 µs | 440 µs | 132 µs |
| `payment_ms: 60` | 365 µs | 866 µs | 185 µs |

So the provider takes about 50 µs a charge. The simulator's `call_cpu` of 500 µs is near the 560 of nodes and instances. It was
not measured for servers.

On those busy cores the median answer took 110 ms and 1.3% were lost. The same run on twelve quiet cores lost none, with 62.6 ms at
the median and 126 ms at p99, as the provider's distribution predicts. Nodes took 517 µs an answer there, and instances 1,090.

## A publish that is already warm

A server's warm-up outlasts a run, so `warmed` does it beforehand. The first plan was to begin the deploy early and hold it at the
step after its warm-up. That cannot hold two: the catalog refuses a deploy that began before another release of its function, so
the first publish would overtake the second.

Instead the lab's node keeps the warm-up of a deploy that is cancelled. A second, ordinary deploy begins once the release before
it has ended, is handed that warm-up, and waits for the event. Sealing, storing and all that follows are timed. The product has no
new hook. One cost falls in the wrong place: a later publish uploads its artifact during the run, though before its own event.

## New data is a deploy

Go's refresh hook would give the smallest patch. But servers have none, it cannot be warmed before its base is published, and it
would rebuild the heap beside the old one for `changed: 1`. So all three runtimes start afresh with other settings, which is the
harder case for whatever finds the changed bytes. Changed records are scattered, and get new random bytes and text too, not only a price.

With 1% changed, only 18% of answers of 20 lookups read a new record, so the versions read cannot tell when 99% are fresh. After a
partial change an answer also names its data version, and the oracle checks every lookup against that.

## Old answers

An answer is late if its data was replaced over 15 s before. A load generator cannot know that: under faults a publish may rightly
fail. It counts such answers aside, and the report makes them late if the publish succeeded. The 15 s run from the event, so a slow
deploy gains nothing. Nor does a failed one, since a warmed publish that fails with no fault makes the run invalid.

The product's own limit for a node that cannot get a release is longer. Simulated schedules that cut nodes off from releases
therefore leave `stale` out of their losses, and check that limit as before.

## Where set-up goes

Six nodes and a heap of 600 MB, one run each, on a machine with a load average over 40:

| Seconds | Start and build | Deploy | First instances | Coming to rest | Load | Checks and clean-up |
|---|---|---|---|---|---|---|
| Go, `--standby on` | 2.7 | 12.6 | 1.5 | 24.3 | 12.2 | 1.9 |
| Node.js, evicted | 6.5 | 66.1 | 2.1 | 1.8 | 12.2 | 2.3 |

Most of it is the product warming up and filling its standby memory. The lab adds five quiet seconds before it calls a fleet at
rest, and those stay: a run that began between two copies would measure the wrong thing. What it did waste was deploying functions
one after another. Five warm-ups now run side by side; the gain was not measured.
