# G2: a worker with a ticker lost its queue at every rebirth

**How it showed.** A worker from `init` selected on its queue and a ticker, and waited for a rate limiter before each send. Of 800 confirmed
orders as few as 234 got a receipt, and nothing was counted.

**Cause.** Every timer of a goroutine that had one before the first request was background, so the limiter's pause was taken for the loop's
own.

**Fix.** A timer is background only at the place where its goroutine waited then, which is a hash of that goroutine's stack. Anywhere else
it is work. A loop that sends one item on each tick never leaves its place, so last rounds now go on, a second apart at most, while they
make new calls. Calls do not count if they repeat one from this ending, or come from a goroutine that also calls with no request, as a
reload does.

**Tests.** `TestEndingLifeEmptiesEveryLoopsQueue`, `TestLoopsThatHoldNothingDoNotHoldAnEndingLife`.

**Cost and limits.** A stack walk for each timer at a life's start and end. A loop that is silent until the first request, and then says
something new on every round, holds each life for its grace and counts as cut off. One that both reloads and drains a queue slowly gets no
further rounds if both are calls of one kind (J110).

**Second reading.** Ran about thirty background loops, many from libraries, before and after the fix. A queue was still lost, silently,
beside a reload that shared a helper function with it, ran in the same goroutine, or also used the database, since all statements counted as
one goroutine's. Loops are now told apart by goroutine and by kind of call (`TestEndingLifeEmptiesEveryLoopsQueue`,
`TestCallsToHostsAndDatabases`); J110 and J111 are what is left.

**Third reading.** Ran a loop that begins on first use or in a hook, beside a reload from the same database. It still lost its queue, which is [J192](bug-j192-statements-of-later-loops.md).
