# Browsers that cost the lab less than the node

**Problem.** On 32 cores, most runs of `hard/browsers-16` [were invalid](../measurements/hard-cases-0.4.md). The generator took more CPU than the nodes, with three goroutines,
a transport and two new key pairs for each browser. [The guess](load-generator.md#browsers) that a client of our own could save little was wrong.

The test bed is 5/16 of that scenario on ten cores of a busy machine: five nodes in two sites, 3,750 requests a second, a quota of 30 and `--standby on`.

| The generator | Its µs for a request: Go | Node.js | Its lag at p99, ms | The slowest 1%, ms | Lost, % |
|---|---|---|---|---|---|
| Go's client (dec84c24) | 822, 738, 723 | 730 | 2.9 to 5.9 | 103, 73, 118, 85 | 0, 0, 0.028, 0 |
| In the loop, with package tls in a coroutine (b37a7f11) | 512, 480, 502 | 516 | 4.7 to 12 | 32, 50, 43, 96 | 0, 0, 0, 0 |
| **In the loop, with the least of TLS** (79a56edc) | 401, 329 | 357 | 2.2 to 3.5 | 33, 44, 36 | 0, 0, 0 |

The seeds are 101, 202 and 203 in Go, and 201 in Node.js with `--concurrency default`. The last row also asks for weights in HTTP/1.1, which had been 5% of the generator's time in HTTP/2.

With package tls, 41% of the generator's time was its handshakes. It cannot be told to keep its keys or to skip a signature. The price of doing without is 230 lines
that protect nothing, and are in the lab alone. They still derive every key, and check the node's Finished and each record.

**The node's work is no lighter.** Each browser offers X25519MLKEM768 in a full handshake, and writes its PROXY header, hello, Finished, greeting, each head and each body apart.
It now also names a server and asks for a ticket, as real ones do and Go's client here did not. The node keeps nothing of a client's keys, so that they repeat saves it nothing.

One loop is one core, so `bench` starts a generator for each 1,600 requests a second. On a fleet each machine has one, which can no longer spread over its cores, and so offers about 2,500 at most.

## The node

Nodes took 550 to 690 µs for a request with either generator, or about 1.8 ms for a browser, and nothing here made that less. By `perf`:

| | % |
|---|---|
| The handshake, of which the key exchange is half | 20 |
| Requests, with their function's call | 21 |
| Reading records and frames | 11 |
| Writing | 9 |
| Go's scheduler | 8 |
| Accepting and closing | 8 |
| Planning, and answering the lab's questions | 7 |
| Collecting | 3 |

The cryptography is the library's, and no part of ours has over 3%. A browser takes five writes, which is the least unless the settings wait for the first answer.
So what stands between this and nginx, which [takes two thirds](crowds.md#processor) with no post-quantum exchange and no function, is spread thin.
