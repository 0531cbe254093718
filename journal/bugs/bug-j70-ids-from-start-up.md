# J70: clones share an id from start-up that only buyers' requests use

**Showed.** A server named the owner of its locks by a UUID from start-up, and its sample took no lock. The deploy passed. See [F2](bug-f2-owner-of-a-lock.md).

**Cause.** A deploy compared only what the sample sends without TLS.

**Fix, by refusal.** In a parent that may call hosts, the agents of Node.js, Python, Java and Ruby note where the program's own code makes an id. One that was made once, before the server was ready, is looked for
in the last trial clone, among the objects that can still be reached. If it is there after the hook, the deploy is refused with its line and name. A server with no `allow_hosts` is not looked at.

Comparing the memory of two cold starts does not work; see below. They differ in every address, key and piece of garbage.
The agents know both that a value is random and that it is kept, and need no second start.

**Tests.** `TestOwnerThatOnlyBuyersRequestsUseDiffersInEachClone`, and `TestIDThatStartUpMakesAndKeepsIsRefusedByItsName`. In that, each language also has a server that must pass, with ids for a call of start-up, for rows and for requests.

By hand, Flask under gunicorn with and without `--preload`, and Node.js with a million objects. The first showed a secret's name that was not read, and the second that a search of the heap can outgrow `memory_limit_mb`, which with a hook now only warns.
A case of `TestDeployRefusesWhatClonesWouldGetWrong` was refused for a login's token, so one that the parent sends in `Authorization` is let through.

**Cost.** An id that labels an instance for another host needs a line in the manifest: under TLS nothing tells that from an owner. Names decide two things, and are a guess: a secret or a version is let through, and the host's name counts only for an owner or a worker.
A parent takes up to some 2,000 stack traces. Only where there is such an id, `ready` is asked a few times more and a trial clone searches its heap.

**Still open.** Ids that libraries make, unless they are named for locks: most that keep one use it for traces or sessions, and refusing those would turn away ordinary servers. The same goes for several that one loop makes, which look like those of rows. Those of Go, of nanoid and of a first request
are found only under an owner's name, and in Go only in a package's variable. An id that only goes into answers is let through, also as the prefix of a counter that the sample does not show. `TestOwnerThatALibraryMakesDiffersInEachClone` is the expected failure.

**Second reading.** Run: Flask, Django and Express servers and one in each language, with ids that are only logged, shown or compared, a cache buster, a boundary and a secret in Java, were all refused, and an owner named `BOOT_ID` passed.
What leaves for a host is no evidence, since the sample takes no lock, so the package `uses` now follows an id through the server's source, and Java's fields are named from class files (`TestIDThatIsOnlyLoggedOrShownIsLetThrough`, `TestIDThatIsUsedAsAnOwnerIsRefusedWhateverItsName`).
Owners from a first request, from nanoid and in a Go variable are now refused (`TestOwnerThatTheFirstRequestMakesIsRefused`, `TestOwnerFromNanoidIsRefused`, `TestOwnerInAGoServersVariableIsRefused`); Tomcat and Rails were not run.

**Third reading.** Run: some 170,000 random sources, each read as all four languages, caused no panic in `uses`, and hostile files of 250 KB took up to 3.5 s each, so the 8 MB that it reads could cost a deploy minutes of one core.
By reading, it opens no file and follows no link, since it takes the archive's or the image's contents. Owners in Go and from nanoid were not tried.

**Libraries, Perl, PHP and Go's fields.** The four agents now also note an id that a library makes, if its package, file or class is named for locks (`TestOwnerThatALibraryForLocksMakesIsRefused`, which has harmless servers too; its libraries are imitations).
For Perl and PHP a deploy reads the top level of the script that a lasting process runs (`TestOwnerAtTheTopOfAPerlOrPHPScriptIsRefused`). Both go by names, and so are guesses; `repeating_ids` excuses each.

For all else, a comparison of two starts' memory was written and run: UUIDs that differ, and to which some word points. It found an owner in a Go program's field, in PHP and in Perl. In all three it also found the dead request id of a harmless start-up,
in Go after two collections, so it was not kept. A library's kept id that is a trace's or a session's in one server, and a lock's owner in another, differs only in what a buyer's request sends. The expected failure now has a library with another name.

**Fourth reading.** Run with the real redlock 4 and 5, redis-semaphore, async-lock, async-mutex, proper-lockfile, redis-py's `Lock`, filelock, fasteners, portalocker and lockfile: a lock that start-up takes and releases deploys, and a kept `Mutex` of redis-semaphore is rightly refused.
So is a released lock of redlock's that stays in a global, which no heap search tells from a leader's. Six harmless lines of Perl and PHP were taken for owners, such as `$leaseSeconds` with jitter and `$config['hostname']`, and no longer are (`TestOnlyAnOwnerThatAScriptMakesOnceCounts`).

**Third reading,** of the libraries for locks. Run with an imitation: the released lock in a global is refused, and is now the known issue [J650](bug-j650-released-lock-is-refused.md). The scripts' owners were not tried.

**Given up, after an attempt that failed.** The agents of Node.js and Python were changed to note every library's ids, and run. That refused the expected failure's server, and also harmless ones with the real node-cron 4, for a task's id,
and with OpenTelemetry's `service.instance.id`. It was dropped: such an id and an owner are made and kept alike. For Go's fields the attempt that failed is the comparison of memory above.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` nothing looks for such an id any more, and clones share it unless the `after_clone` hook makes it. That is the author's part of the contract.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
