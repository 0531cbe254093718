# H7: a registry's login went in the clear

**Seen.** A plain HTTP listener at 10.99.0.5:5000 was sent the client's password.

**Cause.** The registry library falls back to HTTP for private addresses.

**Fix.** The pull's transport refuses HTTP, also for token servers and redirects, except to loopback and to the hosts under `insecure_registries`.
A configuration of over 16 MB is refused too, since it is read whole.

**Test.** `TestLoginIsNotSentInTheClearUnasked`, which also shows that an excused host gets the login.

**Cost, and what is left.** A registry without TLS needs that line in the manifest.

**Second reading.** Ran the reproduction, and read the transport. The bound on a configuration holds, and now has a test, `TestConfigurationThatIsTooLargeIsNotRead`.
