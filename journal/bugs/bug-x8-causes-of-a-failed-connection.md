# X8: three failures to connect were reported as something else

**Found by** a model checking the product against outside specifications.

**How it showed.** A refused certificate and a host of the wrong role gave "broke off". A missing CA file gave "is not an address".

**Cause.** Errors are reworded so that they quote nothing of the address, and these had no wording.

**Fix.** Each has a fixed text.

**Test.** `TestFailureToConnectNamesItsCause`, for the role and the file. The certificate was checked with the program that first
showed the bug.

**Cost, and what failed.** Nothing.
