# X1: a summary or histogram with no `_sum` gained one

**Found by** a model checking the product against outside specifications.

**How it showed.** `/metrics/instances` showed `wait_sum 0`, so a mean read as 0.

**Cause.** The library's writer gives a sum and a count whether or not they were parsed, and a clone's baseline set them.

**Fix.** Those lines are left out, and the baseline leaves an absent total absent.

**Test.** `TestSumThatAPageLacksIsNotMadeUp`.

**Cost, and what failed.** Nothing.
