# Installing and upgrading to 0.3

The test bed was a minimal Debian 12 from `debootstrap`, in a mount namespace on 6 to 8 cores of a crowded machine. No systemd ran
in it, so the unit was installed and not started. The commit was bc01e3d4, and the first package was a little older.

| Step | Result |
|---|---|
| `apt-get install` of the package | It made the user, and brought CRIU and a compiler. |
| `new`, `deploy` and `rehearse` in Go, Node.js, Python and Java, as root and with no checkout | All ran. |
| `make demo`, by an ordinary user with empty caches | It took 6.8 minutes. Cold starts lost 21.8%, and clones 0.03%. |
| `make test`, by that user | It took 8.6 minutes, and one test failed, which found [J980](../bugs/bug-k23-drain-without-root.md). |
| `make dist`, by that user | It worked. |

`test/upgrade` builds earlier releases from the history, so that no fixture can drift from what they really store. The price is
that it skips in a source archive. The rolling upgrade from c10dbb62 lost no request in 26 runs; the first had 12,622. The test
of stored data found [one bug](../bugs/copies-of-0.1-did-not-count.md), and then passed five runs on each of four commits.
