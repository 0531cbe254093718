# J1831: behind PgBouncer in transaction mode, a statement that times out can leave its `search_path` to other requests, whose confirmed writes go astray

Found by a model testing PostgreSQL behind a pooler from outside. Some requests take a `Conn`, run `SET search_path = tenant`, and insert under a context
that ends within 3 ms, about as long as an insert takes. Others insert with no setting. No node fails. In seven of seven runs, 2 to 8 orders were in the
wrong schema, after 800 to 11,200 requests. If no context ends, none is. It is a race, and three runs of an earlier form on crowded cores missed it.

**Promise.** A session is rolled back and cleaned before it is lent again.

**Cause.** The cancel of `loan.cancelBeforeHold` can arrive just after the guest's statement has ended, and hit the hold. For each spoilt session, PostgreSQL's
log has that hold as cancelled. If its `BEGIN` has not taken effect by then, no transaction is open, and the pooler lends the session on. Later baselines
count the setting as the pooler's own.

**Fix.** Two spare `BEGIN`s go before each request to cancel, which can spoil two statements at most. That also covers a cancelled `BEGIN` of the guest's.
On real nodes, nine were then cancelled in 16,800 requests, and no order went astray.

**Test.** `TestTransactionIsOpenThoughCancellingHitsItsBegin`, where a misspelt `BEGIN` stands in for the race.

**Cost.** PostgreSQL's log has warnings or errors for the spares.
