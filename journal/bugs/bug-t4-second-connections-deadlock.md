# T4: requests that each needed a second connection took all four, and waited for each other

**Found by** a model testing Go functions and their connectors from outside.

**How it showed.** Four requests each ran a query while their `Rows` were open, or left a goroutine whose transaction ran one outside itself. All failed after 5 s.

**Cause.** The last connection was kept only from a `BEGIN` of another request. `Rows` and `Conn`s did not count, and goroutines of one lane passed for one request.

**Fix.** Before a request borrows again, its open `Rows` read the rest of their answer and give their session back. The guest also tells the node which
goroutine asks, and whether for a transaction or `Conn`. Those get the last connection only if their goroutine holds one, or the others have lasted a quarter of `timeout`.
A function gets the fix when it is next built.

**Tests.** `TestBorrowersWithOpenRowsCanEachAskASecondQuestion`, `TestQueriesBesideConnsDoNotDeadlock` and `TestTheLastSlotIsKeptFromAnotherGoroutinesTransaction`.

**Cost.** Up to 8 MB of an instance's memory; larger results keep their sessions. `Conn`s, like transactions, use three of four connections at once.
To keep the last connection from every statement was weighed: with two connections, one `Conn` that listens would have stopped all others.
