# H10: one deploy hung for good, and blocked all later ones

**How it showed.** A server's daemon turned a file into a named pipe while the node packed `/tmp`. The node waited in `open`, with its one place for a deploy.

**Cause.** Processes outside the checkpoint went on running, and files were opened by name in the ordinary way.

**Fix.** Those processes are killed after the checkpoint. The node opens a server's files and folders without waiting, for a pipe or a lease, and checks what it got. Packing stops at the limit on memory even if files change meanwhile.

**Test.** `TestFileThatTurnsIntoAPipeIsNotWaitedFor` and `TestNoStrayRunsWhileTheServersFilesArePacked`.

**Cost and limits.** The server itself is only stopped, and a timer that sends SIGCONT could wake it. By reading, it could then spoil nothing but its own files.

**Second reading.** Ran the reproduction, and a server that a timer wakes with SIGCONT to turn its files into pipes: the deploy did not hang, but it was not checked that the two overlapped.
