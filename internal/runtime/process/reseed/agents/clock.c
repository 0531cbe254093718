// Part of the preloaded library. It stands between a program and the C library's clocks and
// accept, for two things. A deploy can move the date in a trial clone, for which the kernel has
// no namespace. And PHP's generator, which has no agent, is seeded anew as a clone wakes.
#include <errno.h>
#include <linux/fcntl.h>
#include <linux/mman.h>
#include <stdint.h>
#include <sys/syscall.h>

// No header of the C library's may declare these functions here.
long syscall(long number, ...);
__attribute__((weak)) void *dlsym(void *handle, const char *name);
#define RTLD_NEXT ((void *)-1)

#define AHEAD "/dev/forktree/ahead" // seconds, in decimal; only a trial clone has it
#define PAGE 4096

enum { REALTIME = 0, REALTIME_COARSE = 5, TAI = 11 };

// These are null until the constructor has run, and where there is no dlsym.
static int (*next_clock_gettime)(int, int64_t *), (*next_gettimeofday)(int64_t *, void *);
static int (*next_accept)(int, void *, void *), (*next_accept4)(int, void *, void *, int);

__attribute__((weak)) void php_mt_srand(uint32_t seed);
__attribute__((weak)) void tsrm_get_ls_cache(void); // only where each thread has its own PHP

static volatile char *awake; // reads as zero in a new clone or fork
static volatile long owner;  // a fork has another process id, and a clone the same
static volatile int64_t ahead;

static void read_ahead(void)
{
	char digits[18];
	int before = errno;
	int64_t seconds = 0;
	long fd = syscall(SYS_openat, AT_FDCWD, AHEAD, O_RDONLY | O_CLOEXEC);
	if (fd >= 0) {
		for (long i = 0, size = syscall(SYS_read, fd, digits, sizeof digits); i < size; i++)
			seconds = 10 * seconds + digits[i] - '0';
		syscall(SYS_close, fd);
	}
	ahead = seconds;
	errno = before;
}

// Threads that race only do the same twice.
static void wake(void)
{
	long pid = syscall(SYS_getpid);
	int cloned = pid == owner, php = php_mt_srand && !tsrm_get_ls_cache;
	uint32_t seed;
	if (cloned)
		read_ahead();
	if (php && syscall(SYS_gettid) != pid)
		return;
	*awake = 1;
	owner = pid;
	if (cloned && php && syscall(SYS_getrandom, &seed, sizeof seed, 0) == sizeof seed)
		php_mt_srand(seed);
}

static inline void notice_clone(void)
{
	if (awake && !*awake)
		wake();
}

__attribute__((constructor)) static void find_clocks(void)
{
	if (dlsym) {
		next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
		next_gettimeofday = dlsym(RTLD_NEXT, "gettimeofday");
		next_accept = dlsym(RTLD_NEXT, "accept");
		next_accept4 = dlsym(RTLD_NEXT, "accept4");
	}
	if (syscall(SYS_getuid) == 0)
		return; // No server runs as root. CRIU does, and loads this library too.
	read_ahead();
	long at = syscall(SYS_mmap, 0L, (long)PAGE, (long)(PROT_READ | PROT_WRITE), (long)(MAP_PRIVATE | MAP_ANONYMOUS), -1L, 0L);
	if (at != -1 && syscall(SYS_madvise, at, (long)PAGE, (long)MADV_WIPEONFORK) == 0) {
		owner = syscall(SYS_getpid);
		*(char *)at = 1;
		awake = (char *)at;
	}
}

__attribute__((visibility("hidden"))) int64_t seconds_ahead(void)
{
	notice_clone();
	return ahead;
}

// Both struct timespec and struct timeval begin with the seconds.
int clock_gettime(int clock, int64_t *now)
{
	notice_clone();
	int result = next_clock_gettime ? next_clock_gettime(clock, now) : syscall(SYS_clock_gettime, clock, now);
	if (result == 0 && (clock == REALTIME || clock == REALTIME_COARSE || clock == TAI))
		*now += ahead;
	return result;
}

int gettimeofday(int64_t *now, void *zone)
{
	notice_clone();
	int result = next_gettimeofday ? next_gettimeofday(now, zone) : syscall(SYS_gettimeofday, now, zone);
	if (result == 0 && now)
		*now += ahead;
	return result;
}

int64_t time(int64_t *copy)
{
	int64_t now[2];
	if (clock_gettime(REALTIME_COARSE, now) != 0)
		return -1;
	if (copy)
		*copy = *now;
	return *now;
}

int accept(int fd, void *address, void *size)
{
	notice_clone(); // a fork may wait here until the checkpoint
	int result = next_accept ? next_accept(fd, address, size) : syscall(SYS_accept, fd, address, size);
	notice_clone();
	return result;
}

int accept4(int fd, void *address, void *size, int flags)
{
	notice_clone();
	int result = next_accept4 ? next_accept4(fd, address, size, flags) : syscall(SYS_accept4, fd, address, size, flags);
	notice_clone();
	return result;
}
