# J6: under a wrapper of the driver, a closed Conn kept its session

**How it showed.** With a wrapper that hides `IsValid`, a function closed a `sql.Conn`, and another instance got no session until that connection was next used.

**Cause.** `database/sql` makes no other call to a driver as a `Conn` is closed.

**Fix.** A function's build, which edits a few standard packages already, has it ping such a driver then. Ours knows that ping by its caller, sends nothing, and gives the session back.

**Test.** `TestClosedConnOfAWrappedDriverHoldsNoSession`. It was an expected failure in `sdk/postgres`, and now runs in real instances, since only their build has the edit.

**Cost and limits.** A tracer may record that ping, and another driver with no `IsValid` is really pinged. A wrapper that hides `Ping` too, or a module from plain `go build`, still keeps the session until the next use.

**Second reading.** Read the edit, and ran the moved test without it: it fails. Nothing was found.
