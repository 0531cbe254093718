# J2120: a server under an image's script dies of the base image's StopSignal, and loses its confirmed orders

Found by a model testing start scripts from outside. It is a regression from [J2043](bug-j2043-stop-signal-under-a-script.md)'s fix (ee9fda07).
A container image has a StopSignal from its base, and a script that runs the server without `exec`. The server saves its orders on SIGTERM.
After `forktree delete`, 20 of 20 are lost: with Go and Ruby under SIGQUIT (nginx's and PHP-FPM's), Node.js under SIGUSR1 (HAProxy's),
and Python under SIGINT. At c03f4e22 all four save all their orders. With no StopSignal, Go and Node.js were tried, and save them now.

**Promise.** P211 and P253: a server gets SIGTERM and its `grace`. J2043's page says that a server which saves its work on SIGTERM
is spared, and names only Go and Java as exceptions. No manifest key overrides the StopSignal.

**Cause.** `termination.signalFor` takes a bit in `SigCgt` to mean that the program wants that signal. Languages' runtimes set those bits
themselves, to dump stacks, raise an exception or open a debugger. The server is then marked as signalled, and gets no SIGTERM even if it lives on.

**Fix.** J2043's fix is undone.

**Test.** `TestServerThatOutlivesItsScriptGetsTheSignalThatItHandles`, for SIGTERM.
