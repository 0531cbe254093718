// Optional, and preloaded into Node.js. V8 asks for a random address for every
// 256 KiB of its heap, which leaves each clone thousands of mappings to restore
// and 20 MB of page tables to fill. Without the hints the heap is all in one
// piece. It is then easier to exploit, should V8 have a bug.
#define _GNU_SOURCE
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

void *mmap64(void *hint, size_t size, int protection, int flags, int fd, off64_t offset)
{
	int any_place = size < (1 << 20) && !(flags & (MAP_FIXED | MAP_FIXED_NOREPLACE));
	return (void *)syscall(SYS_mmap, any_place ? NULL : hint, size, protection, flags, fd, offset);
}
