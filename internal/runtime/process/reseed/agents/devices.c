// Part of the preloaded library. Programs tell files apart by device and inode number:
// SQLite and Java keep track of their own locks that way. But each clone has file systems
// of its own, whose device numbers the kernel picks. So the C library's stat functions
// are replaced by ones that give those file systems the same numbers everywhere.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <linux/mman.h>
#include <linux/stat.h>
#include <stdint.h>
#include <sys/syscall.h>

long syscall(long number, ...); // no header of the C library's may declare stat here

// Package warden writes this file for each instance: the kernel's numbers for /tmp and
// for an image's root. A restored mapping shows the clone's own file. A deploy also tells
// by the mapping that a process uses these functions.
#define DEVICES "/dev/forktree/devices"
#define COUNT 2

// Such file systems have the major number 0, and the lowest free minor one. These count
// down from the highest.
#define LAST_MINOR 0xfffff

static uint64_t device(uint64_t minor) { return (minor & 0xff) | (minor & ~0xff) << 12; }

static const volatile uint64_t *devices(void)
{
	static const uint64_t *volatile mapped;
	// No server runs as root. CRIU does, loads this library too, and needs the kernel's numbers.
	if (!mapped && syscall(SYS_getuid) != 0) { // threads that race only map it twice
		int before = errno;
		long fd = syscall(SYS_openat, AT_FDCWD, DEVICES, O_RDONLY | O_CLOEXEC);
		if (fd >= 0) {
			long at = syscall(SYS_mmap, 0L, COUNT * sizeof *mapped, (long)PROT_READ, (long)MAP_PRIVATE, fd, 0L);
			syscall(SYS_close, fd);
			if (at != -1)
				mapped = (const uint64_t *)at;
		}
		errno = before;
	}
	return mapped;
}

// Returns 0 for a device that keeps the kernel's number.
static uint32_t fixed_minor(uint64_t real)
{
	const volatile uint64_t *own = devices();
	for (int i = 0; own && i < COUNT; i++)
		if (own[i] == real)
			return LAST_MINOR - i;
	return 0;
}

// On both processors, struct stat is the kernel's own and begins with the device.
static int amend(long result, uint64_t *status)
{
	uint32_t minor = result == 0 ? fixed_minor(*status) : 0;
	if (minor)
		*status = device(minor);
	return result;
}

static int stat_at(int folder, const char *name, void *status, int flags) { return amend(syscall(SYS_newfstatat, folder, name, status, flags), status); }

#define ALSO(name, same) __typeof__(same) name __attribute__((alias(#same)))

int fstatat(int folder, const char *name, void *status, int flags) { return stat_at(folder, name, status, flags); }
int stat(const char *name, void *status) { return stat_at(AT_FDCWD, name, status, 0); }
int lstat(const char *name, void *status) { return stat_at(AT_FDCWD, name, status, AT_SYMLINK_NOFOLLOW); }
int fstat(int fd, void *status) { return amend(syscall(SYS_fstat, fd, status), status); }
ALSO(fstatat64, fstatat);
ALSO(stat64, stat);
ALSO(lstat64, lstat);
ALSO(fstat64, fstat);

// Programs that were built for a glibc before 2.33 call these.
int __fxstatat(int version, int folder, const char *name, void *status, int flags) { return stat_at(folder, name, status, flags); }
int __xstat(int version, const char *name, void *status) { return stat_at(AT_FDCWD, name, status, 0); }
int __lxstat(int version, const char *name, void *status) { return stat_at(AT_FDCWD, name, status, AT_SYMLINK_NOFOLLOW); }
int __fxstat(int version, int fd, void *status) { return amend(syscall(SYS_fstat, fd, status), status); }
ALSO(__fxstatat64, __fxstatat);
ALSO(__xstat64, __xstat);
ALSO(__lxstat64, __lxstat);
ALSO(__fxstat64, __fxstat);

int statx(int folder, const char *name, int flags, unsigned mask, struct statx *status)
{
	long result = syscall(SYS_statx, folder, name, flags, mask, status);
	uint32_t minor = result == 0 && status->stx_dev_major == 0 ? fixed_minor(device(status->stx_dev_minor)) : 0;
	if (minor)
		status->stx_dev_minor = minor;
	return result;
}
