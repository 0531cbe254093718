# Whole lines in the logs

Lines were cut at 1 KiB, which broke JSON, and dropped uncounted beyond 50 a second. pino passed that at 220 orders a second.

An instance at 3 ms a request answers about 330 a second. So 2,000 lines and 1 MiB a second allow six lines of 500 bytes for each.
The price is disk: a flooding instance can now add 1 MiB a second to its node's log, where it added 50 KiB.

- A longer line than 64 KiB is replaced by an object that quotes its start, since a cut one is not JSON.
- Drops are reported by a timer. Reporting them with the next line would never count a process's last flood.
- The node's own notes went through the process's line buffer, and could land inside its line. They now pass it.
- Each line could wait 50 ms for the log's reader. One that took 10 ms a line never counted as behind, and would have held the
  function at its pipe. Writers now wait 50 ms a second in all.
- In the node's log `line` stays a string, as it was released. `logs --raw` leaves out the time and the instance, for jq.

These bounds come from arithmetic, and no other design was built.
