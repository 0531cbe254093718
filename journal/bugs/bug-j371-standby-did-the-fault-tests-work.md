# J371: standby did the work that some fault tests were to show

**How it showed.** Since [J283](bug-j283-fault-tests-lacked-standby.md), `TestEverySiteKeepsACopyWithoutTraffic` passed with `EverySite` turned off, and `TestScheduledWindowOutlivesRestartsAndEtcd`
passed with its staging turned off. With a pause of 3 s put into its set-up, as a crowded machine might, `TestHundredsOfOrphansAreRescuedByAnotherHolder` failed twice of twice; the second time showed that its clones were not lazy.

**Cause.** Standby starts to copy an image to idle nodes 3 s after a deploy.

**Fix.** Tests of how an image gets to a node run without standby again, as at a99c5b9. They are those three, the other one of orphans, and four that were chosen by reading:
starved lazy clones, a site that is cut from a holder, a site that is cut off, and a scale-out while etcd is down. All eight passed once afterwards. The other fault tests keep standby.

**Second reading.** Only read. The eight tests get the very flag that they had at a99c5b9, and no limit, load or assertion changed, so they are as strict.
