# J1032: a late worker's hook is taken out of a buyer's `timeout`, so a sound order gets 504

Found by a model testing programs and connectors from outside.

**How it showed.** gunicorn runs one worker with `--max-requests 500`. The manifest has `timeout: 2s`, `deadline: 2s` and an `after_clone` that takes 1.5 s. An order
takes 1 s. After the 500th request gunicorn starts another worker. 5 s later, the next order gets 504 `function_timeout`. Without `--max-requests` it gets 200.

**The promise.** A late worker gets its hook before its first request, and 504 is for a request that ran past `timeout`.

**Cause.** `instance.serve` (internal/runtime/process/instance.go) fixes the request's deadline before `hookedWorkers.dial` (hooks.go) sends the hook. The request is
then sent with what is left.

**Fix.** The time that a request waits for hooks moves its deadline, by one `timeout` at most. A node that has forwarded the request still waits only for the rest
of `deadline` and one `timeout`, so a hook should fit in `deadline`.

**Test.** `TestLateWorkersHookIsNoPartOfARequestsTimeout`.
