# Only a server's hot chunks in memory

**Problem.** Requests touch under half of a small server's chunks. Standby memory might so hold two or three servers where it holds one.

**The trial** is `BenchmarkHotChunks` of 6cfe4edd, which 64780da3 removed. It starts one real clone of the Java checkout, from a container
image, while a disk cache of 1,000 MB/s supplies what memory lacks. The hot chunks are those that an earlier clone touched in 2,000 requests.
Twelve cores of a Xeon virtual machine; milliseconds to the first answer and to the 200th, means of five.

| In memory | 16 MB of data: 367 MB, 36% hot | 400 MB of data: 784 MB, 67% hot |
|---|---|---|
| All | 150, 327 | 178, 349 |
| The hot chunks | 197, 357 | 210, 386 |
| Nothing; the clone starts during the load | 254, 438 | 337, 796 |
| Nothing; it starts after the load | 393, 571 | 731, 905 |

The memory of one whole image holds the hot chunks of 2.8 of the first kind, or 1.5 of the second. Compare those with one whole image and
lazy loads for the rest: the mean time to the 200th answer is 357 against 398 ms, and 386 against 498. But a whole image can have a frozen
spare, which saves about 115 ms. That makes it 357 against 357, and 386 against 421.

**Not kept.** That is a tie, with a hot set that knew the traffic; a deploy knows only its sample. Every function that rises would need a
load, where now the most wanted need none. And their clones would stay on small pages. The planner's side was never built.

**What was kept** is the third row. We had allowed lazy clones only during loads of over 0.6 s, and now allow them during any.
