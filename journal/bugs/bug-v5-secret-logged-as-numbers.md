# V5: a secret was logged when its bytes were printed as numbers

**Found by** a model testing the operator's tools from outside.

**How it showed.** Node.js printed `<Buffer 73 6b 39 ...>`, with all 23 bytes.

**Cause.** Hex was known only with nothing between the bytes.

**Fix.** Hex and decimal are known with a space, a colon or a comma between the bytes, and so are the first 50 bytes, at which Node.js
cuts a Buffer.

**Test.** `TestSecretIsHiddenWhenItsBytesArePrintedAsNumbers`.

**Cost, and what failed.** A secret's spellings take about four times the memory, so their bound for one instance went from 8 to 32 MB.
