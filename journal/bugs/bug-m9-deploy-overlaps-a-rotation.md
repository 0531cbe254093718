# M9: a deploy that overlapped a rotation brought the replaced password back

**Found by.** A model testing releases and renewals from outside.

**Seen.** The old password was in 349 of 779 answers, for as long as the split lasted.

**Cause.** Publishing checked only that the secrets existed. It then took the stale value for the newer one.

**Fix.** That of [M2](bug-m2-older-revision-gets-a-replaced-password.md). A stale value marks no other revision. An automatic start
that a rotation overtakes is made again.

**Test.** `TestRevisionThatGetsTrafficAfterARotationDoesNotStartWithTheFormerValue`.
