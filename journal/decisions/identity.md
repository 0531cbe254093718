# Identity: one token, no issuer

**Problem.** 800 machines start together, each with a binary and one secret, and must speak mutual TLS for
everything, etcd included. They may have empty disks and wrong clocks, and etcd may be down.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| An issuer signs a request from each node | It must be up before anything can talk, and it needs a store, which needs TLS. |
| One shared certificate | A node could not tell which peer it had reached. |
| Short-lived certificates | A clock that jumps would cut its node off. |
| **Derive the authority from the token; each node signs its own certificate** | Chosen. |

HKDF turns the join token into an Ed25519 authority. At each start a node makes a key and signs a certificate with its
name. Neither touches the disk, and dates are not checked. A dialler checks the name that it expects.

The API token holds a secret derived from the join token, and a pin of the control API's key. Its holder can verify a
node at any address, but can neither join nor pose as a node. That key is P-256, because browsers refuse Ed25519; a
browser still warns that it is self-signed.

## Consequences

- Whoever has the join token can act as any node, and so read every snapshot. Every node has it. Names guard against
  wrong addresses, not against a node that has been broken into.
- Nothing can be revoked. Removing a node does not lock it out. Changing the token means restarting every node at
  once, as there is no period with two tokens.
- Guesses at the token can be tested offline, so tokens under 24 characters are refused. A generated one has 160 bits.
- Key exchange is X25519 alone, not Go's post-quantum hybrid, to keep handshakes small.
- At most 1,024 handshakes run at once, for 5 s each. That bounds memory, but a stranger who can reach the peer port
  can delay others' new connections. Keep the port off the internet.

## Cost

One 32-core VM, shared with other work and overloaded by it (load average about 70); loopback;
`go test -bench . ./internal/transport`. A connection with its handshake took 1.1-1.2 ms.

| One stream, 256 KiB writes; ranges of three runs | First set | Second | Third |
|---|---|---|---|
| Go's TLS as it is: a system call for each 16 KiB | 1.67-1.80 GB/s | 1.56-1.57 | 1.19-1.43 |
| Records batched, one write for each 256 KiB | 1.90-1.96 | 1.22-1.49 | 1.17-1.50 |
| Batched, and 256 KiB read ahead | 1.77-1.87 | 1.04-1.18 | 1.43-1.52 |

We expected batching to win clearly. Here it cannot be told from noise: all three took 1.2-1.7 CPU-seconds for a GB,
both ends together. It stays because it makes a sixteenth of the writes, which should matter where a write costs more
than on loopback. That has not been measured.
