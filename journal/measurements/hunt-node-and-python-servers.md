# A hunt among ordinary servers in Node.js and Python

Somebody who had not seen the fixes wrote 58 checkouts and ways to run them, from their libraries' own idioms, and began at 6c59824. PostgreSQL, MariaDB, Redis and an HTTP service all had TLS.
Each ran as two normal replicas, and then on two nodes: a scale-out under load, a new price, clones of a snapshot 35 s old, a scale-in and a killed node. Answers were compared with the database's rows.

| Programs | At first | Now |
|---|---|---|
| Express, Fastify, Koa, Nest, Hono and hapi, with pg, postgres.js, knex, Sequelize, Drizzle, TypeORM, Kysely, pg-promise and mysql2 | right | right |
| With ioredis, node-redis, BullMQ's queue, sessions, rate limits, caches, jose, undici, axios, Stripe, Sentry, pino's worker, under-pressure and Piscina | right | right |
| Under `cluster`, pm2, `npm start` and tsx | right | right |
| Flask, Django, FastAPI, aiohttp, Falcon, CherryPy and Bottle, under gunicorn, gevent, uvicorn and waitress, with pools that check, redis-py and Celery's client | right | right |
| Reloads by `setInterval`, node-cron and APScheduler; connect-pg-simple, OpenTelemetry and BullMQ's worker | refused | right after the advice, which took up to three deploys |
| node-cron that only logs | refused, though harmless | right with `stale_hosts` |
| uWSGI | [J450](../bugs/bug-j450-python-under-uwsgi.md) | right, and so is Apache |
| ioredis with no offline queue | [J451](../bugs/bug-j451-clone-serves-while-reconnecting.md) | right |
| pg with no listener for errors | [J452](../bugs/bug-j452-pool-without-a-listener.md) | right |
| Tornado with a pool of processes | [J453](../bugs/bug-j453-connection-inherited-by-a-child.md) | right |
| node-redis with `pingInterval` | [J454](../bugs/bug-j454-ping-under-tls.md) | open; right with two keys |
| toobusy-js | [J455](../bugs/bug-j455-shedding-without-advice.md) | right after the advice |
| SQLAlchemy's default pool, Django's `CONN_MAX_AGE` | [J456](../bugs/bug-j456-pythons-default-pools.md) | right |

The last round ran all of them on the fixed code, 41 with a release under load too. It had no wrong answer, lost order or 5xx, other than for requests in flight on the killed node.
Some harmless programs get warnings that are of no use: knex for SQLite's `randomblob`, tsx for esbuild's `math/rand`, and Apache for Python's `random`.

Not covered: images, snapshots older than a few minutes, hosts that fail, gRPC, MongoDB, Kafka, Prisma, and Python libraries newer than Debian 12's.

**Second reading.** All 58 were run again on the merged code, without the normal replicas or the release, and that round was clean: no refusal after the advice, wrong answer, lost order or 5xx, other than in flight on the killed node.
About the first 27, all in Node.js, ran on 01da9b9, and the rest with this reading's fixes. New programs were not clean: see J451, [J630](../bugs/bug-j630-session-lost-with-its-connection.md), [J631](../bugs/bug-j631-child-that-shares-a-connection.md) and [J633](../bugs/bug-j633-statement-name-taken-for-an-owner.md).
node-redis's ping now needs no key, knex's warning is left out unless SQLite is there too, and node-cron's refusal is [J632](../bugs/bug-j632-scheduler-that-only-logs.md). The warnings for tsx and Apache remain, for lack of time.
