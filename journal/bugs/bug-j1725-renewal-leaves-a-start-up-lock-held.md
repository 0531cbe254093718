# J1725: with every host up, a renewal leaves a start-up lock held, and no later start succeeds

Found by a model testing the fixes from outside. It is a regression. A cloned server takes a lock with no expiry as it starts,
as tools for migrations do. It loads prices under TLS, exits if that fails, and unlocks. A price goes from 90 to 100. After the next
renewal the lock is held for good. Later renewals hang, buyers get 100 when the price is 120, and `scale shop 3` fails with one
instance. At 675cce2a, or if the price stays, the lock is free.

**Promise.** Snapshots are renewed within `max_age`, and past it replicas take the place of clones.

**Cause.** Since 388f5ac7, `Record.TryWithout` starts the server again with one host refused, while it reaches the others for real.
Whatever the server writes before that failure, or because of it, stays.

**Fix.** That start reaches no host at all.

**Cost.** It now shows only whether the server needs any of its hosts, which widens what is left of [K2](bug-k2-renewal-after-a-failed-load.md).

**Test.** `TestOnlyAStartThatFailsForWantOfAHostShowsThatItIsNeeded`.
