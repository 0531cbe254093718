# J1322: after the upgrade, a revision whose start always gets a 404 is never renewed or rotated

Found by a model trying to break the fixes.

**How it showed.** On three nodes of a219218a, deploy a server that asks one host for an optional file, which gives 404, and
another for a price. Deploy it as clones with `max_age: 40s`, and as replicas with `secret_env`. Upgrade node by node. Change the
price, and set the secret. A minute later both still answered with the old values, in both of two runs. Each attempt fails with
"failed during the warm-up (status 404)". If the new version made the deploys, both change.

**The promise.** A snapshot is renewed at half of `max_age`, and a new secret gives a new revision. A status from 300 fails such a
start "unless the deploy's start met that too".

**The cause.** A revision of a219218a has no `Start.Reads`. `Record.WorseThan` cannot tell that from a start that called nobody,
and refuses any host that gave only oddities. By the code, the same goes for a host that only redirects or only listens.

**Fix.** With no record to go by, only an outage fails a start. Its record is then the standard.

**Test.** `TestRevisionWithNoRecordFailsOnlyForAnOutage`.
