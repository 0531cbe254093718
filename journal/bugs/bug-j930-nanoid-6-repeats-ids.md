# J930: clones repeated the ids of nanoid 6

**Showed.** A tester's clones gave 180 buyers 92 different tickets, with no warning.

**Cause.** The agent took every file of nanoid for one that keeps bytes and reads their length before each draw. Version 6 keeps a string.

**Fix.** In the parent, `Buffer`'s `toString` gives a stand-in to a call whose source has that shape, also in a minified bundle. Its length is 0 in a clone, so nanoid draws again.
A version is taken for renewed only by its source; any other that draws in bulk is warned of. With nanoid 3.3, 5.1 and 6.0, 90 of 90 ids differed.

**Test.** `TestStateThatALibraryMadeOfRandomBytesIsRenewed`, `TestLibraryThatIsNotRenewedDoesNotPassSilently`.

**Cost.** Some stack traces in the parent. A clone puts the method back at its first call.

**Attacked.** A tester found no repeat with nanoid 6. Modules loaded as before with ES modules, loaders, pirates and core-js.
