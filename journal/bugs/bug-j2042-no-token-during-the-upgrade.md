# J2042: during the upgrade from 0.3, an upgraded node refuses `token create`, for a reason that is untrue

Found by a model testing the operator's tools from outside. One of four nodes is upgraded. `token create` through it fails with
"some nodes run an older version of forktree, and would refuse the token". Through a node of 0.3 it succeeds, and all four nodes take that
token. So a token that leaks or expires while one site tries the new version can be replaced only through an old node.

**Promise.** docs/operations.md: "Creating one needs every node to be of 0.3 or later."

**Cause.** `CreateToken` asks `CheckFormats`, which compares with the present format. That was raised from 3 to 4, and tokens need only 3.

**Fix.** It asks for format 3. `TestRollingUpgradeUnderLoadLosesNoRequest` creates a token through the first upgraded node.
