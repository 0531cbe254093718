# J1701: a large result from a distant database takes over five times as long, and its request times out

Found by a model testing the fixes from outside. It is a regression. A Go function with a `timeout` of 5 s reads 30 MB from a
PostgreSQL that is a round trip of 50 ms away. At 675cce2a that takes 0.6 to 0.9 s, and `psql` takes 1.2 s. Now three of three requests get
504. With no delay it takes 0.3 s. By reading, a start-up or a refresh that loads its tables from another site slows in the same way.

**Promise.** A Go function behaves as the same code does on a normal server, but for the listed differences.

**Cause.** Since b4b81dac, `pgpool.connect` sets each socket's receive buffer to `windowBytes`, 128 KB. That turns the kernel's tuning off, so
a session carries about that much for each round trip, in a transaction or not.

**Fix.** The kernel tunes the buffer again. The node narrows TCP's window only while the guest is behind, and widens it once the guest has to wait. The 30 MB then took 0.7 to 1.0 s.

**Test.** `TestWindowIsNarrowOnlyWhileTheGuestIsBehind`.
