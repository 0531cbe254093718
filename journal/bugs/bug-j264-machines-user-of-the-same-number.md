# J264: a machine's user with an image's number reads its secrets

**How it shows.** With `User: 65534`, the machine's own `nobody` reads `/proc/PID/root/run/secrets/db`. The same rule opens the clone's memory to it.

**Cause.** The kernel lets a user at every process with its user and group, whatever their PID and mount namespaces.

**What was tried.** A user namespace that maps each number to itself would keep the machine's users out. With cells started in one, CRIU 3.17 failed its first checkpoint. By reading, it also needs the machine's own capabilities to follow forks by userfaultfd.

Two other ways were only thought through. A process that is not dumpable becomes so again at `exec`. Running the image under another user or group would break the promise that `User` holds as it is, and programs that look themselves up.

**What it does now.** A deploy with secrets warns if its node has an account of that number. It does not see other nodes' accounts.

**Test.** `TestMachinesUserWithTheImagesNumberReadsNoSecret`, an expected failure.

**Second reading.** There is a way that was not tried: the kernel also keeps a user out of a process that has a capability which it lacks, and an ambient one outlasts `exec`. With `setpriv` and `CAP_NET_BROADCAST`, `nobody` was refused another `nobody`'s `/proc/PID/root`. It was not tried in a clone, since servers are promised to have no capabilities.

**Closed: for replicas by construction, and for clones by a refusal.** Only CRIU stood against the user namespace. A replica that runs as its image's `User` is started in one that maps each number to itself, and `nobody` is then refused its
`root`, `environ` and `maps` under `/proc`. The warden stays outside, so mounts are made as before.

For clones the ambient capability was not tried, since servers are promised to have none. A cloned image with secrets records its `User`. The deploy is refused if its node has an
account of that number, and any other node that has one is unfit. That turns away common images, since 1000 and 65534 are on most machines: our own Express test image needed another number.

Not covered: a revision that release 0.2 published, which records no user and must go on serving; a cloned image with no secrets; and signals, which such an account can still send.
`TestMachinesUserWithTheImagesNumberReadsNoSecret` asserts both halves, and `TestMachinesOtherUsersReadNoSecretOfAnImage` the other node.
