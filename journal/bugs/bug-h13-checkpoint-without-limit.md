# H13: a checkpoint had no limit on memory

**How it showed.** Under a limit of 64 MB, a server that had read 1 GiB of huge zero pages had a checkpoint of 1,031 MB.

**Cause.** CRIU saves that page each time that it is mapped, and the cgroup's limit was lifted for the checkpoint.

**Fix.** The limit is raised instead: by itself, and by the sizes of the processes, since a page that workers share is saved for each. That is 16 times the limit at most. Beyond it the deploy fails, and says why.

**Test.** `TestCheckpointIsBoundedByTheMemoryLimit`.

**Cost and limits.** A server that has read more such memory than its limit must raise that. On a node without cgroups the size is checked only once CRIU has written the checkpoint.

**Second reading.** Ran the reproduction, and a heap of 215 MB under a limit of 256, as a folder and as an image; both were deployed and cloned.
