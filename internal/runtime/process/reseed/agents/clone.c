// Part of the preloaded library. It notices that a process has become a clone. PHP, whose generator has
// no agent, asks for the time or accepts a connection before it serves, and so is seeded anew there.
#include <errno.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>

#include "agent.h"

// No header of the C library's may declare these functions here.
long syscall(long number, ...);
WEAK void *dlsym(void *handle, const char *name);
#define RTLD_NEXT ((void *)-1)

#define WARMUP "/etc/forktree-warmup" // only the parent has it

// These are null until the constructor has run, and where there is no dlsym.
static int (*next_clock_gettime)(int, long *), (*next_gettimeofday)(long *, void *);
static int (*next_accept)(int, void *, void *), (*next_accept4)(int, void *, void *, int);

// A fork wipes this as a clone does, so only the file tells them apart. It is null outside the parent.
enum { WIPED, LOOKING, IN_PARENT };
static volatile int *state;

static int in_parent(void)
{
	int before = errno, found = syscall(SYS_faccessat, AT_FDCWD, WARMUP, 0L) == 0;
	errno = before;
	return found;
}

// No server runs as root. CRIU does, and loads this library too.
int is_parent(void) { return syscall(SYS_getuid) != 0 && in_parent(); }

int is_clone(void)
{
	static volatile int cloned;
	while (!cloned && state && *state != IN_PARENT) {
		*state = LOOKING; // a checkpoint after this wipes it, and so voids what the look found
		if (in_parent())
			__sync_bool_compare_and_swap(state, LOOKING, IN_PARENT);
		else
			cloned = 1;
	}
	return cloned;
}

__attribute__((constructor)) static void start(void)
{
	if (dlsym) {
		next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
		next_gettimeofday = dlsym(RTLD_NEXT, "gettimeofday");
		next_accept = dlsym(RTLD_NEXT, "accept");
		next_accept4 = dlsym(RTLD_NEXT, "accept4");
	}
	if (is_parent())
		state = wiped_page();
}

static int read_clock(int clock, long *now)
{
	return next_clock_gettime ? next_clock_gettime(clock, now) : syscall(SYS_clock_gettime, clock, now);
}

int clock_gettime(int clock, long *now)
{
	enum { PROCESS_CPU = 2, THREAD_CPU = 3 }; // and a negative one names its process or thread
	renew_php();
	if (clock >= 0 && clock != PROCESS_CPU && clock != THREAD_CPU)
		return read_clock(clock, now);
	int result, cloned;
	do {
		cloned = is_clone();
		if ((result = read_clock(clock, now)) == 0)
			carry_cpu_clock(clock, now, cloned);
	} while (cloned != is_clone());
	return result;
}

int gettimeofday(long *now, void *zone)
{
	renew_php();
	return next_gettimeofday ? next_gettimeofday(now, zone) : syscall(SYS_gettimeofday, now, zone);
}

long time(long *copy)
{
	enum { REALTIME_COARSE = 5 };
	long now[2];
	if (clock_gettime(REALTIME_COARSE, now) != 0)
		return -1;
	if (copy)
		*copy = *now;
	return *now;
}

int accept(int fd, void *address, void *size)
{
	int result = next_accept ? next_accept(fd, address, size) : syscall(SYS_accept, fd, address, size);
	renew_php();
	return result;
}

int accept4(int fd, void *address, void *size, int flags)
{
	int result = next_accept4 ? next_accept4(fd, address, size, flags) : syscall(SYS_accept4, fd, address, size, flags);
	renew_php();
	return result;
}
