# J680: redis-py excused connections to other hosts

**Showed.** A Python server used redis-py, and kept an `http.client.HTTPSConnection` to another host, on a port other than 443. Its deploy passed, and a clone's first call there failed with `SSLEOFError`.

**Cause.** The library's name in memory excused every host of an unknown protocol under TLS, as in [J620](bug-j620-rubys-redis-excused-too-much.md).

**Fix.** Python's agent notes each port that redis-py connects to, and only those are excused. It does the same for urllib3, httpx and aiohttp, whose pools check too, so that these still deploy beside redis-py.

**Test.** `TestPythonsClientsVouchForTheirOwnPorts`, with redis-py 4.3, sync and asyncio. The newest redis-py was only read, and newer versions of the others were not tried.

**Cost.** One more call for each HTTP request. Hosts that shared a port shared a verdict, until J762. A client that the agent does not know or reach, as under `python -I`, needs a sample that uses it, or `checked_connections`.

**Unchanged, and only read.** TLS on port 443 counts as HTTP, whose connections are always excused; that became [J730](bug-j730-bare-http-connection.md). A connection that is kept out of redis-py's pool, as with `single_connection_client`, is [J141](bug-j141-connection-beside-a-pool.md).

**Second reading.** A tester ran it on a cluster, with two finds. One call by `requests` excused a bare connection to another host with the same port, with no redis-py loaded; before the fix that was refused. And redis-py's asyncio client and aiohttp notice a closed connection only while their loop runs. So with `run_until_complete` for each request the deploy passed, and each clone's first call failed; for aiohttp the fix caused that. Both answered with a running loop, as did redis-py's blocking pool under TLS. These became [J762](bug-j762-hosts-that-share-a-port.md) and [J761](bug-j761-loop-that-stands-still.md).
