# Q3: a rollback soon after a rotation started replicas with the former secret

**Found by.** A model checking clients' records against the promises.

**Seen.** New replicas had the former value for 11 to 13 s.

**Cause.** The rollback came before the rotation's revision, so nothing was marked.

**Fix.** That of [M2](bug-m2-older-revision-gets-a-replaced-password.md).

**Test.** `TestRevisionThatGetsTrafficAfterARotationDoesNotStartWithTheFormerValue`.
