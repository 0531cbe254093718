# X7: `default_query_exec_mode` in an address was dropped

**Found by** a model checking the product against outside specifications.

**How it showed.** With `describe_exec` in the address, prices of 1234567.89 were still stored as 1234567.875 after a column was
widened.

**Cause.** The node's parser consumed the option, and the function's pgx never saw the address.

**Fix.** The node's greeting carries the mode, and each new connection in the function takes it unless the program chose one.

**Test.** `TestAddressChoosesTheExecModeUnlessTheProgramDoes`.

**Cost, and what failed.** One more call to the node for each new connection, since pgx cannot change its mode once connected. The
address's options for the sizes of a pool and of caches still have no effect: `database_connections` sets the one, and the others hold
nothing between transactions. Refusing them would stop programs that work.
