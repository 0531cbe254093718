# J101: a lone voter whose whole disk is old serves a withdrawn release (open)

**How it shows.** The only voter comes back on an old copy of its whole data folder, while no other node runs. It starts, and serves the release that was current then.
Nodes with newer folders refuse it and delete nothing ([C12](bug-c12-another-catalog.md)).

**Cause.** The node's note of the catalog is as old as the catalog.

**Why it is open.** Nothing on that machine tells this from a restart, or from a backup that was restored on purpose. The voter would have to wait for every other member at each start, so one dead node would keep the fleet down.
Three voters check their disks against each other.

**Test.** `TestLoneVoterWhoseWholeDiskIsOldShowsNoWithdrawnRelease`, an expected failure.
