# X3: the manual's HAProxy line let a client choose its scheme and host

**Found.** By a model testing against outside specifications.

**How it showed.** Behind `option forwardfor` alone, the server got a client's own `X-Forwarded-Proto`, `-Host`, `-Port` and
`-Prefix`.

**Cause.** That option adds one header, and removes none.

**Fix.** The manual gives whole lines, which remove such headers in any spelling.

**Test.** `TestManualsLinesForHAProxyAreSafe` runs HAProxy with the lines that it finds there.
