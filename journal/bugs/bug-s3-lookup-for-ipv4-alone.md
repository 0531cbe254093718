# S3: a lookup for IPv4 alone failed

**Found by** a model testing ordinary servers from outside.

**How it showed.** aiohttp with `family=AF_INET` got "Name or service not known" for an allowed host.

**Cause.** With `AI_ADDRCONFIG`, glibc takes a machine that has only 127.0.0.1 to have no IPv4.

**Fix.** Instances have [an address of their own](bug-s1-one-address-for-all-instances.md), and the parent of clones has 127.0.0.2.

**Test.** `TestLookupForIPv4AloneFindsAnAllowedHost`, in a warm-up, a clone and a replica.

**Cost, and what failed.** Nothing more.
