# Generators under the contract for clones

**Problem.** A deploy guessed which generators to renew. It compared each seed with those of a second start, searched memory for
C++'s twisters, and watched where ids were made. Each guess had a program that it answered wrongly: J400's replay and J71's ids have the
same memory. And a runtime that no guess knew passed in silence, so Bun repeated `crypto.randomUUID`.

## What the programs of the known issues give

`TestReplicasShareNoRandomState` runs the first column, and `TestClonesThatFollowTheContractShareNoRandomState` the refusals and the recipes.
"Repeats" is what each issue's expected failure showed; no test asserts it.

| Issue | Program | Replicas | `clone: true` alone | Right with |
|---|---|---|---|---|
| J956 | a Node.js bundle that drew fractions ahead | right | breaks the contract: repeats | a hook that empties the stock |
| J71 | Python, with a state for `rand_r` | right | breaks the contract: repeats | a hook that seeds it |
| J71 | C++, ids from an `mt19937` | right | refused: its generators are not renewed | a hook that seeds it, and `shared_generators: [server]` |
| J400 | C++, a copy kept for a replay | right | refused, likewise | `shared_generators: [server]` |
| J935 | Python, a client's id from start-up | right | breaks the contract: repeats | a hook that makes the client |
| J939 | Python, an inbox's subject as data | right | refused as `nats-inbox` | that name in `shared_generators` |
| J939 | Go, a consumer that links franz-go's producer | right | refused as `kafka-producer` | that name in `shared_generators` |

The two refusals of J939 are still false alarms. They stay because the same trace in another program loses confirmed records.

## Decisions

**Whatever the seed.** A generator that was seeded before the checkpoint is seeded anew at its first draw in a clone. One that the clone
seeds itself is left alone, so `new Random(key)` in a request works as ever. In the parent every seed holds, so tables that start-up
builds from a constant are the same as in a replica. The price is a sequence that start-up begins and requests go on with: keep the
seed, and make the generator for each use. The notes of seeds, their caps of 32 and 256, and the second start are gone.
The simpler rule also reached three that were missed: a `SplittableRandom` that was split in the parent, Java's default algorithm with a seed, and NumPy's
`default_rng` with a list.

**A runtime is known by a symbol, and by its agent's mark.** Each process must run Node.js, Python, Java, Ruby, Perl or PHP with its renewal at work, or be
a Go program or a helper. Anything else is refused under its executable's name.

| Option | Why not |
|---|---|
| A list of runtimes to refuse | The next one passes in silence, as Bun did |
| Judge only the processes that hold the port | A worker behind nginx, or a helper behind a pipe, makes ids too |
| Judge a program by what it imports | A seed may come from `rdtsc`, the time or a file |
| Refuse helpers too | `npm start` has a shell, and most images have an init |

So helpers are a short list of names: shells, inits, nginx, Apache, and tools that pass text on. A server that is itself a script for bash would repeat `$RANDOM`.
Go passes because `crypto/rand` is safe and its own module's use of `math/rand` is refused by name. Python under `-I`, Perl under `-T`, a thread-safe
PHP and `FORKTREE_RESEED: off` used to be warned of or missed, and are refused. Ruby under `--disable=rubyopt` is still taken for renewed.

**Wrong guess.** `napi_get_node_version` stood for Node.js, but Bun and Deno export that interface too. Only Node.js exports `node::Start`.

**org.crac.** `-Dorg.crac.Core.Compat` names a package of five small classes in the agent. The callbacks run after the `before_checkpoint` hook and before the
`after_clone` hook, since they may stop the web server. One thread runs both kinds, so a lock may be held across them, and it keeps the JVM alive.

| How the node tells the JVM | Why not |
|---|---|
| HTTP | The web server is stopped |
| A signal, and an answer in `/tmp` | It needs `sun.misc.Signal`, fails under `-Xrs`, and the node would poll |
| A TCP port | It looks like a worker behind a proxy |
| An abstract Unix socket, opened at the first registration | Chosen. A clone pays one refused `connect` for each process that has none |

The real org.crac 1.3.0, 1.5.0 and its later head were built from source and run by hand on JDK 17: the order was right, and an exception failed the
deploy with its message. The tests have a stand-in. Spring was not run. Replicas have no agent, and there org.crac does nothing, as on any stock JVM.

**Snapshots of 0.2** carry their own agents. `reseed/released.go` hands those their list of seeds, and fills the twisters that their deploy found.
By hand, a C++ server with both twisters and `srand(time(0))` was published by 0.2 and cloned after an upgrade: the three clones that answered each drew their own.

The faults that showed on the way have their own pages: [Bun and Deno](../bugs/bug-bun-and-deno-taken-for-node.md), [.NET](../bugs/bug-reserved-addresses-not-restored.md),
[Go's children](../bugs/bug-pidfd-of-a-child.md) and [CPU time](../bugs/bug-cpu-time-ran-backwards.md).
