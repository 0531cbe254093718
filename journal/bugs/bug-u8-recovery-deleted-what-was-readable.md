# U8: a forced recovery deleted what was readable

**Found by** a model testing the operator's tools from outside.

**How it showed.** One bit of a lone voter's checkpoint was flipped. `--recover-catalog`, which its error advised, founded an empty catalog and deleted the log and the database.

**Cause.** A bad checkpoint made the whole disk read as empty.

**Fix.** With the flag, a voter falls back on etcd's database, checks each record, and replays the log (`voter/salvage.go`). Damaged files are set aside in any case.

**Test.** `TestForcedLoneVoterKeepsWhatIsReadable`.
