# A hunt among servers in Java, Ruby, PHP, Perl and Go

Checkout servers were written from their libraries' idioms, before the fixes were read. Each reaches PostgreSQL under TLS with its certificate checked, and some Redis or an HTTPS feed too.
Each sold 120 tickets as two normal replicas, and then on a cluster: after its deploy, from four new clones of a snapshot over a minute old after the price had changed, and after a node was killed and restarted.
Statuses, prices, ids and rows were compared. The first round ran 6c59824, with 21 of the servers; its clones were not new ones, and no node was killed.

| Servers | On 6c59824 | With the fixes |
|---|---|---|
| JDK server with DBCP and Guava; JDK server with java.net.http and asynchronous Log4j; Tomcat with its pool and sessions | clean | clean |
| Starman with Dancer2; Go with pgxpool, and with lib/pq; php-fpm with persistent PDO and Redis | clean | clean |
| Jetty with c3p0; php-fpm with APCu and sessions | a false warning, J474 | clean |
| Jetty with HikariCP, logback and sessions; JDK server with HikariCP and Caffeine; pgxpool with a minimum | J470 | clean |
| Rails under Puma's cluster, and under Unicorn | J470, J471 | clean |
| Sinatra with Active Record and Redis | J471, J472 | clean |
| Sinatra with Sequel and its validator, under Puma's cluster | J475 | clean |
| Sequel without a validator; go-redis | at risk, and refused with no advice, J473 | refused; clean with the advice |
| HikariCP with a timer that reloads; Quartz | at risk, and refused; right with the lines that it gave | the same |
| Mojolicious prefork with Mojo::Pg | J476 | J476; right with its two lines |
| Netty with DBCP's evictor; c3p0 with an idle time; Apache with mod_php; Rails under Puma's threads | not run | clean |
| Rails with an advisory lock; Rails with a timer that reloads | not run | at risk, and refused |

No server that was deployed gave a wrong answer or a 5xx. The last round was not clean only for J476.

**Not covered.** MySQL, Spring Boot, Undertow, Jedis, Sidekiq, newer versions than Debian 12's, images, a release under load, Go's cron and id libraries, and a reload that fails.

**A second round** added MariaDB under TLS (Rails, HikariCP 6.0.0, Go's `database/sql`), HikariCP 4.0.3, redis-rb 6.0 and Go with `robfig/cron` and `xid`, with no node killed. It found J620 to J623.
Six servers got a release while six buyers bought, some 39,000 orders in all, and none failed, was stale or was stored twice. `cron` and `xid` are each refused by name; with `xid` excused its ids do repeat, as the refusal says.
