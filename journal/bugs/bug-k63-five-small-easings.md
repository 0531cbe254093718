# K63: five small easings

**Found by** a model that read the tests which had been eased after failures.

A model that had not written them judged each.

| Test | Verdict |
|---|---|
| `TestCheckoutGetsRoomThatAReportHasFilled` | **Put back.** A report takes 1 s again, which is below what counts as slow to end. Its three cases passed four times of four, on four shared cores. |
| `TestScalesInToMinAndToZeroAndBackUnderCurlAndWrk` | Stays. The new revision is promised once `forktree deploy` has returned. The test had left out that command's wait. |
| `TestDiskCachesServeWhenNoMemoryAndNoStoredCopyIsLeft` | Stays. Buyers must still lose nothing before the wait, which adds that two stored copies are made again. A repair is not promised within a hundred requests. |
| `TestNodeJoinsACatalogOfAnySizeThatEtcdTook` | Stays. The 52 writes are its set-up. The catalog's size, the join and its time are the same. |
| `TestTwiceTheLoadThatTheCoresCanServeCostsFewAnswers` | Stays. A tie on the fake clock gave some jobs a millisecond of a core from before they began. Without that the machine is no faster, and the load and both bounds are the same. |
