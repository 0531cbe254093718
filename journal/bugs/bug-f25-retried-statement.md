# F25: a statement that was retried still failed a clone's start

**Showed.** A reload got SQLSTATE 40001, tried again and had the price. No clone could start.

**Cause.** PostgreSQL's errors were found by a pattern and all had one subject. Successes were never reported, so nothing cleared them.

**Fix.** `egress/postgres.go` splits both directions into messages, and pairs each ReadyForQuery with its statement, prepared ones included. A call's subject is its statement without
numbers and quoted strings, so a retry clears the failure and a `ROLLBACK` does not. A refused login is cleared by the next that works.

**Test.** `TestWhichCallsHaveFailed`. **Cost.** None once a clone has started, since nothing is read from then on.

**Second reading.** Only its page and its callers were read. Servers that query PostgreSQL without TLS through pg, JDBC and pgx started their clones.
