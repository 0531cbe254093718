# X5: a registry could not name its token service or store by a private address

**Found by** a model testing against outside specifications.

**How it showed.** A registry on 10.9.0.1 had its token service on another port, or its layers on 10.9.0.2. Both deploys failed, and
both passed with names for the same addresses.

**Cause.** go-containerregistry refuses such addresses in a challenge or a redirect, and has no setting for it. It does not look at
where a name leads.

**Fix.** The node's transport gives each private address a stand-in name for the length of a pull. The node's own guards still judge
the true address: no plain HTTP unless the manifest lists the host, and no metadata service or metrics port. Loopback and link-local
addresses get no stand-in.

**Test.** `TestRegistryMayNameItsTokenServiceAndStoreByPrivateAddresses`, which fails without the fix. It also shows that the store
gets no login, and that an unlisted host gets no plain HTTP.

**Cost, and what failed.** An error may show an address with `.invalid` after it.
