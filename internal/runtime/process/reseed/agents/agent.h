// What the parts of the preloaded library share.
#define HIDDEN __attribute__((visibility("hidden")))
#define WEAK __attribute__((weak))
#define PAGE 4096 // the kernel rounds it up

// Returns a page that reads as zeros in a new clone or fork.
HIDDEN void *wiped_page(void);

// Reports whether the process's memory came from a snapshot. That is not so in the parent, nor in a program that a clone starts.
HIDDEN int is_clone(void);

// Takes a clock and the time that the kernel has just read from it; see usage.c.
HIDDEN void carry_cpu_clock(int clock, long *time, int cloned);

// Seeds PHP's generators anew, at the first call in a clone of PHP.
HIDDEN void renew_php(void);

// Gives search the writable memory of the program or library that has an address, until it finds something.
HIDDEN void *search_variables(const void *code, void *(*search)(void *start, unsigned long size));

// Has the C library's own table of symbols lead to this library's function of a name, in place of theirs.
HIDDEN void stand_before(const char *name, const void *theirs);

// Reports whether the process will be in a snapshot.
HIDDEN int is_parent(void);
