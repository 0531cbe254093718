# J1824: on a connection with a named statement, other statements keep their old descriptions, and 19.99 is stored as 19

Found by a model testing PostgreSQL from outside. It is left of [J1571](bug-j1571-description-outlasts-search-path.md). A pool's `AfterConnect` prepares
one unrelated statement by name. A transaction inserts a sale, runs `SET LOCAL search_path`, and inserts 19.99 with the same text into another schema's
`numeric` column. It commits, and 19 is stored. Without the named statement, 19.99 is.

**Promise.** databases.md: the database describes and plans each statement afresh, unless the same transaction has just run that statement.

**Cause.** `forgetDescriptions` spares a connection that has a named statement, since pgx would forget that too. All its other descriptions then
last for the whole loan. With such an `AfterConnect`, that is every loan.

**Fix.** On such a connection the SDK empties pgx's cache of descriptions alone. pgx has no call for that, so it is reached by reflection, and a version
that renames the field would behave as before. A function gets the fix when it is next built.

**Test.** `TestNamedStatementKeepsNoOtherDescription`.

**Cost.** The round trip for a description, as on other connections.
