# DB4: latencies were drawn above the deadline though none was late

**Found by** a model that used the dashboard in Chromium. Twenty requests of 262 ms, with a deadline of 300, gave a p99 of 509 ms in red.

**Cause.** The page spread each bucket's requests evenly over it, and that bucket reaches from 256 to 512 ms.

**Fix.** The count of late answers is exact, so it now divides the bucket that has the deadline. That p99 reads 300 ms. It is still an
estimate: finer buckets would multiply each node's history, and would only make the same mistake rarer.

**Test.** The latencies in `TestDashboardSaysOnlyWhatItWasTold`.
