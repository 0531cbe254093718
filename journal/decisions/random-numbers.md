# Clones of a server draw their own random numbers

Eight clones of Express with express-session gave 50 distinct session ids in 400 requests. The cure in 0.1 was a hook that each
team had to copy. It ran after the clone's timers, reached one process of a server, and missed worker threads, `vm` contexts,
`ThreadLocalRandom` and the SHA1PRNG behind Tomcat's session ids.

## Ask before each draw, and tell nobody

These were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Give the clone other process ids, as a fork has. OpenSSL looks at that | CRIU restores the same ids, and glibc keeps thread ids in memory |
| Make `getpid` lie | gunicorn and `multiprocessing` compare it with what they saw before, and `kill` needs the truth |
| Have OpenSSL's configuration name its seed source as the generator | its generators need a parent, and a seed source refuses one |
| Send each process a signal, or wake a thread of ours, and wait for the answers | timers run meanwhile; every clone waits for every process; a worker thread has to be reached in its own loop |
| Generators keep no state, or look at a page marked `MADV_WIPEONFORK` before each draw | a few nanoseconds a draw, and the generators have to be replaced |

With the last, a clone's start has no step that can fail or be late. Snapshots left such pages out already, for the vDSO's `getrandom`.

**OpenSSL** calls `getentropy` when it first seeds itself, whether it is linked into Node.js or loaded late by Python or Ruby. The
preloaded library takes that call, finds the caller's `RAND_set_rand_method`, and gives it the kernel's generator.

**The agents' variables are set by that library,** inside the interpreter's process. Set by the node, they would be lost to every
`"start": "NODE_OPTIONS=... node server.js"`.

**Java's** generators are private to the JDK, and only their constructors know whether the program gave a seed. So seven classes are
patched as they load. A walk of the heap could have found the instances, but not that, and would pull a lazy clone's whole image in.

**Go's** `math/rand` draws from state in each of the runtime's threads, with no way in. A deploy warns if its functions are linked.
That is nearly always, since Go's own packages use them; telling who calls them would take a disassembler.

## Costs

One VM at a load average of about 45, so all are rough. From a whole image to a first answer, in ms: the median and range of 21 clones,
in turn, of the examples with small heaps.

| | `FORKTREE_RESEED=off` | as shipped |
|---|---|---|
| checkout-node | 71 (67-131) | 72 (58-129) |
| seats-python | 118 (108-129) | 120 (112-133) |
| seats-java | 196 (146-249) | 206 (165-227) |
| seats-go | 52 (46-68) | 54 (41-64) |

A JVM's cold start takes 80 ms longer. One draw, in ns, one run each:

| | without | with |
|---|---|---|
| Node.js `Math.random` | 10 | 30 |
| `randomUUID` | 260 | 2,200 |
| `randomBytes(16)` | 4,100 | 2,900 |
| Python `random.random`, also if seeded | 18 | 160 |
| Java `Math.random` | 14 | 13 |
| `ThreadLocalRandom.nextLong` | 1 | 3 |

CI runs Node.js 20, Python 3.11 and Java 17. Clones of Node.js 18 and 26 (denied io_uring, which CRIU cannot save), Python 3.9 and 3.13, a JVM from `jlink` with G1, and Ruby's OpenSSL were
tried once. CPython's own `test_random`, `test_site` and `test_tempfile` pass with the agent in 3.8, 3.9, 3.11 and 3.13. Under musl the library was
only loaded and called. Other versions of Java, and arm64, were not run.

## What went wrong

- **A locked page was not wiped.** CRIU restores such pages itself, and we wiped only those that the pager supplies. A server that locks its
  memory would have kept its parent's numbers, silently (`TestLockedPageThatForksDoNotInheritIsWipedToo`).
- The first agent for Node.js threw in a `vm` context that had been given no `Math`. A test now compares results and errors with and without it.
- Python 2 choked on the agent, which then hid the user's `sitecustomize`. Only 3.8 and later get it now.
- A test server told that it was a clone by the number of its network namespace, and once hung. The kernel uses those numbers again.

## Libraries

nanoid and uuid draw a few hundred bytes or more at once, and hand them out later. Nothing calls us before they do, and refilling any buffer that once
got random bytes would change keys. So the agent notes who drew in bulk, and the deploy warns, also if the sample request makes no id.
A list of names would have warned of nearly every server, for uuid, though its usual call is safe since version 9.

With such an id in the sample's answer, the comparison of trial clones refuses nanoid, ObjectId, uuid's version 7 and Ruby's `rand`, warns of
uuid's version 1, and passes version 4 (`TestIDsOfLibrariesDiffer`, since [they are renewed](../bugs/bug-f16-common-generators.md)). We had expected version 7 to pass, but its random
bits come from that stock.
