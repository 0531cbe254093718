# Copies overflowed a slow link's queue

**How it showed.** Where copies filled links of 100 Mbit/s with queues of 30 ms, about 1% of forwarded requests ended as 502 `node_lost`, and parents were
called frozen thousands of times.

**Cause.** A node pulls on some twenty connections for each image. Each could have 512 KiB on its way, and the queue held about that much in all. So it stayed full,
and dropped everybody's packets. A connection that waits to send one again is silent for 200 ms or more.

**Fix.** A node deals out receive windows from its link's measured rate, so that all its streams together queue about 15 ms (`transport/intake.go`).
`TestStreamsTogetherFitInASlowLinksQueue` fails without it. Any bytes now count as a sign of life, even part of a record.

`BenchmarkCallsBesideCopies`, with 32 streams through such a queue in a network namespace, under BBR, for about 7 s. One run each:

| | Mbit/s | A small call: mean, worst | Silences of over 200 ms |
|---|---|---|---|
| Before | 95 | 76, 354 ms | 303 |
| `TCP_WINDOW_CLAMP` alone | 95 | 74, 80 ms | 265 |
| **and `SO_RCVBUF`** | 94 | 25, 55 ms | 5 |

The clamp alone was the wrong guess. The kernel seems to set it again from the buffer's size.

**Left open.** **The run that showed the 502s still had 295** at 44821816, at a load average of up to 569, where the windows were probably never narrowed. They were not traced.
 A node that is alone in its site measures no rate, and a test on cores that are nine tenths busy is not used. On a long path each stream may still fill the link by
itself, and nothing is dealt out for a site's link.
