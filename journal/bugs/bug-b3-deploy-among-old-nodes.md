# B3: half way through an upgrade, a deploy never reached old nodes, and an old node erased its settings

**How it showed.** With two of four nodes upgraded from 0.1, `deploy` exited 0 and every buyer at the old nodes got old prices. Then `schedule add`
through an old node erased the manifest's `hosts`.

**Cause.** Images do not pass between the versions, and 0.1 writes a function's record back without the fields that it does not know. The guide said not
to deploy then, and nothing enforced it.

**Fix.** A member's record says which format its version takes. A deploy or a refresh is refused while any member that is not fenced has an older one,
before the warm-up and again as it is published; the error names them. That leaves an old node that joins later. So the record of a function that
has been published with a setting which 0.1 lacks is stored as a JSON list, which older versions fail to decode, and so cannot write back. By a reading of 0.1 and of the
last development version, they then log the record and ignore it, and collect no stored copies at all.

**Cost.** No deploy, refresh or secret's republish during an upgrade, or while a dead old node is a member; development versions from before this fix count as old. An old node answers 404 for such a
function, and to go back one must delete it first. Two formats have changed, and all earlier records are read as before. A command sent through an old node is still not checked.

**Tests.** `TestPublishIsRefusedWhileAMemberRunsAnOlderVersion` and `TestOlderVersionsCannotRewriteSettingsThatTheyWouldLose` fail without the fix. The original
case, with a real 0.1, was rerun: the deploy is refused.

**Second reading.** Run with the last development version, not 0.1: a rolling upgrade under load with `hosts`, and with `schedule add`, `rollback`, `traffic` and a deploy through an old node half way, crashed no node and lost no setting; a node that was then taken back answered 404, could not change the record, and served again once upgraded. Found by reading: a secret's republish that an upgrade had refused could wait up to 15 minutes more after it. It now begins anew when the last old member has gone (`TestRotationBeginsAnewOnceTheLastOldNodeIsUpgraded`, which tests that decision alone).
