# J1932: a whole secret is logged in decimal if Node prints it as a Uint8Array

Found by a model testing the fixes from outside. 191e63c5 has it too. A server makes a key with `new TextEncoder().encode(secret)`, as for a JWT,
and gives that to `console.log`. `forktree logs` shows all 32 bytes, in lines such as `107,  57,  88, 119,  50, 109,  81, 55,`. With `key.join(', ')` they are hidden.

**Promise.** threat-model.md: a secret is blotted out, also in decimal, as are any 8 of its bytes that mix letters and digits.

**Cause.** Node pads its columns, and `fromNumbers` skips only one space between numbers.

**Fix.** Padding is skipped. In decimal any four bytes are hidden, since Node's rows can be that short. A last row of fewer is shown.

**Test.** `TestSecretIsHiddenInNodesColumns`.
