# J1340: nginx in h2c refused the first POST on each connection

**Found.** By a model trying to break the new client for h2c servers. It was never released.

**How it showed.** With `http2_body_preread_size 32k`, POSTs got 429 on an idle cluster.

**Cause.** The request left before the server's settings were acknowledged, and nginx refuses a body until then.

**Fix.** A new connection waits for the settings.

**Test.** `TestH2CRequestWaitsUntilTheServersSettingsAreAcknowledged`.

**Cost.** One round trip on loopback for each new connection.
