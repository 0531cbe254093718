# I4: the backup recipe left out kept revisions

**How it showed.** After a restore by the recipe, `status` was clean, and `rollback` went to a revision that no disk had. The function was then down.

**Cause.** The recipe copied one node for each function, but each revision has two holders of its own. `status` looked only at revisions with traffic, and `SetTraffic` at no copy.

**Fix.** The recipe copies every node's folder, before and after etcd is saved. `status` names each kept revision with fewer than two copies or one site, and fails if one has none.
`traffic` and `rollback` refuse to raise the share of a revision of which no node has a copy or a whole image. They wait up to 7 s for a restarted node that is still reading its copy.

**Tests.** `TestLastHolderIsNotRemovedAndALostRevisionGetsNoTraffic` shows the refusals, `TestStatusNamesRevisionsThatAreShortOfCopies` the warnings, and `TestBackupHoldsEveryKeptRevision` follows the recipe.

**Cost.** A change of traffic first asks the revision's holders, and the whole fleet if both fail it. A lost revision keeps `status` failing until later deploys push it out. `NodeStatusResponse` has a new field.

**Second reading.** Read the checks and their callers, and ran changes of traffic just after a restart of all nodes, which were not wrongly refused. Nothing was found.
