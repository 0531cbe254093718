# J1530: `invoke --revision` of an endless event stream ends a healthy instance

Found by a model testing the gateway from outside. It is a regression: at a219218a the instance stays. A Node.js server in
HTTP/1.1 sends an event every 100 ms. `forktree invoke --revision 1 --path /events` prints none, and says that the function ran
past its timeout. The instance, which serves buyers too, is then stopped with its grace, and replaced. A stream that ends passes.

**Promise.** `timeout` bounds only the wait for a stream's head.

**Cause.** Since the fix of R23, a direct request reads an event stream to its end. The deadline makes that `ErrTimeout`, for which
`judge` stops the instance, as it would for a handler that never answered.

**Fix.** An event stream that outlasts a direct request's time is an answer that cannot be passed on. The error says so, and the
instance stays.

**Test.** `TestDirectRequestForEndlessEventsCostsNoInstance`.
