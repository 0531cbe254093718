# Requests that waited for the budget's lock took the overdraft

**Seen.** `TestStalledClientsCostANodeLittleMemoryAndNoBuyer` failed once: beside 15,000 long headers, 7 of 4,197 slow buyers were lost. The five that were logged got 429 after an invited body.
`TestOneAddressCannotFillAGatewayWithStalledRequestsInHTTP2` failed once in six runs on a loaded machine.

**Cause.** A small request is refused only when the budget is a quarter overdrawn. The search for stalled clients holds the budget's lock, and if it loses its processor, others queue behind it.

- A long header was charged 64 KiB for asking, then waited for the lock, and only then was refused. About 300 such waiters fill the default overdraft with memory that nobody has.
  A buyer whose body has just arrived adds nothing, so it does not queue, and sees that peak. That fits the kind of buyer that was lost.
- A request in HTTP/2 looked at the budget, then waited for the lock, and only then was charged. So all 250 on a hog's connection could pass the same look.

**Fix.** A large request that a strained budget will refuse is not charged for asking (`Exchange.reserve`). A request in HTTP/2 is charged before it waits.

**Tests.** Both hold the lock. Without the fix, `TestLongHeadersThatWaitToBeRefusedLeaveTheOverdraftToBuyers` had 31.7 MB held of 25.2, and
`TestHogsRequestsInHTTP2CountWhileTheyWaitForTheBudget` had 200 requests admitted with 57 kB counted.

**What is not shown.** Neither cluster test failed again before the fix: 2 runs of the first and 9 of the second, on a crowded machine, some with processes paused for up to a second.
So these faults are real and fit, but are not proved to be what failed them. Each waiting connection still holds its 24 KiB, so about a thousand at once could do the same.
