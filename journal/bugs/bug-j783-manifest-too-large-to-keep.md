# J783: a function with a large sample could be published only twice

**How it showed.** With a sample of 600 KB a deploy and a refresh passed. Each later one failed with etcd's "request is too large". Found by a tester of the core.

**Cause.** A function's one record has the manifest of every kept revision, up to five, and etcd takes 1.5 MiB.

**Fix.** A deploy is refused at once, with advice, if its manifest takes over 256 KiB. Storing manifests apart would have changed the catalog's format.

**Test.** `TestManifestThatLaterRevisionsWouldNotFitBesideIsRefused`. The case that first showed it was run again, and its first deploy was refused.

**Cost.** A manifest of up to some 500 KB that was never split or refreshed used to work, and must now be smaller. One that is deployed already stays as it is.

**Second reading.** On real nodes a sample of 257 KiB was refused. One of 255 KiB passed deploys, refreshes and splits with five kept revisions, a rollback, a restart and a delete. Nothing was found. The new test passed 40 times, and fails without the fix.
