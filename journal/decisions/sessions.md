# Sessions: pgx in the guest, on a clean session

**Problem.** In 0.1 the guest sent whole statements, and the node ran each on any connection of a pool ([pools](pools.md)).
Ordinary programs, run both as servers and as functions, showed two classes of wrong answer.

- **Sessions were shared.** A handler took `db.Conn`, called `set_config` and read under row-level security. Up to 818 of 4,800
  answers held another buyer's card. A failed deploy's `search_path` reached live traffic.
- **Our copy of pgx's conversions was wrong.** A `time.Duration` of ten minutes held a seat until the year 21040.

Also, a `LISTEN` put 3.3 GB in the node's heap, and a write beside an open transaction failed.

## Options

| Option | |
|---|---|
| Keep our protocol, and add pgx's encoders to the guest | They need each statement's parameter types, so our protocol would grow into PostgreSQL's. It would still have no `pgxpool`, batches or `COPY`. Not built. |
| Give the session back at each `ReadyForQuery` outside a transaction, as a transaction pooler does | It saves a call, but a `sql.Conn` would lose its settings silently. Not built. |
| **pgx in the guest, on a `net.Conn` that borrows a session at its first write and gives it back when the pool takes the connection back** | Chosen. |

[pools](pools.md) had turned the last down, because the driver's idea of its session would be in the snapshot. That idea turns out to be
small. Named statements are not used, or else the connection is used once. Descriptions are forgotten at each new life. A loan's number
is unknown to the next life's node.

The node does not parse statements. It relays bytes, reads only when the guest asks, and counts `Sync` and `Query` against
`ReadyForQuery`. If they do not match when the loan ends, it cancels and closes. Otherwise one round trip rolls back and runs `DISCARD ALL`.

## What it costs

Medians of 500 from one clone, three runs in turn, with PostgreSQL 15 on a Unix socket. The machine had 32 cores and a load of 30 to 50,
so these are rough.

| µs | `SELECT $1::int` | The same in a transaction |
|---|---|---|
| 0.1 | 99, 117, 367 | 205, 278, 704 |
| A module of 0.1, on clean sessions | 168, 179, 204 | 291, 340, 377 |
| pgx, describing every statement first (an earlier run, in which 0.1 took 89 to 230 and 687 to 1,135) | 1,068, 1,170, 1,231 | 1,650, 1,999, 2,500 |
| **pgx, with descriptions kept for one life** | 241, 429, 861 | 937, 2,323, 2,561 |

A module that imports the package grows from 8.3 to 19.0 MB, and its memory from 8 to 15 MB. Other modules link none of it.

## Decisions

- **Descriptions last for one life.** Kept in the snapshot, one would be wrong after a migration, and again in every new life, where a
  restarted server would recover. With the reset taken out, `TestWhatASnapshotHoldsWorksOrFailsLoudly` fails.
- **The last connection is kept for an instance that holds one.** Otherwise four instances, each in a transaction and wanting one statement
  beside it, stop a pool of four, which under load is the usual case. Lone statements may use it until the function is seen to nest.
  Deeper nesting ends in an error after half of `timeout`.
- **A release waits 10 ms before it takes another's idle connection,** about what connecting costs. Otherwise two releases that split the traffic would
  keep replacing each other's. This was reasoned, not measured.
- **A lone `SET` is refused by looking at the call stack.** Neither `database/sql` nor `pgxpool` tells a driver whether a statement came
  through a `Conn`. The stack is read only for a statement whose text leaves state.
- **The server's limit on idle transactions is set only if it has none,** and `statement_timeout` is left alone. 0.1 raised the role's.

## What went wrong on the way

- The socket first reported the node's errors from `Read`. pgx peeks at the next message, drops that error and says "conn closed". So the socket
  now says it as a server would, in a fatal `ErrorResponse`.
- The check for a lone `SET` refused a pool's `AfterConnect`, which runs beneath `Pool.QueryRow`.
- A handler's panic no longer ends its instance, so one with no deferred `Rollback` leaks its transaction, as on any server. The server ended it
  after 15 s, but nothing freed its slot in the node. Now the node gives up at the same moment.
- `pgxpool` with `MinConns` drew a warning at deploy: a trial clone opened connections with no request open. They are only names, so its ages and minimums are switched off.

## Orders in the soak

Each checkout inserts an order, pays over HTTP and commits, with nothing to stop a repeat. The generator names each buyer, and the run compares
what buyers were told with the table and the charges.

| Seed | Length | Requests | Faults | Orders | Doubled, lost or made by a warm-up |
|---|---|---|---|---|---|
| 3 | 45 s | 14,035 | 15 | 12,401 | 0 |
| 5 | 75 s | 75,474 | 31 | 62,587 | 0 |

With a trigger that drops some rows and doubles others, and a sample that passes for a buyer, the audit reported 114 lost, 114 doubled and 42 from warm-ups.
