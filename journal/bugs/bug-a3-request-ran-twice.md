# A3: a request ran twice in code that is not idempotent

**How it showed.** Around a rollback or a deploy, or at a node that had lost etcd, an instance of a revision with `idempotent: false` died
with a request in hand. The request ran again: two charges, and a 200.

**Cause.** The entry node asked its own newest manifest, after the failure.

**Fix.** A request is marked repeatable before it runs, or not at all, and only an instance whose own revision is idempotent takes a marked one
(`Pool.RunIdempotent`). The mark travels with a hand-over, so it holds even when the other node is lost and can report nothing. If the revision declines,
a request that has not run goes again unmarked, and one that has gets its first error. The entry's manifest only says whether to try the mark.

**Tests.** `TestWhatARevisionThatIsNotIdempotentRanIsNotRunAgain`, `TestARevisionThatIsNotIdempotentTakesNoRerun`,
`TestALostRequestIsRunAgainOnlyIfItsNodeHeldItToIdempotentCode`. The cases that first showed it were run again on real nodes, and passed.

**On real nodes.** `TestEveryRequestIsAnsweredAndRunsOnceThroughFaultsAndReleases` records each execution and each answer, in both runtimes, through killed and frozen instances, SIGTERMs, and releases to `idempotent` and back.
In its first run 5,677 requests were all answered, only idempotent revisions ran any again (five), and every instance that a status counted sold afterwards.

**Cost.** One bit in the first byte of both messages between gateways, and one more outcome. While the entry believes in `idempotent` and an instance does not, a request
may queue twice. An older node refuses a marked call, which then goes again unmarked; that was tested against a stand-in, not an old binary. As an entry node it keeps the bug.

**Second reading.** Ran 500 requests for an idempotent function through a new entry node to real nodes of 1cf09d3, and all were answered. The reruns themselves were read, and their tests run; nothing was found.
