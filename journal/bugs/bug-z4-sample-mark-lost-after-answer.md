# Z4: a sample's later call arrived as a real one

**Found by.** A model running a shop's real work from outside.

**How it showed.** A checkout answered its sample and then called with the copied header. Each of 6 new instances made one real charge.

**Cause.** The header was kept only while a sample was open.

**Fix.** The program's word is taken.

**Test.** `TestASamplesMarkGoesWithTheCallsThatCopyIt`. It replaces a test which demanded that the mark be dropped with no sample open.

**Cost.** None.
