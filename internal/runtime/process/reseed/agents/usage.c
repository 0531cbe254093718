// Part of the preloaded library. The kernel counts a clone's CPU time from zero, and has no call that sets it. So
// the parent keeps the highest that it has read from each counter, and a clone adds that to what it reads.
// Each reading is made again if the checkpoint fell within it.
#include <sys/syscall.h>

#include "agent.h"

long syscall(long number, ...); // no header of the C library's may declare these functions here
int clock_gettime(int clock, long *now);

#define MILLION 1000000L
#define BILLION 1000000000L

// A counter is a process's, since a fork's begin at zero. Those that find no place within PROBES share the last.
#define PLACES 8192
#define PROBES 32
static struct counter {
	volatile unsigned long name;
	volatile long highest;
} counters[PLACES + 1];

// A counter's kind is one of these, plus its place in the structure that has it.
enum { CPU_CLOCK = 0, TIMES = 4, OWN_USAGE = 8, CHILDRENS_USAGE = 32, THREADS_USAGE = 64 };

static struct counter *find(long pid, long task, int kind, int adding)
{
	unsigned long name = pid << 40 | task << 8 | kind, first = name * 0x9e3779b97f4a7c15 >> 32;
	for (int i = 0; i < PROBES; i++) {
		struct counter *c = &counters[(first + i) % PLACES];
		if (adding && !c->name)
			__sync_bool_compare_and_swap(&c->name, 0, name);
		if (c->name == name || !c->name)
			return c;
	}
	return &counters[PLACES];
}

static long carry(long pid, long task, int kind, long value, int cloned)
{
	struct counter *c = find(pid, task, kind, !cloned);
	if (cloned)
		return c->highest + value;
	for (long seen = c->highest; seen < value; seen = c->highest)
		__sync_bool_compare_and_swap(&c->highest, seen, value);
	return value;
}

// A time is its seconds, and then so many parts of one.
static void carry_time(long pid, long task, int kind, long *time, long parts, int cloned)
{
	long value = carry(pid, task, kind, time[0] * parts + time[1], cloned);
	time[0] = value / parts;
	time[1] = value % parts;
}

void carry_cpu_clock(int clock, long *time, int cloned)
{
	// The kernel's number for a CPU clock has a task, or 0 for the caller, then a bit for a thread, and two for the measure.
	enum { PROCESS_CPU = 2, THREAD = 4, SCHEDULED = 2, DEVICE = 3 };
	if (clock >= 0)
		clock = ~0U << 3 | (clock == PROCESS_CPU ? 0 : THREAD) | SCHEDULED;
	if ((clock & 7) == DEVICE)
		return;
	long pid = syscall(SYS_getpid), task = ~(clock >> 3);
	if (!task)
		task = clock & THREAD ? syscall(SYS_gettid) : pid;
	carry_time(pid, task << 1 | !!(clock & THREAD), CPU_CLOCK + (clock & 3), time, BILLION, cloned);
}

long clock(void)
{
	enum { PROCESS_CPU = 2 };
	long now[2];
	return clock_gettime(PROCESS_CPU, now) == 0 ? now[0] * MILLION + now[1] / 1000 : -1;
}

// A struct rusage has two times, four sizes, and then counts of faults, switches and the like.
int getrusage(int who, long *usage)
{
	enum { CHILDREN = -1, THREAD = 1, USER = 0, SYSTEM = 2, FIRST_COUNT = 8, WORDS = 18 };
	int cloned, kind = who == CHILDREN ? CHILDRENS_USAGE : who == THREAD ? THREADS_USAGE : OWN_USAGE;
	long pid = syscall(SYS_getpid), task = who == THREAD ? syscall(SYS_gettid) : pid;
	do {
		cloned = is_clone();
		if (syscall(SYS_getrusage, who, usage) != 0)
			return -1;
		carry_time(pid, task, kind + USER, usage + USER, MILLION, cloned);
		carry_time(pid, task, kind + SYSTEM, usage + SYSTEM, MILLION, cloned);
		for (int i = FIRST_COUNT; i < WORDS; i++)
			usage[i] = carry(pid, task, kind + i, usage[i], cloned);
	} while (cloned != is_clone());
	return 0;
}

// The result counts ticks since the machine's start, which no time namespace moves. So it is taken from a clock that one does.
long times(long *ticks)
{
	enum { WORDS = 4, MONOTONIC = 1, PER_SECOND = 100 };
	long pid = syscall(SYS_getpid), now[2];
	int cloned;
	do {
		cloned = is_clone();
		if (syscall(SYS_times, ticks) == -1)
			return -1;
		for (int i = 0; ticks && i < WORDS; i++)
			ticks[i] = carry(pid, pid, TIMES + i, ticks[i], cloned);
	} while (cloned != is_clone());
	return clock_gettime(MONOTONIC, now) == 0 ? now[0] * PER_SECOND + now[1] / (BILLION / PER_SECOND) : -1;
}
