# F22: every clone reported what the warm-up had counted

**Showed.** With no buyer, six clones reported 24,018 views. A sample that called a host was run 2,890 times in one deploy.

**Cause.** Buffered calls were searched only for ids, and the warm-up stopped only after 2,000 requests.

**Fix, by refusal.** [The comparison with a second start](bug-f6-job-of-the-parent.md), which has had no sample, finds the count. A flush of nothing is the same in both, and passes.
A sample whose calls are not plainly reads is run once, and three times for each lane, unless `warmup_requests` asks for more. The deploy says how often.

**Test.** `TestWhatTheWarmUpCountedIsNotReportedByClones`.

**Cost.** A Java or Node.js server whose sample writes, or calls under TLS, is less warm until `warmup_requests` is set. Trial clones still run the sample some 20 times.

**Second reading.** Ran servers with Prometheus's counters and request logs, and one whose sample inserts a row; none was refused for a count. The rest was only read.
