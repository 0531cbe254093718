// Preloaded into every process of a server. It links to no C library and takes
// what it needs from the process's own, so one build serves glibc and musl.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "agent.h"

// Before glibc 2.34 these are in a library that not every program has.
#pragma weak dladdr
#pragma weak dlopen
#pragma weak dlsym

#define DIR "/forktree"

// OpenSSL. Its generators notice a fork by the process id, which a clone shares
// with its parent. So they are replaced by the kernel's, which has no state here.

static int fill(void *buffer, size_t size)
{
	for (char *at = buffer; size > 0;) {
		long got = syscall(SYS_getrandom, at, size, 0);
		if (got < 0 && errno != EINTR)
			return -1;
		if (got > 0)
			at += got, size -= got;
	}
	return 0;
}

static int kernel_bytes(unsigned char *buffer, int size) { return size >= 0 && fill(buffer, size) == 0; }
static int succeed(void) { return 1; }

// A RAND_METHOD: seed, bytes, cleanup, add, pseudorand and status.
static const void *const kernel_method[] = {succeed, kernel_bytes, NULL, succeed, kernel_bytes, succeed};

static void replace_generators_of(const void *code)
{
	Dl_info info;
	if (!dladdr || !dladdr(code, &info))
		return;
	// The handle is never closed. The program itself has none, and null finds it.
	void *object = dlopen(info.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
	const void *(*standard)(void) = dlsym(object, "RAND_OpenSSL");
	const void *(*get)(void) = dlsym(object, "RAND_get_rand_method");
	int (*set)(const void *) = dlsym(object, "RAND_set_rand_method");
	if (standard && get && set && get() == standard())
		set(kernel_method);
}

// Every copy of OpenSSL, however it was linked or loaded, calls this to seed its
// first generator.
int getentropy(void *buffer, size_t size)
{
	static const void *volatile last; // saves a frequent caller the search
	const void *caller = __builtin_return_address(0);
	if (caller != last) {
		last = caller;
		replace_generators_of(caller);
	}
	if (size > 256) {
		errno = EIO;
		return -1;
	}
	return fill(buffer, size);
}

// SQLite seeds its generator once in a process. Its shared library calls this in place of its own.
void sqlite3_randomness(int size, void *buffer)
{
	if (size > 0 && buffer && fill(buffer, size) != 0)
		abort();
}

// The agents of Node.js and Java. Each gets a page that reads as zeros in a new
// clone or fork, and looks at it before every draw.

void *wiped_page(void)
{
	void *page = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	if (page == MAP_FAILED || madvise(page, PAGE, MADV_WIPEONFORK) != 0) {
		perror("forktree: making a page that clones do not inherit");
		abort();
	}
	return page;
}

// A deploy tells by this mapping that the process's agent is at work.
static void show_active(void)
{
	static int shown;
	int fd = shown++ ? -1 : open(DIR "/active", O_RDONLY | O_CLOEXEC);
	if (fd >= 0) {
		mmap(NULL, 1, PROT_NONE, MAP_PRIVATE, fd, 0);
		close(fd);
	}
}

WEAK int napi_create_external_arraybuffer(void *env, void *data, size_t size, void *finalize, void *hint, void **result);
WEAK int napi_create_function(void *env, const char *name, size_t length, void *callback, void *data, void **result);
WEAK int napi_set_named_property(void *env, void *object, const char *name, void *value);

static void free_page(void *env, void *page, void *hint) { munmap(page, PAGE); }

static void *show_node_active(void *env, void *info)
{
	show_active();
	return NULL;
}

// As an addon of Node.js, the library exports the page as an ArrayBuffer, and show_active.
void *napi_register_module_v1(void *env, void *exports)
{
	void *page, *show;
	if (napi_create_external_arraybuffer(env, wiped_page(), PAGE, free_page, NULL, &page) == 0 &&
	    napi_create_function(env, NULL, 0, show_node_active, NULL, &show) == 0) {
		napi_set_named_property(env, exports, "page", page);
		napi_set_named_property(env, exports, "showActive", show);
	}
	return exports;
}

// A JVM looks for native methods in its agents.
int Agent_OnLoad(void *vm, char *options, void *reserved) { return 0; }

void *Java_forktree_Generators_wipedPage(void ***env, void *class)
{
	void *(*new_direct_byte_buffer)(void *, void *, long) = (*env)[229]; // its place in JNI's table
	return new_direct_byte_buffer(env, wiped_page(), PAGE);
}

void Java_forktree_Agent_showActive(void *env, void *class) { show_active(); }

// Node.js, whose memory is laid out so that clones of it are cheap.

// Other runtimes have its interface for addons, or V8, but not this function.
WEAK void node_start(void) __asm__("_ZN4node5StartEiPPc");
WEAK void v8_set_flags(const char *) __asm__("_ZN2v82V818SetFlagsFromStringEPKc");

// V8 asks for a random address for every 256 KiB of its heap, which would leave each
// clone thousands of mappings to restore, and a page table to fill for each. Without
// the hints the heap lies in one piece, at an address that the kernel has drawn.
void *mmap64(void *hint, size_t size, int protection, int flags, int fd, off_t offset)
{
	int any_place = node_start && size < (1 << 20) && !(flags & (MAP_FIXED | MAP_FIXED_NOREPLACE));
	return (void *)syscall(SYS_mmap, any_place ? NULL : hint, size, protection, flags, fd, offset);
}

// V8 collects its whole heap when it finds that it has been idle, as every new clone
// has. It also shrinks its young generation to 1 MB, and then stops to collect that
// every few dozen requests. The flags against these cannot be given in NODE_OPTIONS.
// YoungBytes in heaps.go says what the second one costs, and must agree with this.
__attribute__((constructor)) static void keep_v8_from_tidying_when_idle(void)
{
	if (!node_start || !v8_set_flags)
		return;
	v8_set_flags("--no-memory-reducer");
	if (atoi(getenv("FORKTREE_NODE_HEAP_MB") ?: "") >= 256)
		v8_set_flags("--min-semi-space-size=4");
}

// The environment. It is set here, in the interpreter's own process, because
// the scripts that start servers often overwrite these variables.

WEAK int Py_BytesMain(void); // since Python 3.8, as is the madvise that its agent needs
WEAK extern char uwsgi, ap_run_pre_config; // uWSGI and Apache load Python later, as a plug-in
WEAK void JLI_Launch(void);
WEAK void ruby_init(void);
WEAK void perl_parse(void);

#define TEXT(word) #word
#define NUMBER(macro) TEXT(macro)
#define NODE_AGENT "--require " DIR "/node.cjs"
#define JAVA_AGENT \
	"-agentpath:" DIR "/preload.so -Xbootclasspath/a:" DIR "/java.jar -javaagent:" DIR "/java.jar -Dorg.crac.Core.Compat=forktree.crac"

static void prepend(const char *name, const char *ours, const char *separator)
{
	const char *theirs = getenv(name) ?: "";
	char *both;
	if (!strstr(theirs, ours) && asprintf(&both, "%s%s%s", ours, *theirs ? separator : "", theirs) >= 0) {
		setenv(name, both, 1);
		free(both);
	}
}

static void withdraw(const char *name, const char *ours)
{
	const char *all = getenv(name) ?: "", *found = strstr(all, ours);
	char *rest;
	if (found && asprintf(&rest, "%.*s%s", (int)(found - all), all, found + strlen(ours)) >= 0) {
		setenv(name, rest, 1);
		free(rest);
	}
}

// Under its permission model Node.js may not read the agent, and would refuse to start.
static int node_takes_agents(void)
{
	static const char *const flags[] = {"--permission", "--experimental-permission"};
	char arguments[PAGE];
	int fd = open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
	long size = fd < 0 ? 0 : read(fd, arguments, sizeof arguments);
	if (fd >= 0)
		close(fd);
	for (int i = 0; i < 2; i++)
		if (strstr(getenv("NODE_OPTIONS") ?: "", flags[i]) || (size > 0 && memmem(arguments, size, flags[i], strlen(flags[i]) + 1)))
			return 0;
	return 1;
}

// A JVM that was built without the module java.instrument would refuse to start.
static int java_takes_agents(void)
{
	static const char *const places[] = {"", "../"}; // the second until Java 11
	Dl_info info;
	if (!dladdr || !dladdr(JLI_Launch, &info) || !strrchr(info.dli_fname, '/'))
		return 0;
	int folder = strrchr(info.dli_fname, '/') - info.dli_fname;
	for (int i = 0; i < 2; i++) {
		char path[4096];
		snprintf(path, sizeof path, "%.*s/%slibinstrument.so", folder, info.dli_fname, places[i]);
		if (access(path, R_OK) == 0)
			return 1;
	}
	return 0;
}

__attribute__((constructor)) static void bring_agents(void)
{
	if (node_start && node_takes_agents())
		prepend("NODE_OPTIONS", NODE_AGENT, " ");
	else if (napi_create_external_arraybuffer)
		withdraw("NODE_OPTIONS", NODE_AGENT); // npm may have started it
	if (Py_BytesMain || &uwsgi || &ap_run_pre_config)
		prepend("PYTHONPATH", DIR "/python", ":");
	if (ruby_init) {
		prepend("RUBYOPT", "-r" DIR "/ruby.rb", " ");
		show_active();
	}
	if (perl_parse)
		prepend("PERL5OPT", "-I" DIR "/perl -MForktree=" NUMBER(SYS_mmap), " ");
	if (JLI_Launch && java_takes_agents())
		prepend("JAVA_TOOL_OPTIONS", JAVA_AGENT, " ");
	else if (JLI_Launch)
		withdraw("JAVA_TOOL_OPTIONS", JAVA_AGENT); // another JVM may have started it
}
