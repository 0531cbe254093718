# What CRIU needs, what it loses, and what a clone could hide

Test bed: one VM without AMX, Linux 7.3. CRIU 3.17 is Debian's; 4.1.1 and 4.2 were built from source.

## `criu check` proves little

It passes on a processor with AMX, where 3.17 can save no second thread. It passes with 4.1.1, which then cannot save a listening socket
without the shim. In both cases the error told the user to close devices.

Now a node clones a small threaded server, first without the shim and then with it. That server is forktree's own binary under another
name, so the trial needs no compiler and no language. `doctor` took 0.85 s with it. A later failure asks for a change to the server only if CRIU names something
that the server holds.

Trying 4.2 showed that it had moved the length of a run of pages to a new field, so that no deploy could have worked with it.

## AMX, without an AMX machine

CRIU 3.17 has 4,096 bytes for a thread's registers, and AMX makes them 11,008. Linux cuts a short read off, but refuses a short write. In CRIU's
source only one place writes them, after its code has run in a thread other than the first. A restore sets them by `sigreturn`, with the features that it knows.
So the shim reads the whole state, lays CRIU's part over it, and writes that.

To test it, a second library under the shim makes the kernel seem to have 11,008 bytes, with both of its rules. 0.1 then failed with the very words that
the real machine had given, `Can't set FPU registers`, and with the new shim the four examples pass. **No real AMX processor has run it.**

CRIU also saves neither the tiles nor a process's permission to use them, so a server that did would die of `SIGILL` in its clones.
Asking for the permission in CRIU, for clones to inherit, would make small signal stacks invalid. So the request is refused, in the parent too.

## What a clone could tell

A probe gives a process state of many kinds, and makes 115 readings of it again in a clone.

| It found | Now |
|---|---|
| Files in `/tmp` lost fractions of a second, times of access and inode numbers, and pipes were gone | carried, with hard links and folders' times |
| A listener lost `TCP_NODELAY` and ten more TCP options; IP's were lost on all sockets | read at the checkpoint and set in each clone |
| An eventfd lost `EFD_SEMAPHORE`: a read gave 6 and not 1. CRIU 4.2's source does the same | the deploy is refused |
| `/proc/self/cmdline` and `environ` were empty in some runs: the kernel does not wait for the pager there | those pages are no longer lazy |
| CPU time, affinity and a few other hints; the peer of a socket pair is root | documented |

Reading CRIU's source found three more before the probe ran: 3.17 drops the registration for `membarrier`, our shim dropped limits that the server had
changed, and System V objects are not saved at all. The shim mends the first two, and the third refuses the deploy.

Inode numbers matter because SQLite will not write to a database whose number has changed. A new tmpfs counts up from 2, so the files are made in their
old order, and unnamed files use up the gaps. Our first repair of the options set `IP_TOS` last, and the probe showed that this changes `SO_PRIORITY`.

## The wall

All functions are one user, and keyrings belong to a user. A user for each function would need owners to be agreed across the fleet; a seccomp filter that
says there are no keyrings needs nothing. It also refuses user namespaces, in which a function could mount a tmpfs of any size.

Refusing `memfd_create` would have been as simple, but ordinary programs use it. The warden instead adds up the nameless files that its processes have open or
mapped, by inode, and the System V segments. That covers shared anonymous memory whose pages have been unmapped. It does not cover a file that is
in flight in a socket, or the kernel's buffers. Only a memory cgroup would.
