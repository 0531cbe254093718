# J1050: three voters with sound disks cannot start again once checkpoint and log together pass 1.25 GiB

Open for the memory that a start takes. Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** On three voters, deploy three servers three times each, with a `sample` body of 255,000 bytes, which is within
a manifest's limit. Repeat `forktree schedule add NAME 1 --at 2030-03-01T10:00:00Z --id tour` for each until etcd's database has
980 MiB, which takes two minutes. Then run 32 loops of that command on one function, each with its own id. Kill all nodes once
each one's checkpoint, and the log written since, pass 1,300 MiB. In the first run they had 963 MiB and 352 to 375 MiB.

Start all three. None is ready after 150 s, so nothing is served. Each logs "the state does not match its hash" of another voter,
between timeouts. 2 runs of 2. In a run with no such burst, and a checkpoint of 863 MiB, all were ready after 68 s. The machine
then had 33 GB of memory in use, against 5 GB before. This takes a rare mix: very large manifests, and many overlapping commands.

**Promise.** A confirmed release survives the death of every node at once, and the cluster returns with no operator. If embedded
etcd fills, commands are refused only for some seconds.

**Cause.** `ask` in `internal/control/catalog/voter/exchange.go` silently cuts a state at `maxStateBytes`, the quota plus 256 MiB,
so its hash fails at every try. But `keepCheckpoint` in `member.go` bounds the log at 500 entries, and not by bytes, and each
entry may hold a function's whole record, also for a transaction that loses a race. By reading, `--recover-catalog` does not help,
since `findState` fails on any answering voter's state before it looks at that flag.

**Fix.** The bound allows for eight checkpoints' worth of the largest entries, and an answer beyond it is an error that says so. The
wait for a state's first byte doubles each time that it was too short, up to 160 s.

**Tests.** `TestAnswerBeyondItsBoundIsNotCutInSilence` and `TestStateThatTakesLongToReadIsWaitedForInTheEnd`. The case was not run
again at its full size.

**Memory.** States are now sealed in parts and decoded in place, and garbage is returned after each. At a restart of all three with
100 MiB, a node's peak fell from 12.8 times that size to 6.0, in one run each. It still holds three states, and one for each voter that
asks. Fetching only the best one needs a new exchange, and was not built.
`TestRestartOfAllVotersTakesAtMostTwiceTheCatalogInMemory` is an expected failure.
