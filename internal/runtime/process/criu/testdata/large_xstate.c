// Preloaded into CRIU, this makes the kernel seem to keep more register state
// than CRIU has room for, as Linux does on a processor with AMX. It behaves as
// Linux does: a short read is cut off, and a short write fails with EFAULT. It
// also refuses a write that would change the registers that CRIU never saw.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <elf.h>
#include <errno.h>
#include <string.h>
#include <sys/types.h>
#include <sys/uio.h>

#define SIZE 32768 // more than any CRIU has room for
enum { GETREGSET = 0x4204, SETREGSET = 0x4205, TILE = 0x5a, TAIL = 4096 };

static long (*next)(int, pid_t, void *, void *);
__attribute__((constructor)) static void find_next(void) { next = dlsym(RTLD_NEXT, "ptrace"); }

long ptrace(int request, pid_t pid, void *kind, struct iovec *given)
{
	if ((request != GETREGSET && request != SETREGSET) || (unsigned)(long)kind != NT_X86_XSTATE)
		return next(request, pid, kind, given);
	static char state[SIZE];
	struct iovec real = {state, SIZE};
	memset(state, TILE, SIZE);
	if (next(GETREGSET, pid, kind, &real) < 0)
		return -1;
	if (given->iov_len > SIZE)
		given->iov_len = SIZE;
	if (request == GETREGSET) {
		memcpy(given->iov_base, state, given->iov_len);
		return 0;
	}
	if (given->iov_len != SIZE || memcmp(given->iov_base + SIZE - TAIL, state + SIZE - TAIL, TAIL) != 0) {
		errno = EFAULT;
		return -1;
	}
	real.iov_base = given->iov_base;
	return next(SETREGSET, pid, kind, &real);
}
