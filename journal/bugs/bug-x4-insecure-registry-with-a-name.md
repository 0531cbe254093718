# X4: `insecure_registries` did nothing for a host name

**Found by** a model checking the product against outside specifications.

**How it showed.** Four deploys of four failed with "server gave HTTP response to HTTPS client".

**Cause.** The library tries HTTP only for private addresses, unless the reference is parsed as insecure.

**Fix.** A registry that is listed, or on loopback, is parsed so.

**Test.** `TestRegistryThatIsExcusedIsAskedWithoutTLSAtAnyAddress`.

**Cost, and what failed.** Nothing.
