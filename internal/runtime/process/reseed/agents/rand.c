// Part of the preloaded library. It stands before the C library's rand, random and drand48, and seeds
// each anew at its first draw in a clone, unless the program gave it a seed that every replica has.
// As the other agents do, it names each seed in a parent, and a deploy compares those of two starts.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#pragma weak dlsym
#define WEAK __attribute__((weak))
WEAK void *__libc_dlopen_mode(const char *name, int mode), *__libc_dlsym(void *library, const char *name);
WEAK const char *gnu_get_libc_version(void);
void *wiped_page(void); // in preload.c

#define WARMUP "/etc/forktree-warmup"
#define SEEDS "/tmp/.forktree-seeds"
#define RENEWED "/dev/forktree/renewed"
#define SMALL_SEED 65536 // those below are taken for constants
#define MOST_NOTES 32    // for a process; a generator that is seeded more often is always renewed
#define MOST_TABLES 8

// Before glibc 2.34 only some programs have dlsym.
static void *find(const char *name) { return dlsym ? dlsym(RTLD_NEXT, name) : __libc_dlsym(__libc_dlopen_mode("libc.so.6", RTLD_LAZY | RTLD_NOLOAD), name); }

#define NEXT(name) ({ static __typeof__(name) *volatile next; next ?: (next = find(#name)); })

// In glibc, rand is random.
enum generator { RANDOM, RAND48, MUSLS_RAND, GENERATORS };
#define RAND (gnu_get_libc_version ? RANDOM : MUSLS_RAND)

// A seed's name is a hash of it, or one of these.
#define STAYS 0
#define ALWAYS UINT64_MAX
static volatile uint64_t names[GENERATORS];
static volatile char *volatile seen; // for each generator; reads as zero in a new clone or fork

static int in_parent(void) { return access(WARMUP, F_OK) == 0; }

static uint64_t hash(uint64_t seed) { return seed * 0x9e3779b97f4a7c15 >> 2 | 1; }

static int write_note(uint64_t name)
{
	long fd = syscall(SYS_openat, AT_FDCWD, SEEDS, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
	if (fd < 0)
		return 0;
	char line[20];
	syscall(SYS_write, fd, line, (long)snprintf(line, sizeof line, "%lx\n", name));
	syscall(SYS_close, fd);
	return 1;
}

static uint64_t note(uint64_t seed)
{
	static volatile uint64_t noted[MOST_NOTES];
	static volatile int count, cloned;
	if (seed < SMALL_SEED || cloned || (cloned = !in_parent()))
		return STAYS;
	uint64_t name = hash(seed);
	for (int i = 0; i < MOST_NOTES; i++)
		if (noted[i] == name)
			return name;
	int place = count; // threads that race only note a seed twice
	count = place + (place < MOST_NOTES);
	return place < MOST_NOTES && write_note(name) ? noted[place] = name : ALWAYS;
}

static void seeded(enum generator g, uint64_t seed)
{
	int before = errno;
	uint64_t name = note(seed);
	if (name != STAYS && !seen)
		seen = wiped_page();
	names[g] = name;
	errno = before;
}

static int is_renewed(uint64_t name)
{
	long fd = syscall(SYS_openat, AT_FDCWD, RENEWED, O_RDONLY | O_CLOEXEC), size;
	char text[256];
	uint64_t line = 0;
	int found = 0;
	while (fd >= 0 && (size = syscall(SYS_read, fd, text, sizeof text)) > 0)
		for (char *at = text; at < text + size; at++) {
			found |= *at == '\n' && line == name;
			line = *at == '\n' ? 0 : line << 4 | (*at <= '9' ? *at - '0' : *at - 'a' + 10);
		}
	if (fd >= 0)
		syscall(SYS_close, fd);
	return found || line == name;
}

// Threads that race each seed it before they draw.
static void renew(enum generator g)
{
	uint64_t name = names[g];
	if (name == STAYS || seen[g])
		return;
	int before = errno;
	if (in_parent()) {
		seen[g] = 1;
	} else {
		unsigned short seed[3];
		if (name == ALWAYS || is_renewed(name)) {
			if (getentropy(seed, sizeof seed) != 0)
				abort();
			if (g == RAND48)
				NEXT(seed48)(seed);
			else
				(g == RANDOM ? NEXT(srandom) : NEXT(srand))((unsigned)seed[0] << 16 | seed[1]);
		}
		names[g] = STAYS;
	}
	errno = before;
}

int rand(void) { return renew(RAND), NEXT(rand)(); }
long random(void) { return renew(RANDOM), NEXT(random)(); }
double drand48(void) { return renew(RAND48), NEXT(drand48)(); }
long lrand48(void) { return renew(RAND48), NEXT(lrand48)(); }
long mrand48(void) { return renew(RAND48), NEXT(mrand48)(); }

void srand(unsigned seed) { seeded(RAND, seed), NEXT(srand)(seed); }
void srandom(unsigned seed) { seeded(RANDOM, seed), NEXT(srandom)(seed); }
void srand48(long seed) { seeded(RAND48, (uint32_t)seed), NEXT(srand48)(seed); }

static uint64_t joined(const unsigned short *seed) { return (uint64_t)seed[2] << 32 | (uint64_t)seed[1] << 16 | seed[0]; }

unsigned short *seed48(unsigned short seed[3]) { return seeded(RAND48, joined(seed)), NEXT(seed48)(seed); }

// Seeding it anew would undo the multiplier that this sets.
void lcong48(unsigned short parameters[7]) { seeded(RAND48, 0), NEXT(lcong48)(parameters); }

// A library may lend random a table of its own, and then put the program's back. So the
// names of the last few tables to be set aside are kept.
static struct { const char *table; uint64_t name; } aside[MOST_TABLES];

static uint64_t *name_of(const char *table)
{
	static unsigned oldest;
	for (int i = 0; i < MOST_TABLES; i++)
		if (aside[i].table == table)
			return &aside[i].name;
	unsigned i = oldest++ % MOST_TABLES;
	aside[i].table = table, aside[i].name = STAYS;
	return &aside[i].name;
}

char *initstate(unsigned seed, char *table, size_t size)
{
	char *former = NEXT(initstate)(seed, table, size);
	if (former) {
		*name_of(former) = names[RANDOM];
		seeded(RANDOM, seed);
	}
	return former;
}

char *setstate(char *table)
{
	char *former = NEXT(setstate)(table);
	if (former) {
		*name_of(former) = names[RANDOM];
		names[RANDOM] = *name_of(table);
	}
	return former;
}

// rand_r and the like have no call that seeds them, so a state's seed is what it holds at its first draw in a parent.
// It is renewed only if it still holds what the last draw left. One that the program writes to itself is left alone.
static struct held {
	void *volatile state;
	volatile uint64_t name, left;
} held[MOST_NOTES];
static volatile char *volatile held_seen; // as seen, for each of those

#ifdef __aarch64__
__attribute__((target("no-outline-atomics"))) // which are in a library
#endif
static int claim(struct held *h, void *state) { return __sync_bool_compare_and_swap(&h->state, NULL, state); }

static uint64_t value_of(const void *state, size_t size) { return size == sizeof(unsigned) ? *(const unsigned *)state : joined(state); }

static struct held *first_draw(struct held *h, void *state, uint64_t seed)
{
	static volatile int cloned;
	if (cloned || (cloned = !in_parent()))
		return NULL;
	if (!held_seen)
		held_seen = wiped_page();
	while (h < held + MOST_NOTES && !claim(h, state))
		h++;
	if (h == held + MOST_NOTES)
		return NULL;
	h->name = seed >= SMALL_SEED && write_note(hash(seed)) ? hash(seed) : STAYS;
	return h;
}

// Returns the state's entry, which must be told what the draw leaves, or NULL.
static struct held *renew_held(void *state, size_t size)
{
	struct held *h = held;
	while (h < held + MOST_NOTES && h->state && h->state != state)
		h++;
	if (h == held + MOST_NOTES)
		return NULL;
	int before = errno;
	if (h->state != state) {
		h = first_draw(h, state, value_of(state, size));
	} else if (h->left != value_of(state, size)) {
		h->name = STAYS;
	} else if (h->name != STAYS && !held_seen[h - held]) {
		if (in_parent()) {
			held_seen[h - held] = 1;
		} else {
			if (is_renewed(h->name) && getentropy(state, size) != 0)
				abort();
			h->name = STAYS;
		}
	}
	errno = before;
	return h;
}

#define DRAW_HELD(name, size) ({ \
	struct held *h = renew_held(state, size); \
	__auto_type drawn = NEXT(name)(state); \
	if (h) \
		h->left = value_of(state, size); \
	drawn; \
})

int rand_r(unsigned *state) { return DRAW_HELD(rand_r, sizeof *state); }
double erand48(unsigned short state[3]) { return DRAW_HELD(erand48, 3 * sizeof *state); }
long nrand48(unsigned short state[3]) { return DRAW_HELD(nrand48, 3 * sizeof *state); }
long jrand48(unsigned short state[3]) { return DRAW_HELD(jrand48, 3 * sizeof *state); }
