# I11: a cut-off node never warned its balancer

**How it showed.** After SIGTERM, `/readyz` said 200 until the port closed.

**Cause.** `drainer.leave` returned when it found no heir, before it failed `/readyz` or waited.

**Fix.** It fails `/readyz` before it looks for heirs, and keeps `--drain-delay` in either case.

**Tests.** `TestNodeWithNoHeirWarnsItsBalancerBeforeItStops`.

**Cost.** The last node of a cluster now stays for its delay too, if anything checks its `/readyz`.

**Second reading.** Only read. Nothing was found.
