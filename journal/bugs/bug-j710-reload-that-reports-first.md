# J710: a daily reload that reports before it stores keeps old data (closed)

**How it showed.** Found by the developer who worked on [J660](bug-j660-daily-job-that-exits.md). A daily loop read new prices, posted a report, and stored them only if that had worked. A day after the deploy, a new life served the deploy's prices.

**Cause.** [J62](bug-j62-daily-job-on-a-ticker.md)'s second fix fails a daily loop's write that start-up did not make, and the loop gives up its round.

**Why it is open.** Up to that write, the loop makes the same calls as a job that reads what is due and posts a refund. To send the write repeats the refund in every instance. To fail the start stops every function with such a job.
To pretend that it was sent lets a job mark an unpaid refund as done. To hold it was tried for J660, and also leaves the rest of the round undone. The refusal is logged, and `repeating_jobs` lifts it.

**Test.** `TestDailyReloadThatReportsBeforeItStoresHasNewData`, an expected failure.

J62's later fix guards batches and logins too, and so brings this to more programs. It was kept, since a refund in every instance is no better, and a job is likelier than such a reload.

**Given up,** after an attempt that failed. Answering the refused write with an empty 200 was built and run. It cured the expected failure. But a job that notes a refund as done once its post has succeeded then told a client so, with no post sent.
That the reload and such a job make the same calls up to that write is an argument, from the two programs in `jobs_test.go`.

**Since replicas became the default.** No call is withheld. It is right in replicas and in clones.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
