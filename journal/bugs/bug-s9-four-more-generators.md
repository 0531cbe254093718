# S9: four more standard generators gave the same numbers in every clone

**Found by** a model testing ordinary servers from outside.

**How it showed.** Three clones agreed on `Math.random` in `vm.compileFunction`, a deserialised `java.util.Random`, `rand` through the
C library's own handle, and PHP's `lcg_value`.

**Cause.** Each passes by the place where its agent stands.

**Fix.** The agents of Node.js and Java cover the first two.

- In the warm-up, the preloaded library changes the C library's own table of symbols, so that its sixteen names lead to the wrappers
  (`agents/objects.c`). Every handle and every foreign-function interface then gets those.
- No function seeds `lcg_value`, and PHP has kept its state in three places. A draw is the difference of the state's two words, so
  `agents/php.c` draws, finds them, checks with a second draw, and writes new ones.

**Test.** `TestEveryWayToDrawDiffersInEachClone` and `TestGeneratorIsRenewedWhateverItsSeed`. PHP 8.1 and 8.5 were tried with a fork in
place of a clone, and musl only as far as the lookup.

**Cost, and what failed.** Each process has a few more private pages. Two ways were turned down. To seed the C library when a clone first
reads a clock would miss a worker that only reads a pipe, and could write to a table from `initstate` that is long gone. To stand before
`dlsym` would change what `RTLD_NEXT` means to its callers.
