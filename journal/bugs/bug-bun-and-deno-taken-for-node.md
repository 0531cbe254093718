# Bun repeated its ids, and Deno died in the agent for Node.js (closed)

**Showed.** Clones of a Bun server repeated `crypto.randomUUID`. A Deno server died as it started, in `/forktree/node.cjs`.

**Cause.** Both export Node.js's interface for addons, by which the preloaded library chose to put its `--require` in `NODE_OPTIONS`. Bun ignores that, and Deno obeys it.

**Fix.** Node.js is known by `node::Start`. Another runtime with that interface has the option taken out again, since npm may have started it. So has Node.js under its
permission model. Whatever the agent throws is printed and leaves the server running, and the agent marks itself as at work only at its end.
Each of these is then [refused](../decisions/clone-contract-generators.md) until `shared_generators` names it. With that line, Bun and Deno were cloned by hand.

**Test.** `TestProgramWhoseGeneratorsAreNotRenewedIsRefusedUntilItIsNamed`, with a C++ program that exports the same names.
