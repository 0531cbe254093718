// Part of the preloaded library. It renews the generators of PHP, which has no agent.
#include <errno.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "agent.h"

WEAK void php_mt_srand(uint32_t seed);
WEAK double php_combined_lcg(void);
WEAK void tsrm_get_ls_cache(void); // only where each thread has its own PHP
WEAK extern void *random_globals[]; // since PHP 8.2

// The generator behind lcg_value is two numbers below these. No function seeds it, and each version of PHP keeps it
// somewhere else. But a draw is the numbers' difference, so it shows which two words they are.
static const int32_t moduli[] = {2147483563, 2147483399};

static int64_t draw(void) { return php_combined_lcg() / 4.656613e-10 + 0.5; }

static int gave(const volatile int32_t *state, int64_t drawn)
{
	int64_t difference = (int64_t)state[0] - state[1];
	return difference == drawn || difference + moduli[0] - 1 == drawn;
}

static void *search(void *start, unsigned long size)
{
	int64_t drawn = draw();
	for (int32_t *state = start; (char *)(state + 2) <= (char *)start + size; state++)
		if (gave(state, drawn) && gave(state, drawn = draw()))
			return state;
	return NULL;
}

// Reports whether two words can be read there. The kernel tries, as it takes them for a mask of signals and a wrong request.
static int readable(void **at)
{
	for (int i = 0; i < 2; i++)
		if (!at || (syscall(SYS_rt_sigprocmask, -1L, at + i, NULL, sizeof *at), errno == EFAULT))
			return 0;
	return 1;
}

static int32_t *find_lcg(void)
{
	if (!random_globals)
		return search_variables(php_combined_lcg, search);
	void **status = random_globals[0]; // 8.2 and 8.3 have it on the heap
	return (readable(status) && readable(status[1]) ? search(status[1], sizeof moduli) : NULL) ?: search_variables(random_globals, search);
}

void renew_php(void)
{
	static int done;
	uint32_t seeds[3];
	if (!php_mt_srand || tsrm_get_ls_cache || done || !is_clone() || syscall(SYS_gettid) != syscall(SYS_getpid))
		return;
	done = 1;
	int before = errno;
	if (syscall(SYS_getrandom, seeds, sizeof seeds, 0) == sizeof seeds) {
		php_mt_srand(seeds[2]);
		int32_t *state = php_combined_lcg ? find_lcg() : NULL;
		for (int i = 0; state && i < 2; i++)
			state[i] = 1 + seeds[i] % (moduli[i] - 1);
	}
	errno = before;
}
