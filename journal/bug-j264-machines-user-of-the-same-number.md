# J264: a machine's user with an image's number reads its secrets (open)

**How it shows.** With `User: 65534`, the machine's own `nobody` reads `/proc/PID/root/run/secrets/db`. The same rule opens the clone's memory to it.

**Cause.** The kernel lets a user at every process with its user and group, whatever their PID and mount namespaces.

**What was tried.** A user namespace that maps each number to itself would keep the machine's users out. With cells started in one, CRIU 3.17 failed its first checkpoint. By reading, it also needs the machine's own capabilities to follow forks by userfaultfd.

Two other ways were only thought through. A process that is not dumpable becomes so again at `exec`. Running the image under another user or group would break the promise that `User` holds as it is, and programs that look themselves up.

**What it does now.** A deploy with secrets warns if its node has an account of that number. It does not see other nodes' accounts.

**Test.** `TestMachinesUserWithTheImagesNumberReadsNoSecret`, an expected failure.

**Second reading.** There is a way that was not tried: the kernel also keeps a user out of a process that has a capability which it lacks, and an ambient one outlasts `exec`. With `setpriv` and `CAP_NET_BROADCAST`, `nobody` was refused another `nobody`'s `/proc/PID/root`. It was not tried in a clone, since servers are promised to have no capabilities.
