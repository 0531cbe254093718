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
heap, 26 MB for the 90% one. At first an image needed that room to be admitted, and a node with 1,400 MB could not run
three functions. Now payloads are a cache, dropped when the memory limit is reached. A seal holds the hashes of both the
packed and the plain bytes, so such a node passes the chunk on plain, and its descendants do too. That costs half as many
bytes again for this heap, where recompressing would cost 2.6 s of CPU for each child.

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

## Filling fresh memory: UFFDIO_COPY

A node that has [touched memory](touched-memory.md) ready does none of this. One 600 MB in-memory file, 64 KiB at a time, median of three:

| | 1 thread | 4 threads | CPU with 4 |
|---|---|---|---|
| `pwrite` | 247 ms | 301 ms | 1.22 s |
| stores into a shared mapping | 379 ms | 128 ms | 0.51 s |
| **`UFFDIO_COPY`** | 247 ms | 88 ms | 0.38 s |

It is also the only safe one. Where shared memory has huge pages, `pwrite` creates 2 MiB at once and a clone reads the
rest as zeros (`TestHugePagesGiveZerosAfterPwriteButNotAfterCopy`). A store would show a clone a half-written page. And
`UFFDIO_COPY` fails on a page that is already there, which is how a poisoned image is noticed. Stores are used only where no
clone relies on holes.

## Without touched memory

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
finding and clearing pages. We first thought a pool of touched memory not worth its idle cost. With sixteen real
nodes it turned out to [decide the result](touched-memory.md).

## With it

Twelve hops of the real checkout at once, with the machine full, took 23 CPU-seconds in the nodes:

| Copies in Go | Sockets | lz4 | AES-GCM | BLAKE3 | The rest |
|---|---|---|---|---|---|
| 4.6 | 3.6 | 3.4 | 3.2 | 2.0 | 6.2 |

Nothing stands out any more. Most of the copies' time goes to cold memory that must be reached anyway: the image, the arena,
and the link model's bytes in flight. Unpacking straight into the image saved one (294-334 ms for each image, against
329-369). The copies inside and around TLS come to about 1.2 s, and removing them would take a record layer of our own,
which is not worth 5%. Compression still pays at 10 Gbit/s, by this profile's arithmetic: it costs about 4 s, and half as
many bytes again would cost about 6.

## Long paths

One TCP connection carries at most its buffer in each round trip. Linux's default of 4 MB is 66 MB/s at 60 ms at best, so
eight stripes stop near 4 Gbit/s. A node raises the send buffer of its page connections where `net.core.wmem_max` permits
more than that. **This was not measured on a long path.** To fill 10 Gbit/s over 60-100 ms, set on every node:

    net.ipv4.tcp_wmem = 4096 16384 33554432
    net.ipv4.tcp_rmem = 4096 131072 33554432

A stream still takes three round trips before its first byte: TCP, TLS and the hello. None was removed. TCP Fast Open is
off for servers by default, Go's TLS has no early data, and dialling ahead needs a parent that is only chosen in the spike.
