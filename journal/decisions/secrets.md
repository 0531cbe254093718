# Secrets: asked for at each use, and never before a snapshot

**Problem.** A snapshot is a heap. It is stored in the clear, copied to every node that runs the function, and kept for
rollbacks. A password read at start-up would be in all those places, and replacing it would take a cold start.

Figures are from one 32-core VM, shared with other work.

## How a function gets one

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| In the environment, at warm-up | It is then in the snapshot. |
| In the environment, put there at each clone | Go has copied its environment by then. A replaced value would wait for a rebirth, which an idle clone never has. |
| Scrub the snapshot afterwards | A value that has been parsed or encoded cannot be found. |
| **A call to the node, refused in any process that will be captured** | Chosen. |

A call takes 56 to 67 µs (medians of 1,000 calls, three runs), decryption included. That is cheap enough to make in
every request, so nothing is cached and a replaced value applies to the next one. `secret set` returns when every node
that answers has it: 37 ms on two nodes, with the program's start.

Warm-ups and refreshes are refused. A process is allowed secrets only by a flag that cloning sets, and a process with
that flag is killed if it is ever ordered to capture. With the refusal taken out, `TestSecrets` fails.

The price: the first sample request runs before the snapshot, so it cannot use a secret, and neither can a start-up
that wants to download its prices with an API key. A [database](pools.md) can be read then, since the node holds its address.

## Where they are kept

In etcd, which every node already follows, so reading one needs no round trip and outlasts an outage of etcd. The node
that takes `secret set` encrypts the value, with a key derived from the join token. The name is authenticated with it.

A key of its own, or a key service, would let it be changed apart from the token. But it would be a second thing to put
on 800 machines, and whoever has the join token can already deploy a function that prints any secret.

`TestSecrets` searches every file of a cluster for the values: logs, etcd's files, and unpacked snapshots. To show that
the search works, it must also find a value from `env` in a snapshot and in etcd's log.

## Output

A function can print what it was told. The node blots out each value that it gave to that process, also where the limit
on a line's length cuts through it. This catches a careless log line, not an encoded one.

Cloned servers got theirs [later](server-secrets.md), and stored snapshots their encryption.
