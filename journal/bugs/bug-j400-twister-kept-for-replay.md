# J400: a twister that was kept to replay start-up's draws is renewed (closed)

**Showed.** A C++ server seeded an `mt19937` from `random_device`, kept a copy, and drew. In a clone the copy no longer gave that number. Before [J71](bug-j71-generators-with-no-agent.md)'s renewal it did.

**Cause.** Every twister whose seed a second start lacks is filled anew. That included one that a timer seeded with a constant later than the second start lived.

**Fixed in part.** A second start with fewer seeds than the parent now lives as long as that did, up to half of `warmup_timeout`, which only such a server's deploy pays for (`TestTwisterThatALateTimerSeedsWithAConstantIsLeftAlone`).
And a deploy warns of a copy that has drawn less than its original. A dead temporary can set that off too.

**No fix is possible for the rest.** `TestCopyOfATwisterReplaysWhatStartUpDrew`, the expected failure, and `TestCopyOfATwisterThatDrawsIDsDiffersInEachClone` have the same variables and the same start-up. They differ only in what a buyer's
request does with the copy: one needs its next number to be the same in all clones, and the other to differ. A refusal would turn away the second, and every `std::bind(distribution, generator)` and `live = std::mt19937(seed)`.

**Why the renewal stays.** The old bug was worse: without it every `mt19937` gave all clones the same ids, and a copy that is kept for a replay is rare.

**Second reading.** The proof was only read, and holds: the two tests' servers have the same memory. Twisters from a `seed_seq` are now renewed too, so their kept copies share this bug and its warning.

**Given up: two cases that need opposite treatment look the same.** A deploy that leaves a lagging copy as it is was built and run. The replay was then right, and two clones of the other test's server drew the same id, so it was dropped.

**Closed by replicas and the contract.** Memory is no longer patched, so the copy replays. With `clone:` the program is refused as any compiled one is, until `shared_generators` names it. The expected failure became a row of the tests in [the table](../decisions/clone-contract-generators.md).
