# K52: the renewal test allowed a renewal twice the time

**Found by** a model that read the tests which had been eased after failures.

**How it showed.** 2f746aa6 raised `max_age` from 30 s to 60 s.

**Cause.** The test had failed while its nodes were [stopped every few seconds](bug-runtime-tests-under-stalls.md). A renewal then
outlasted the age, and new instances were replicas, as documented.

**Fix.** `max_age` is 30 s again. The system needed no change.

**Test.** `TestRenewalBringsNewPricesToBothSidesOfASplitAndLosesNoRequest` passed four times of four in both runtimes, on four cores.
It was not run under those stops again.
