# J945: a function's `hosts` took another's name under `--domain`

**How it showed.** `blog` listed `checkout.fn.example.com`, was deployed with no warning, and answered the buyers of `checkout`. So too if `checkout` came second. Found by a tester.

**Cause.** A deploy compared only manifests, and a gateway puts those before the domain.

**Fix.** A deploy is refused in both orders. A function that has such a host already keeps it.

**Test.** `TestNameUnderTheDomainBelongsToOneFunction`, which failed before.

A reviewer read that two deploys which overlap could both pass. The catalog's transaction now checks too, and that test has the case.

Another tester ran the fix on real nodes, and did not break it.
