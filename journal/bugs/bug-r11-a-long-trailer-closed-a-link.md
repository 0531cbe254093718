# R11: a trailer of over 1,024 fields closed a link

**Found.** By a model testing a request's way from outside.

**How it showed.** Five other requests on the link got `node_lost`.

**Cause.** Nothing bounded the trailer before the receiving node, which took it for a broken protocol.

**Fix.** The runtime fails such an answer, and the mesh aborts only the body whose trailer it cannot read.

**Test.** `TestTrailerThatIsTooLongAbortsOnlyItsOwnBody`.
