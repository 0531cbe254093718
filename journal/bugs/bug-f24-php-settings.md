# F24: PHP from a folder ran without its settings

**Seen.** A page that throws gave 200 with a stack trace, where the node's own PHP gives 500.

**Cause.** The jail did not show `/etc/php`.

**Fix.** It shows `/etc/php*`, and the like for Perl, Mono, R, ImageMagick and crypto policies, with `timezone` and `os-release`. Only PHP was run.

**Test.** `TestPHPHasTheNodesSettings`.

**Cost, and what is left.** Every function from a folder can read what anybody may read in those folders.

**Second reading.** Ran the reproduction, and read the list of folders. Nothing found.
