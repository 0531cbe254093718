# J770: a buyer who read a large answer steadily was reset after 30 s

**How it showed.** On an idle node, an answer of 1 MB that was read at 16 or 24 KiB a second ended in a reset, after the function had run. Found by a tester of the clients.

**Cause.** One deadline covered the whole answer. [E4](bug-e4-steady-readers-cut-off.md)'s credit only kept the reader from being shed.

**Fix.** What a reader takes moves the deadline on, at 8 KiB a second.

**Test.** `TestSteadyReaderGetsAnAnswerThatTakesLongerThanTheWriteTimeout`. The case that first showed it was run again on real nodes, and passed.

**Cost.** A slow reader holds its answer's memory for longer: about two minutes for 1 MB. A request must still arrive within 10 s, since it has not run and its 408 says so.

**Second reading.** A tester ran it on real nodes. With the default receive buffer, readers at 8 to 16 KiB a second got whole answers, and those at 4 or less, or stalled for 45 s, were dropped.
Found: a reader at a steady 9 KiB a second with a receive buffer of 256 to 600 KB was often still reset (eight of ten). Its kernel takes a lump that earns at most 30 s, and takes no more for longer than that.
A node that is stopped also closes on a reader after 35 s. The new test passed three times, and has wide margins.

**Second fix.** The deadline had been kept within 30 s, which is what cut those readers. It no longer is (`TestWhatAReadersKernelTakesAtOnceEarnsItsTime`). So a client that takes a lump and stalls stays for longer, but is shed as before when memory is short. A node that stops still waits only for its `--drain-timeout`.

**Third reading.** On real nodes, fifteen readers at 8.2 to 12 KiB a second all got whole answers, with the receive buffers that had failed. Those at 2 and 4, and one that stalled for 110 s, were dropped; one that stalled for 45 s no longer was. Shedding was only read. The new test passed ten times, and fails without the fix.
