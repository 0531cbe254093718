# What the fixes of the review cost

Each [bug's page](bugs.md) has its own cost in availability and formats. This is their sum in speed: 1cf09d3 against 7f959a7, in turn, three runs each,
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

Cloned servers, deploys, large fleets and separate machines were not measured. The largest cost expected there is [C8's](bug-c8-heap-in-anothers-socket.md): an image that a server has
run from is freed and not overwritten, which earlier figures put at 770 ms against 139 for 600 MB.
