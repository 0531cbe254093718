# G9: one show's failed reload was forgiven by another's success

**How it showed.** `/price?show=a` got 503 and `/price?show=b` 200. The life started, and sold show a at the deploy's price.

**Cause.** Failures were kept by method and path alone.

**Fix.** They are kept by method, whole URL, body and headers (`runtime/wasm/outcomes.go`). Headers that only trace, count or date a try are left out. After 401 or 403 all headers are, since renewing a token and asking again is what a new life usually does.

**Test.** `TestCallsToHostsAndDatabases`.

**Cost and limits.** Availability: a retry that differs in its query or body, by a nonce or a renewed token for instance, no longer makes its failure good, and that start fails.

**Second reading.** Read the code and ran its test; found nothing beyond the stated cost.
