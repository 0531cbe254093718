# D13: `node stop` counted a frozen voter as sound

**How it showed.** One voter's etcd was frozen while its node ran. Stopping a second voter was allowed, and ended the quorum.

**Cause.** A voter answered with its child's last status line, which never expires.

**Fix.** A voter that is asked has its own member log and apply a write that changes nothing. A read would not show a disk that has hung since the last write. `node stop`, `node drain` and fencing all ask this way.

**Test.** `TestEtcdCannotSpareAVoterWhileAnothersIsFrozen` fails without it.

**Cost.** The answer takes two more round trips, so `node drain` waits two seconds for it and not one. `status` names such a voter since [J270](bug-j270-status-succeeds-beside-laggards.md).

**Second reading.** Read, and its test run several times; nothing found. Rolling restarts across an upgrade were run with signals, not with `node stop`.
