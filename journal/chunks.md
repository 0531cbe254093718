# Chunks: size, codec, hash, proofs, and filling memory

A burst sends a 600 MB image to a dozen nodes at once, and each verifies it, keeps it and passes it on. So the question
was what a byte costs, and how soon a clone can use the first ones.

**Test bed:** one 32-core VM, shared with other work; real TLS; 10 Gbit/s and 0.2 ms from the link model. The heaps are
the real checkout: 642 MB of memory and 22 MB of code. The end-to-end figures are medians of three runs, taken at a load
average of 55-75, so **the bytes are exact, the times are rough, and the CPU figures are high.** CPU is the sender's and
the receiver's together, link model included. Each variant was the product with one constant or one call changed.

## Size: 64 KiB, for faults too

One node forks from a neighbour; 90% of the heap is random.

| Chunk | On the wire | Full fork: first answer | its CPU | Lazy fork: first answer | its faults |
|---|---|---|---|---|---|
| 4 KiB | 700 MB | 644 ms | 4.1 s | 138 ms | 62 |
| 16 KiB | 625 MB | 516 ms | 2.6 s | 128 ms | 55 |
| **64 KiB** | 623 MB | 512 ms | 2.3 s | 120 ms | 47 |
| 256 KiB | 619 MB | 507 ms | 2.1 s | 135 ms | 42 |

We expected small pages to win on faults. They did not. The hot memory is sent first, so what is left is lookups at
random places, about one fault each at any size. And a fault's time is mostly the queue behind bulk data, not its own
bytes: 0.26 ms on bare loopback, 1.8 ms on a full 10 Gbit/s link (`BenchmarkFaultDuringBulk`). At 4 KiB the proofs alone
add 14%. 256 KiB is as good here, but each fault would cost 1.5 ms more at 1 Gbit/s. (Every variant used the
same list of hot 64 KiB chunks, which flatters the small ones' fault counts.)

Laziness buys only the first moments: twenty requests in a row ended at 503 ms lazily and at 525 ms after a full fork.
Fetching a chunk both by fault and in bulk is rare: a node faulting without pause received 1.003-1.011 images.

## Codec: lz4, or nothing when it saves under an eighth

30% of the heap is random. The last two columns are one core's time for the whole memory, scaled from every tenth chunk.

| Codec | On the wire | Full fork: first answer | CPU a hop, 12 in a chain | Compress | Decompress |
|---|---|---|---|---|---|
| none | 669 MB | 559 ms | 2.0 s | | |
| **lz4** | 446 MB | 375 ms | 2.4 s | 2.6 s | 0.21 s |
| lz4 HC, level 1 | 430 MB | 366 ms | 1.9 s | 5.4 s | 0.24 s |
| s2 | 471 MB | 418 ms | 2.3 s | 1.7 s | 0.40 s |
| zstd, fastest (commit f236276) | 485 MB | 427 ms | 3.1 s | 3.3 s | 0.72 s |
| zstd, default | 381 MB without the code | not run | not run | 17 s | 0.81 s |

The two lz4 rows decompress alike, so the gap between their CPU figures shows the noise. On synthetic data fast zstd had
been 60% ahead of lz4; on the real heap it is behind. Default zstd would save a tenth of the wire time, for four times
the decompression on every node. HC saves 4% and doubles the compression in a deploy. With 90% random, every codec
leaves 602-607 MB of the memory, and the one-eighth rule keeps nearly all of it raw.

**The price is memory.** A relay never recompresses, so it keeps compressed payloads beside the image: 441 MB for this
heap, 26 MB for the 90% one. Raw chunks are served from the image itself. The memory limit counts both. Freeing the
payloads on a node that has stopped feeding others is not built.

## Hash: BLAKE3

CPU for 600 MB in 64 KiB pieces, from cache: SHA-256 with its instructions 0.42 s, zeebo/blake3 0.20 s,
**lukechampine/blake3 0.11 s**. A checksum would be cheaper still, but a snapshot's name has to pin its contents. We
first fed the hasher 32 KiB at a time, fearing that it would start goroutines. It does not at this size (0.110 s against
0.111 s), so that went. The hash covers the compressed payload, so nothing unverified reaches a decompressor.

## Proofs, not a table of hashes

This one was reasoned, not built both ways. A table for the checkout is 325 KB, which is too large to keep in etcd for
each function. Sent ahead of the chunks, it would take five round trips of slow start, 300 ms on a long path, before a
relay could forward anything. A Merkle proof on each chunk costs 448 bytes (0.7%), and took 1.6% of all CPU in a profile
of the benchmarks. In return any chunk from anybody verifies by itself.

## Filling memory: UFFDIO_COPY

One 600 MB in-memory file, 64 KiB at a time, median of three:

| | 1 thread | 4 threads | CPU with 4 |
|---|---|---|---|
| `pwrite` | 247 ms | 301 ms | 1.22 s |
| stores into a shared mapping | 379 ms | 128 ms | 0.51 s |
| **`UFFDIO_COPY`** | 247 ms | 88 ms | 0.38 s |

It is also the only safe one. Where shared memory has huge pages, `pwrite` creates 2 MiB at once and a clone reads the
rest as zeros (`TestHugePagesGiveZerosAfterPwriteButNotAfterCopy`). A store would show a clone a half-written page. And
`UFFDIO_COPY` fails on a page that is already there, which is how a poisoned image is noticed. Stores are used only on a
kernel without userfaultfd, where no clone starts before the image is whole.

## Where it stands

`go test ./internal/depot -run - -bench 'Spread|Load'`, 600 MB of synthetic data, 90% random, all nodes in one process,
mean of three, load average 4-9:

| | Time | CPU a hop |
|---|---|---|
| one hop, 4 stripes | 0.22 s | 1.9 s |
| one hop at 10 Gbit/s | 0.46 s | 2.0 s |
| 12 nodes, binary tree | 0.67 s | 1.5 s |
| 12 nodes, chain at 10 Gbit/s | 0.89 s | 1.8 s |
| 12 nodes, chain, no cap | 1.20 s | 2.7 s |
| one hop, 1 stripe (the first to run) | 0.96 s | 2.5 s |
| from the node's own stored copy | 0.10 s | |

Beside other work (load average about 40) the 10 Gbit/s chain took 1.06-1.12 s. One receiving goroutine for each stripe
in place of two (1.03-1.08 s), or writes of 11 chunks in place of 3 (1.10 s), made no clear difference.

The profile: creating pages 36%, AES-GCM 14%, copies in Go 14%, sockets 14%, hashing 9%. The largest part is the kernel
finding and clearing pages. This VM hands free memory back to its host, which probably explains the two slow rows; we
did not confirm it. A pool of touched memory was not built: it would cost every idle node an image's worth, and twelve
images filled as fast after 8 s of idleness (235 ms) as straight after each other (216-228 ms).
