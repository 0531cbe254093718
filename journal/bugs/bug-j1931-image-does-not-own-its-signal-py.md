# J1931: a container image whose start script changes the modes of its own Python no longer starts

Found by a model testing the fixes from outside. It comes from the fix of K71: 191e63c5 is right. An image with no `User` has its Python in
`/opt/app`. Its script runs `set -e; chmod -R go-w /opt/app`, and then the server. The deploy fails: "chmod: changing permissions of
'/opt/app/lib/python3.11/signal.py': Operation not permitted". In `/srv/app` it serves.

**Promise.** images.md: such an image's user owns all its files, and the root file system can be written.

**Cause.** `extendSignalModules` mounts a copy that belongs to the machine's root. Unlike `/etc/hosts`, it is not given to the image's user.
By reading, the mount also keeps a script from removing or replacing that file.

**Fix.** The copy has its original's owner and mode. It still cannot be removed or renamed, which is K71's cost.

**Test.** `TestRootOfAnImageOwnsItsCopyOfTheModuleSignal`.
