# What a copy costs

**The problem.** On one machine, copies and requests share the cores. In `burst-16` each of fourteen copies of 626 MB took 2.8 CPU seconds,
where a bare hop with the same cipher and hash takes 0.9. A profile of all nodes over the burst's first two seconds, on a 32-vCPU EPYC with no AVX-512:

| System calls, requests' too | AES-GCM | Copies in Go | BLAKE3 | Futexes | All |
|---|---|---|---|---|---|
| 8.3 s | 6.9 | 5.6 | 4.2 | 1.6 | 41.6 |

**The roofline** is six passes over the bytes: encrypt, into the socket, out of it, decrypt, hash, and into the image. There were thirteen.

## What was built

**Test bed:** eight real nodes with next to no requests, on 20 cores of a busy Xeon virtual machine, under `perf`. One run each, of six copies.

| CPU seconds a copy | Before (ef658045) | Records of our own (51d75b26) |
|---|---|---|
| AES-GCM | 0.35 | 0.22, which now includes reading the image from memory |
| Copies in Go | 0.50 | 0.25 |
| BLAKE3 | 0.21 | 0.21 |
| All, by the report | **2.78** | **1.87** |

The samples of `perf` fell by only a fifth, so the report's third may flatter it. Under load on the EPYC, `burst-16` went from 2.81, in a run that was
being profiled, to 2.34.

- **Records of our own.** TLS still makes the handshake, and carries what the child says. The parent's bytes go in records that hold a whole chunk, under an exported
  key. They are encrypted straight from the image, and decrypted straight into the buffer that is hashed. By itself that is the second row.
- **AES-GCM on 256-bit vectors, which lost** (51d75b26, removed in 1029cc39). Go's uses 128 bits. Ours sealed 5.5 GB/s where Go's seals 2.8, and gave the same bytes. By itself
  that is the first row. It was too little for hand-written assembly that guards every snapshot's secrets. **The figures on this page include it.**
- **The link model takes a batch without copying it** (0e464a58). That copy was 0.11 s. It is a gain for one machine only.
- **A window is refilled in eight lots,** where each run of four chunks had a packet of its own. And the model's sockets use Reno, since BBR paced again what the model had paced.
  Neither was measured by itself.
- **A peer's stream has receivers in proportion to its share.** In `stadium-20` a lone copy took 0.63 to 0.69 s, and a pair 1.0 to 1.4, even with three holders.
  Half of a pair's image went through one goroutine. Afterwards a pair with one holder took 0.57 s, on twelve quiet cores of the Xeon.

## What was not

| Option | Why not |
|---|---|
| AES-CTR, leaving integrity to the chunk's hash | Go's ran at 2.6 GB/s, against 1.4 to 2.1 for its GCM in the same run |
| ChaCha20-Poly1305 | 0.8 GB/s in that run |
| AEGIS | No Go module for it was to be had, so it was not measured |
| TLS in the kernel | The test bed's kernel has none |
| Decrypting straight into the image | It would save about 0.13 s, and put unverified bytes where clones map |
| Trusting the cipher's tag, and not hashing | A chunk must prove itself, whoever sent it |

The sockets (0.40 s), the hash and the cipher are now most of what is left. The bare hop's 0.9 s is missed.
