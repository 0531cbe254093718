# J1545: a flag's number with a leading zero is read as octal

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** `forktree set shop --quota 0100` sets a quota of 64, and `deploy --traffic 025` gives the canary 21%. Both
succeed, and print the value that they took. `--quota 010` gave 8 in another run. Without the zeros both are right.

**Promise.** A command does what was typed, or refuses it. A manifest, `scale` and `traffic` read such numbers as decimal.

**Cause.** pflag's integer flags parse with base 0.

**Fix.** Every flag that takes a whole number loses its leading zeros first, in one place for all commands.

**Test.** `TestFlagsNumberWithALeadingZeroIsDecimal`.
