# J761: asyncio's clients failed in clones if their loop stood still between requests

**Showed.** A synchronous server called `run_until_complete` for each request, with redis-py's asyncio client or aiohttp. The deploy passed, and each clone's first such call failed. Found by a tester of recent fixes.

**Cause.** These clients ask their loop whether a connection has ended, and a loop that has not run does not know. They were excused all the same, aiohttp since [J680](bug-j680-redis-py-excused-other-hosts.md).

**Fix.** Python's agent has the check of each pool ask the kernel too. The pool then replaces the connection in its usual way, and nothing is sent twice.
Withdrawing the excuse would have refused servers that can be right, and left aiohttp failing in the clear and on port 443. httpx asks the kernel by itself.

**Test.** The two cases of `TestPythonsClientsVouchForTheirOwnPorts` with such a loop, which failed first, and the tester's programs on a cluster. They ran with redis-py 4.3 and aiohttp 3.8; newer versions were not tried.

**Cost.** One system call each time that such a pool checks a connection.

**Second reading.** A tester ran aiohttp, httpx and two of redis-py's asyncio pools in one server on a local cluster, with five calls at once on a loop that stands still.
A clone's first request failed before the fix, and is right with it. The check of a subscription was only read. Nothing was found, and the test's older cases are unchanged.
