# K44: `prod.env` and `.envrc` were shipped with no stop

**Found by** a model reproducing what the documents admitted.

**How it showed.** Both reached `/app`.

**Cause.** Only names that begin with `.env` and no further letter were known.

**Fix.** Names that end in `.env`, and `.envrc`, stop the deploy too. `example.env` is a template.

**Test.** `TestWhatShips`, "other dotenvs" and "others named".

**Cost, and what failed.** A folder that has such a file must list it under `ship` or ignore it. Two cases of the report were not
tried: an ignored file inside a folder under `ship`, and other files in an OCI layout's folder.
