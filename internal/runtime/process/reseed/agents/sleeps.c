// Part of the preloaded library. A clone's sleep goes on for what the kernel said was left of it
// at the checkpoint, and the kernel says that only to a caller who asks. So these always ask.
#include <errno.h>
#include <time.h>
#include <unistd.h>

static int sleep_for(const struct timespec *length, struct timespec *left)
{
	struct timespec unwanted;
	int failure = clock_nanosleep(CLOCK_REALTIME, 0, length, left ?: &unwanted);
	if (failure)
		errno = failure;
	return failure ? -1 : 0;
}

int nanosleep(const struct timespec *length, struct timespec *left) { return sleep_for(length, left); }

int usleep(useconds_t micros) { return sleep_for(&(struct timespec){micros / 1000000, micros % 1000000 * 1000L}, NULL); }
