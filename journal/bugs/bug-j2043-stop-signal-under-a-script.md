# J2043: a server under an image's start script gets SIGTERM in place of the image's StopSignal

Open. Found by a model testing the operator's tools from outside. A container image has the StopSignal SIGQUIT, and a script that runs its
server without `exec`. When the instance stops, the server gets SIGTERM. So it does with SIGINT and SIGUSR1. With `exec` it gets
the StopSignal. For nginx and PHP-FPM, SIGQUIT is the orderly stop and SIGTERM the abrupt one. Docker would pass the server no signal at all.

**Promise.** docs/images.md: the container image supplies the StopSignal. docs/servers.md: the signal is passed on to a shell's foreground
command, and to processes that have lost their parent.

**Cause.** The warden sends `StopSignal` only to the first process. `termination.advance` always sends SIGTERM.

**What was tried** (ee9fda07). A process on the function's port got the StopSignal if it had a handler for it. But languages' runtimes set such handlers themselves, so servers
that save on SIGTERM died of their base image's signal and lost orders ([J2120](bug-j2120-stop-signal-kills-a-server-under-a-script.md)). That is worse, and was undone.

**Test.** `TestServerThatOutlivesItsScriptGetsTheSignalThatItHandles`, for SIGINT, is the expected failure.
