# J2044: after a rotation, `revisions` says that a revision with no `max_age` is past it

Found by a model testing the operator's tools from outside. A server has `clone: true` and a `secret_env`. After `secret set`,
`revisions` notes "past its max_age" for the revision before, which is seconds old and never expires. After a rollback the revision with
all the traffic has that note. After `snapshot` in place of the rotation there is none.

**Promise.** docs/manifest.md: the default `max_age` is `never`.

**Cause.** `printRevisions` takes `StartTime` to mean that. The node sets it whenever `ClonedAt` is false, which now includes a replaced
secret. `describeData` tells the two apart.

**Fix.** Both use one test of age. The other case has the note "replicas until it has a new snapshot". The test is
`TestOnlyARevisionThatHasExpiredIsPastItsMaxAge`.
