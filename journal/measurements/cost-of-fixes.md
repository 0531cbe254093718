# What the fixes of the review cost

Each [bug's page](../bugs/README.md) has its own cost in availability and formats. This is their sum in speed: 1cf09d3 against 7f959a7, in turn, three runs each,
on one machine of 32 cores that ran nothing else. Figures are the median, and the range.

| | 1cf09d3 | 7f959a7 |
|---|---|---|
| `onsale-16`, lost, with standby and with the image evicted | 0 in all six | 0 in all six |
| A checkout, saturated: requests a second | 15,388 (14,772 to 15,834) | 14,160 (13,634 to 15,494) |
| the same: the node's µs for each | 115 (115 to 121) | 128 (117 to 133) |
| the same: the instance's µs | 200 (192 to 209) | 217 (197 to 225) |
| An idle member: % of a core | 1.2 (0.9 to 1.3) | 1.3 (1.2 to 1.6) |
| An idle voter | 2.1 (2.1 to 2.2) | 2.9 (2.6 to 2.9) |

A request may cost about 8% more, but the ranges overlap. An idle voter does cost more, presumably for the probes that now find a stalled one.

## With the later fixes

1cf09d3 against c04a016, in the same way. Every promise was kept in all twelve runs, and no request failed.

| Lost | 1cf09d3 | c04a016 |
|---|---|---|
| `onsale-16 --standby on` | 0 in all three | 0 in all three |
| `burst-16` | 15.5, 15.6 and 17.8% | 14.5, 16.5 and 18.2% |

The third `burst-16` of each was invalid, since the load generator fell behind. In the valid ones the median answer took 4 to 5 ms before, and 8 to 9 ms after, but the host was busier during the latter.
The checkout of these scenarios does not [collect its garbage](../bugs/bug-j60-batcher-with-no-timer.md). One with a ticker does, and with a 600 MB heap served about a third as many requests, in one run on a busy machine.

## Cloned servers

`onsale-16 --standby on`, 1cf09d3 against 6d31f46, in the same way. Every promise was kept in all twelve runs, and what was lost was refused, but for under 1% that came late.

| Lost | 1cf09d3 | 6d31f46 |
|---|---|---|
| Node.js | 23% (23 to 30) | 30% (25 to 38) |
| Java | 36% (35 to 43) | 57% (56 to 58) |

**Java loses clearly more since the fixes.** Which fix costs that was not found. Sending `Connection: close` again did not help, in one run on a busy machine.

No stall or wrong count showed behind either loss. In every run the quota of 96 was all but filled within 2 s of the ramp's start, no scale-out failed, and every second had answers.
The machine is short of processor time: over a whole run, calm seconds included, its cores were 74 to 89% busy. In a profile of the Java ramp, taken beside other work, the clones' compilers
had a quarter of all cycles, more than the nodes and the load generator together. So each clone compiles anew what its parent had compiled, or had never needed.

## All three runtimes

`onsale-16 --standby on`, 1cf09d3 against 3b68b2f, in the same way. All eighteen runs were valid, and broke no promise.

| Lost | 1cf09d3 | 3b68b2f |
|---|---|---|
| Go | 0 in all three | 0 in all three |
| Node.js | 26% (25 to 32) | 31% (30 to 48) |
| Java | 42% (34 to 48) | 54% (51 to 71) |

## The last code

1cf09d3 against 1d50ffc, in the same way, with the Go checkout. All twelve runs were valid, and broke no promise. Node.js and Java were not run again.

| Lost | 1cf09d3 | 1d50ffc |
|---|---|---|
| `onsale-16 --standby on` | 0 in all three | 0 in all three |
| `burst-16` | 12.3% (11.8 to 12.8) | 12.1% (12.0 to 14.4) |

Deploys, large fleets and separate machines were not measured. The largest cost expected there is [C8's](../bugs/bug-c8-heap-in-anothers-socket.md): an image that a server has
run from is freed and not overwritten, which earlier figures put at 770 ms against 139 for 600 MB.
