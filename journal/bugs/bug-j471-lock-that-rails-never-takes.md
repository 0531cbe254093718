# J471: every Rails server under TLS was refused for a lock that it never takes

**Showed.** Rails under Puma and Unicorn, and Sinatra with Active Record, were refused for "a statement that takes an advisory lock".

**Cause.** The check looks for that statement in memory, and Active Record has one for its migrations.

**Fix.** Ruby's agent watches what the parent's connections of the gem `pg` are asked. If none was asked for a lock, and the server runs no other client than Ruby, the statement does not count.
It also notes whether all those connections are back in Active Record's pools, which check them before they lend them, so the sample need not use the database.
Single objects are extended, since a module in front of the class would loop with libraries that alias its methods.

**Test.** `TestPoolsChoresUnderTLSNeedNoExcuse`. A lock by way of Active Record, one on a bare connection, and a bare connection with no lock are still refused.

**Cost.** A lock that was taken and released still needs `checked_connections`, as does MySQL.

**Second reading.** Run: a `LISTEN` by way of Active Record is refused, and Rails on MySQL was still refused for its lock, which is [J621](bug-j621-rails-on-mysql.md). Only read: a `SET`, or a lock that a stored function takes, on a connection that has gone back to the pool is lost unseen, as it is when Active Record closes an idle connection.

**Open.** That lock was run: the server deployed, and its clone held none, while a server that keeps using the connection keeps it. It went under [J630](bug-j630-session-lost-with-its-connection.md) (`TestLockThatAStoredFunctionTookIsKeptOrRefused`). That lock is now refused; a `SET` is still lost, which that known issue covers.
