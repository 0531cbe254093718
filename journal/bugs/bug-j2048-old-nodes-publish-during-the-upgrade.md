# J2048: nodes of 0.3 publish during the upgrade, though the changelog says that nothing is published

Found by a model testing the operator's tools from outside. With some nodes upgraded, a deploy through a node of 0.3 succeeds, and
such a node also publishes the rotation after `secret set`. Upgraded nodes refuse. No wrong answer came of it, but those starts
have none of this release's checks, and an operator may count on a freeze.

**Promise.** The changelog: "Nothing is published, renewals included, until all are new." docs/operations.md says rightly that upgraded nodes refuse.

**Cause.** `CheckFormats` of 0.3 refuses only beside members of a lower format than its own.

**Fix.** 0.3 is released, so only the sentence could change. It now says that nodes of 0.3 still publish, and not to deploy or set secrets
meanwhile. Their renewals cannot be stopped. There is no test.
