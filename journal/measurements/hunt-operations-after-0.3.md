# The operator's tools, tested after 0.3

A model tested a219218a from outside, with unchanged nodes as processes in one network namespace, on three shared cores. Its finds are
the bugs from J1040 on. Each item below is one run, unless it says otherwise.

## What held

- **Lost unsynced writes.** Five nodes each had an ext4 file system, which was shut down without flushing its journal. That was done 34
  times in 205 s, in most rounds to all five at once, beside about 1,000 confirmed commands, of which 109 were deploys. No confirmed
  deploy, secret, window, priority or revocation was found lost, and `status` passed after each round.
- **A rolling upgrade from c10dbb62 under load.** Four nodes ran a cloned server behind a balancer that heeded `/readyz`. About 2,700
  requests were all right. They had bodies of up to 900 kB, chunks in both directions, a secret, `HEAD` and 304. Event streams got
  501 through nodes of 0.2, as before the upgrade.
- **Rolling restarts under load,** six in two sites and six in one. Ten functions with a start of 2 s lost no request. They had a
  split, a window, a hold that names the node, a full quota, `min: 0` or a `max_age` of 20 s. A replica with `quota: 1` refused
  requests for its start's time at each move, and one with a connection limit gave J1045.
- **400 functions** on five nodes. A drain took 22 s, a stop 12 s, and removing a dead node 0.1 s. No request of a light load was lost.
- **A full external etcd.** Changes failed with the cause, while sales and `scale` went on. Once it had room again, a restarted node
  rejoined and the audit log had every entry. But see J1046.
- **A disk that turns read-only,** on a voter and on another node. Both went on serving, their own deploys failed with the cause,
  and `status` named the voter.
- **Manifests as people save them.** Of 38 variants of one manifest, none was misread, and each refusal named a line.
- **The commands of 0.2** against upgraded nodes. A deploy was refused, and `status`, `describe`, `rollback` and `schedule add` worked.

## Leads

- `status` exits with 0 beside a node that does not vote and whose disk is read-only. By reading, the commands go on choosing it for
  deploys if it is first in their list.
- A secret that 400 functions start with had reached 193 of them after 77 s.
- By reading, `clone:` with no value, or `clone: null`, asks for clones, and `private:` with no value is false. A template's unset
  variable gives both.
- `set --quota 010` gives 8, where a manifest's `010` is ten.
- In a mixed cluster, a new gateway passes on an old node's 501 for an event stream with no body.
- A function whose successor never gets ready makes every stop of its node last the whole `--drain-timeout`. Another function's
  requests of 8 s were still all answered.
- By reading, a backup that is restored on spare machines as a drill lists the live nodes' addresses, and has their join token. Its
  nodes may then talk to the live ones.
- Not tried: an external etcd of three members, Go functions through an upgrade, and drains across cut links.
