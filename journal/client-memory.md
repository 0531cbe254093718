# What clients may hold: one budget, and the stalled go first

Version 0.1 had a bound for large bodies and a count of requests, and none for connections, headers or answers. 15,000
connections with 30 KiB of header and an unfinished body took a node from 482 to 2,423 MB. 256 requests that only announced
1 MiB filled the room for large bodies, which a small request in chunks needs too.

**Now** each connection has an account in one budget of bytes and descriptors (`gateway/budget.go`). Buffers begin at 4 KiB
and grow with what arrives, not with what is announced. When the budget is full it sheds stalled clients, by bytes held times the
share of their timeout that they have used. If that frees too little, large requests are refused, and small ones a quarter later.

`TestStalledClientsCostANodeLittleMemoryAndNoBuyer` gives one node every attack in turn, beside 300 checkouts a second. The
most that its memory had grown, in MB, with a budget of 96 MiB. The machine was shared, at a load average of 25 to 110:

| | 15,000 in a body | 15,000 in a header of 5,000 fields | 1,000 in a chunk | 600 read nothing | 15,000 idle | Checkouts lost |
|---|---|---|---|---|---|---|
| 0.1, which kept much of each attack into the next | 2,287 | 7,864 | 8,422 | 10,511 | 11,219 | 1,207 of 12,108 |
| A client is stalled from when the node began to read | 188 | 319 | 302 | 295 | 238 | 8 of 7,607 |
| only while the node is blocked on it, and the kernel agrees; collect after shedding | 188 | 328 | 337 | 233 | 280 | 0 |
| parse a header only when it is whole; return freed pages | 222 | 179 | 370 | 238 | 120 | 0 |
| count outgrown and refused buffers as garbage too | 230 | 118 | 295 | 164 | 101 | 1 of 8,360 |
| **refuse large requests while garbage waits** (three runs) | 105, 124, 80 | 94, 134, 77 | 132, 157, 131 | 133, 148, 140 | 147, 175, 145 | 0, 0, 0 |

## Wrong guesses

- That a request which has taken 20 ms to read is stalled. On a busy node it is the node that is late.
- That an unfinished header costs its text. The parser builds its fields as it goes, at many times the size.
- That the heap stays within twice what is live. An attack allocates faster than a starved collector frees.

## Hang-ups

`net/http` starts a goroutine and a read for each request, to see the client go. Here each connection is registered once with
a second epoll instance, which asks only for its end. A FIN does not say whether requests lie unread before it, and under TLS
the closing alert always does, so the gateway then reads ahead. That read cannot block. Polling the socket from a timer was not tried.

Between nodes a cancellation travels in its call's own lane, or it would arrive first and be ignored. A node that serves
a call now expects signs of life from the caller, since a machine that loses power closes nothing.

`test/cost`'s request that does nothing, at 1,100 a second, old and new in turn on a machine at a load average of 60: the nodes
spent 176, 203, 187 and 184 µs on each before the hang-ups and the budget, and 154, 197, 180 and 195 after. A forwarded call has five
allocations more, and with 64 callers took 17 µs where it took 13.

## What is left

- When idle connections alone fill the budget, the longest idle are closed, and a close can cross with a request. That is probably
  the one checkout lost above. In the first and last rows the idle attack came last, beside checkouts on new connections only.
  That hid whatever it does to buyers, so they now stay for it. Three runs with six such floods each lost none of their 44,930 checkouts.
- TLS is charged a fixed 32 KiB, and a hostile handshake can hold more.
- The kernel's receive buffers are outside the budget. Its send buffers hold 64 KiB of unsent answer each.
- A long header that is refused is not counted as demand, as its function is not known yet.
- The control and peer ports have no such budget.
