# D9: once embedded etcd had been full, nothing worked again

**How it showed.** A thousand commands on large records filled etcd's 1 GB with old versions. Every later command was refused, and each node that restarted exited.

**Cause.** Nothing defragmented the database or cleared etcd's alarm, and operators cannot reach an embedded etcd. A joining node took the refusal as final.

**Fix** (`voter/space.go`). A member that sees the alarm compacts, defragments, and clears it if there is room. A joining node keeps trying, and meanwhile catches up from its peers and forwards.

**Test.** `TestDatabaseThatIsFullOfOldVersionsTakesWritesAgain`, with a quota of 8 MB, fails without it. That nodes restart on a full database was run once at the real size, and has no test.

**Cost.** Commands are refused until that is done. A database that is full of live records would stay full.

**Second reading.** Read, and its test run several times; nothing found. It was not run again at the real size.
