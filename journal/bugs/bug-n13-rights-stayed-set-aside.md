# N13: rights stayed set aside after the quota was raised again

**Found by** a model testing the planners from outside.

**How it showed.** After `set --quota 2` and `set --quota 12`, ten rights were unusable for as long as streams stayed open.

**Cause.** A gift waited for its instances to end, and nothing withdrew it.

**Fix.** A gift that has never been sent is withdrawn once the ledger would refuse it. Its instances go back into service. One that
has been sent is still repeated until its outcome is certain, so the quota holds.

**Tests.** `TestRaisedQuotaTakesBackTheRightsThatWaitForStreams`.

Since R17's fix, `set --quota 2` waits out `stream_grace`, so the first steps no longer end in time. With that command interrupted after
35 s, the rest of them give the right result.
