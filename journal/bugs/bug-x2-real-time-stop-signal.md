# X2: an image's `StopSignal` of `SIGRTMIN+3` became SIGTERM

**Found by** a model checking the product against outside specifications.

**How it showed.** The instance logged signal 15, and not 37.

**Cause.** An unknown name gave 0, which stood for the usual signal.

**Fix.** Docker's own parser reads the name, and one that it does not know refuses the deploy.

**Test.** `TestImageIsStoppedWithItsOwnSignal`.

**Cost, and what failed.** One more small module.
