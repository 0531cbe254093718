# J494: clones answered with a former secret after `secret set` had succeeded

**How it showed.** A node was left no free descriptors, under load. Its Python clones gave 17 answers with a secret's former value, after a `secret set` that had named no node as behind. Its log said that the file could not be written.

**Cause.** A node confirms a secret once its catalog has it. A goroutine then replaced the file, and after a failure tried again only at the catalog's next change. Even with no failure, a request could overtake it.

**Fix** (`runtime/process`). Each request first brings the files up to date. If that fails, the clone takes no more requests, and this one goes elsewhere, as not started. The goroutine tries again each second, for background work.

**Test.** `TestRequestSeesASecretWhoseFileWasNotReplacedInTime` failed without it. It leaves the goroutine asleep; a write that fails was tried on real nodes only.

**Cost.** A lock and a comparison for each request to a server with `secrets`. A node that cannot write the file loses that function's clones.

**Second reading.** Only read: the channel is taken before the values, so no change falls between them, and a failed write is tried again by the next request. Nothing found.
