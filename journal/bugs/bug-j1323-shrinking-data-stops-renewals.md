# J1323: data under TLS that shrinks by over a quarter stops all renewals and rotations

Found by a model trying to break the fixes.

**How it showed.** On three nodes, a server loads its list of free seats over HTTPS at start-up, and exits if that fails. Deploy
it as clones with `max_age: 30s`, and as replicas with `secret_env`. The list goes from 900 seats to 600, with status 200. Set the
secret. After 65 s the clones still offered 900 seats, and the replicas had the former secret, in both of two runs. Each attempt
fails with "came to 9068 bytes in place of 13269". With 810 seats, or at a219218a, both follow.

**The promise.** A snapshot is renewed at half of `max_age`, and a failed renewal costs only time. `docs/cloning.md` states the
rule of a quarter, but an ordinary sale meets it, no key of the manifest turns it off, and only an operator ends it.

**The cause.** `Record.WorseThan`, from the fix of K2, compares sizes with the last start that was published. That standard never
moves, however many attempts agree with each other. For replicas it is as old as the last deploy or rotation.

**Fix.** A loss of a quarter counts only if at most 2 KiB are left, and otherwise it takes nine tenths. Data that honestly shrinks so
far still needs `forktree snapshot`. Any lesser change is published if the server is
[seen to need the host](bug-k2-renewal-after-a-failed-load.md).

**Test.** `TestStartIsJudgedAgainstTheOneBefore`.
