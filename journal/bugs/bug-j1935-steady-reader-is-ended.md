# J1935: a transaction that reads its rows steadily is ended as idle

Open. Found by a model testing the fixes from outside. 191e63c5 has it too. With `timeout` and `grace` of 6 s together, a streaming Go handler reads 1 MB in a transaction
at 100 KB a second. All rows come, and `Commit` fails with 25P03. Read at once, it commits.

**Promise.** databases.md: a transaction is ended if it is idle for that long, or reads under 64 KiB in that time.

**Cause.** By reading, the rest of the result is in the sockets' buffers, so PostgreSQL counts the transaction as idle while the guest reads on.

**Also seen.** J1828 remains at 120 KB in each 6 s, with an MTU of 1500: a reader of 60 MB lost its connection in 3 of 4 runs on a busy machine.
