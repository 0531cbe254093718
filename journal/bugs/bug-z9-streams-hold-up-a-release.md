# Z9: with open streams, a release replaced nothing until its limit

**Found by.** A model doing a shop's daily work.

**Seen.** With a `stream_grace` of 10 minutes, the new revision first answered after 53 s, and 45 of 1,070 requests were refused.

**Cause.** A replacement with no spare right waited for all of `stream_grace`, and the retired instance then kept its right for as long
again. So every node reached the limit of 40 s together.

**Fix.** A release waits for a grace of up to 30 s, and 15 s for a longer one, which it could never honour. It then ends the streams of
the retired instances whose rights it needs.

That left about half of the runs failing. Retired instances on other nodes counted among those of which half must stay, so both
serving replicas stayed, and then ended together. They no longer count.

**Test.** `TestReleaseAtAFullQuotaEndsInTimeWhateverTheStreamsGrace`, `TestInstancesThatOnlyAwaitTheirStreamsMakeNoOtherStay`.

**Cost, and what is left.** Such streams end after 15 s, and not after about 45.
