# Pools: the connections belong to the node

This is how 0.1 worked. [sessions](sessions.md) says what was wrong with it, and what replaced it.

**Problem.** The checkout holds open database pools, and a socket cannot be cloned. If each of 3,000 clones opened ten
connections, the database would get 30,000 within two seconds.

Figures are from one 32-core VM, shared with other work, and PostgreSQL 15 on a Unix socket.

## Options

| Option | What it costs |
|---|---|
| Each clone connects by itself | 6.8 ms a connection (`pgbench -C`, SCRAM, no TLS), about as long as a whole fork, and again at each rebirth. Connections grow with clones, and the guest needs sockets and the password. Not built. |
| The guest speaks PostgreSQL's protocol to a pooler in the node | Any driver would work. But the driver's idea of its session, prepared statements included, would be in the snapshot and false in every clone. Not built. |
| **The guest sends whole statements, and the node runs them on a pgx pool** | Chosen. |

| Median of 1,000, three runs | |
|---|---|
| `SELECT 1` from a clone | 167 to 195 µs |
| The same inside a transaction, with its begin and commit | 461 to 505 µs |
| `SELECT 1` from `pgbench` directly (mean) | 29 to 79 µs |

A function with no database pays one check of an empty map for each request. An empty request's median was 19.5 to
22.5 µs before, and 19.5 to 29.2 µs after (five runs each, alternating, on a busy machine). Linking pgx adds 0.09 ms of
initialisers to a worker's start.

## Rules, and why

- **A transaction ends with the call that began it.** Guest code runs only while the node waits for it, so the node
  rolls back when that wait ends. That one place covers an answer, a panic, a timeout, a rebirth and a snapshot.
- **Transactions have random names.** A handle left in a snapshot is in every clone. With a counter it could commit
  another request's work.
- **The server keeps the time too.** A frozen node cannot roll back, and TCP would take minutes to notice. `BEGIN` sets
  `idle_in_transaction_session_timeout` and `statement_timeout` to what is left of the request, in the same round trip.
- **An instance holds one connection to a database at most.** Otherwise three instances, each in a transaction and
  wanting one more statement, would deadlock a pool of three.
- **Nothing is tried again.** After a lost connection the error says that the statement may have run.
- **A new address makes no new pool.** A connection made with the old one is closed when it is next drawn, so the bound
  holds while a password changes.

## The box office under fire

`TestBoxOfficeSellsEachSeatOnceWhileNodesDie` sends up to 200 buyers a second at four nodes, and kills a node four
times, each when the database shows it inside an insert or a commit. In the first run 1,909 purchases made 907 orders,
after 387 tries that got no answer. What buyers were told and what the database held were the same set, no seat was in
two orders, and each node peaked at its three connections.

The test fails for each of three planted bugs: no check that a seat is free, an ignored idempotency key, and a pool one
too large.

A wrong guess: `TestPostgres` first checked only that an abandoned transaction ended. The server's timer would have seen
to that with no rollback from the node, so the test now also reads the server's log.

## Limits

- The bound is for each node. 800 nodes with four connections are 3,200, so a large fleet still wants a pooler in
  front of PostgreSQL. The driver keeps no session state, but it has not been tried with one.
- While two revisions with different `database_connections` both run, each has its pool.
- A pool connects at its first use, so the first statement on a node waits for that. A sample request that reads the
  database takes that wait away from buyers.
- A result arrives whole, within `max_body_kb`. There is no `COPY` and no `LISTEN`.
