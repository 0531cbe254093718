# The link model

On one machine, loopback has no latency and no shared uplink, so every way of spreading an image looks equally good.
`internal/linkmodel` puts the network back. It must need no root, carry about 8 GB in a second, and not hide what makes
real links hard: queues, slow start and silence.

All figures are from one 32-core VM, shared with other work, with `go test -bench . ./internal/linkmodel`. Each is one
run of a second or less. CPU covers both ends, the model and the kernel together, without TLS.

## How it works

- **The sender holds the bytes** in pooled blocks until they would arrive, then writes them to the real socket. Reads are
  plain reads. A 60 ms path's 37 MB in flight sit in the sender's heap, so socket buffers do not limit it.
- **A link is one atomic word** in a shared file: the time until which it is busy. Sending adds to that time on each of
  the path's two or four links, and the latest result is the departure. There is no lock for a killed process to hold.
- **Busy flows take turns.** A flow sends one turn's worth, then waits until that is within 0.8 ms of the front. The turn
  shrinks as the wait grows, so the queue stays short. A small message goes to the back of the same queue.
- **Slow start** begins at ten packets and doubles each round trip. The window halves for each idle timeout.
- **A timerfd for each connection** wakes Go's poller, whose own timers count whole milliseconds when idle.
- **The dialer's source address**, 127.77.x.y, names its node, so there is no preamble.

## What was ruled out, without being built

| Option | Why not |
|---|---|
| `tc netem` in network namespaces | needs root |
| A proxy process | two more trips through the kernel for every byte |
| Delaying at the receiver | needs framing, and a second goroutine and copy to keep draining the socket |
| Booking each link from when the one before is done | books the future: the gap before the booking is lost to other flows |
| A fixed turn for each flow | the queue grows in step with the number of flows |

## Measurements

| Set, Mbit/s | Round trip | 1 flow | 16 flows | Least / most of the 16 | CPU s/GB, 1 and 16 flows |
|---|---|---|---|---|---|
| 50 | 0.2 ms | 49.99 | 50.00 | 0.99 | 37, 72 |
| 50 | 60 ms | 49.98 | 50.00 | 0.99 | 30, 69 |
| 1,000 | 0.2 ms | 1,000 | 999.9 | 0.99 | 2.4, 14 |
| 1,000 | 60 ms | 999.5 | 999.8 | 0.99 | 2.4, 13 |
| 10,000 | 0.2 ms | 10,000 | 10,000 | 0.99 | 0.71, 1.8 |
| 10,000 | 60 ms | 9,986 | 9,997 | 0.99 | 0.85, 2.1 |

A chain of eight 10 Gbit/s links carried 79.9 Gbit/s at 1.0 CPU s/GB. Unmodelled loopback, written in 16 KiB pieces as
TLS does, costs 0.85: the model's extra copy is paid for by its larger writes.

| Round trip of 200 bytes | Median | p99 |
|---|---|---|
| 0.2 ms set, two processes | 214 µs | 288 µs |
| 10 ms set, two processes | 10.17 ms | 10.32 ms |
| 0.2 ms set, behind one bulk flow | 1.15 ms | 1.45 ms |
| 0.2 ms set, behind eight | 1.52 ms | 1.89 ms |

A lone message between two idle processes costs 46 µs of CPU. In virtual time (`flow_test.go`), the queue at 10 Gbit/s
is 1.2, 1.4, 1.8 and 2.4 ms for 1, 4, 16 and 64 flows, a 30 ms path fills after 11 round trips, and a flow held to
500 Mbit/s elsewhere leaves the rest of a shared link to its neighbour.

## Wrong guesses

**The cost is in waking, not in copying.** At first a busy flow woke once to send and once to deliver. Waking once for
both, on a 250 µs grid, took 16 flows at 10 Gbit/s from 2.5 to 1.8 CPU s/GB and the chain from 1.3 to 1.0. The price is
that a flow with more to send may deliver about a millisecond late. Its last bytes are on time.

**The host's own delay is not small.** Bytes leave early to make up for it. With 30 µs allowed, the 0.2 ms round trip
took 352 µs; with 60, 215-221; with 75, 212-221; with 90, 132-137. It is 60. Two ends in one process wake faster, and
get 148 µs.

## Where it differs from a real network

- There is no packet loss, and no header overhead. After a partition, held data flows within 5 ms, in slow start; real
  TCP would first sit out its backoff.
- What a killed node had in flight is lost, and what a paused node had in flight waits for it.
- A one-way partition lets data through towards the target for as long as it lasts. Real TCP would stall without its
  acknowledgements.
- A receiver's link is charged when bytes are sent, not when they arrive.
- Flows share equally whatever their round trips.

## Crowded flows

Flows that crowd a slow link take turns of a packet or two, and each turn was a wake-up, a write and a read. So the model's cost grew with the busy connections, and not with their bytes.
Now one timer takes the turns of a process's bulk flows, and their bytes reach the socket in lumps of 64 KiB, at most 8 ms late. A write's last bytes are on time. **This is a gain of the test bed, and none of the product.**

Sixteen flows at 1,000 Mbit/s in one process took 2.9 CPU s/GB for 3.5. In 24 nodes on ten cores, at 470 Mbit/s, a copy of 150 MB took 1.44 CPU seconds for 1.91. Each is one run.
**Wrong guess:** a tick of 750 µs, with each flow catching up in turn. The first flow then filled the link, and the slowest got a seventh of its rate.
