// Part of the preloaded library. It stands before the C library's rand, random and drand48, and seeds
// each anew at its first draw in a clone, unless the clone has seeded it itself.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

#include "agent.h"

#pragma weak dlsym
WEAK void *__libc_dlopen_mode(const char *name, int mode), *__libc_dlsym(void *library, const char *name);
WEAK const char *gnu_get_libc_version(void);

#define MOST_TABLES 8
#define MOST_STATES 32

// Before glibc 2.34 only some programs have dlsym.
static void *find(const char *name)
{
	return dlsym ? dlsym(RTLD_NEXT, name) : __libc_dlsym(__libc_dlopen_mode("libc.so.6", RTLD_LAZY | RTLD_NOLOAD), name);
}

#define FUNCTIONS(each) \
	each(rand) each(random) each(drand48) each(lrand48) each(mrand48) each(srand) each(srandom) each(srand48) each(seed48) \
	each(lcong48) each(initstate) each(setstate) each(rand_r) each(erand48) each(nrand48) each(jrand48)

#define DECLARE(name) static __typeof__(name) *volatile next_##name;
FUNCTIONS(DECLARE)
#define NEXT(name) ({ if (!next_##name) next_##name = find(#name); next_##name; })

// Foreign-function interfaces look a name up in the C library itself, and so pass a preloaded library by.
#define STAND_BEFORE(name) stand_before(#name, NEXT(name));
__attribute__((constructor)) static void cover_lookups(void)
{
	if ((dlsym || __libc_dlsym) && is_parent()) {
		FUNCTIONS(STAND_BEFORE)
	}
}

// In glibc, rand is random.
enum generator { RANDOM, RAND48, MUSLS_RAND, GENERATORS };
#define RAND (gnu_get_libc_version ? RANDOM : MUSLS_RAND)

static volatile char own[GENERATORS]; // whether its state is the clone's own

static void fill(void *state, size_t size)
{
	if (getentropy(state, size) != 0)
		abort();
}

// Threads that race each seed it before they draw.
static void renew(enum generator g)
{
	if (own[g] || !is_clone())
		return;
	unsigned short seed[3];
	fill(seed, sizeof seed);
	if (g == RAND48)
		NEXT(seed48)(seed);
	else
		(g == RANDOM ? NEXT(srandom) : NEXT(srand))((unsigned)seed[0] << 16 | seed[1]);
	own[g] = 1;
}

int rand(void) { return renew(RAND), NEXT(rand)(); }
long random(void) { return renew(RANDOM), NEXT(random)(); }
double drand48(void) { return renew(RAND48), NEXT(drand48)(); }
long lrand48(void) { return renew(RAND48), NEXT(lrand48)(); }
long mrand48(void) { return renew(RAND48), NEXT(mrand48)(); }

void srand(unsigned seed) { own[RAND] = is_clone(), NEXT(srand)(seed); }
void srandom(unsigned seed) { own[RANDOM] = is_clone(), NEXT(srandom)(seed); }
void srand48(long seed) { own[RAND48] = is_clone(), NEXT(srand48)(seed); }
unsigned short *seed48(unsigned short seed[3]) { return own[RAND48] = is_clone(), NEXT(seed48)(seed); }

// Seeding it anew would undo the multiplier that this sets.
void lcong48(unsigned short parameters[7]) { own[RAND48] = 1, NEXT(lcong48)(parameters); }

// A library may lend random a table of its own, and then put the program's back. So the
// last few tables to be set aside are remembered.
static struct {
	const char *table;
	char own;
} aside[MOST_TABLES];

static char *is_own(const char *table)
{
	static unsigned oldest;
	for (int i = 0; i < MOST_TABLES; i++)
		if (aside[i].table == table)
			return &aside[i].own;
	unsigned i = oldest++ % MOST_TABLES;
	aside[i].table = table;
	aside[i].own = is_clone();
	return &aside[i].own;
}

char *initstate(unsigned seed, char *table, size_t size)
{
	char *former = NEXT(initstate)(seed, table, size);
	if (former) {
		*is_own(former) = own[RANDOM];
		own[RANDOM] = is_clone();
	}
	return former;
}

char *setstate(char *table)
{
	char *former = NEXT(setstate)(table);
	if (former) {
		*is_own(former) = own[RANDOM];
		own[RANDOM] = *is_own(table);
	}
	return former;
}

// rand_r and the like draw from a state that the program holds, and seeds by writing to it. So one
// is renewed if it still holds what the parent's last draw left.
static struct held {
	void *volatile state;
	volatile uint64_t left;
} held[MOST_STATES];

#define RENEWED UINT64_MAX // no state holds that

static uint64_t value_of(const void *state, size_t size)
{
	const unsigned short *parts = state;
	return size == sizeof(unsigned) ? *(const unsigned *)state : (uint64_t)parts[2] << 32 | (uint64_t)parts[1] << 16 | parts[0];
}

// In the parent it returns the state's entry, which must be told what the draw leaves, if there is room for one.
static struct held *renew_held(void *state, size_t size)
{
	int cloned = is_clone();
	for (struct held *h = held; h < held + MOST_STATES; h++) {
		if (!cloned && !h->state)
			__sync_bool_compare_and_swap(&h->state, NULL, state);
		if (h->state == state && !cloned)
			return h;
		if (h->state == state) {
			if (h->left == value_of(state, size))
				fill(state, size);
			h->left = RENEWED;
		}
		if (h->state == state || !h->state)
			break;
	}
	return NULL;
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
