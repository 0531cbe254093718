// Part of the preloaded library. It brings the agent into a Ruby that has been told to ignore RUBYOPT.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>

// Ruby has these.
#pragma weak dladdr
#pragma weak dlopen
#pragma weak dlsym

// Ruby's main calls this in its shared library. To require the agent twice does no harm.
void *ruby_options(int count, char **arguments)
{
	void *(*next)(int, char **) = dlsym(RTLD_NEXT, "ruby_options");
	Dl_info caller;
	// A library that has loaded Ruby for itself alone is the only one to see it.
	if (!next && dladdr(__builtin_return_address(0), &caller))
		next = dlsym(dlopen(caller.dli_fname, RTLD_LAZY | RTLD_NOLOAD), "ruby_options");
	int disables = 0;
	for (int i = 1; i < count; i++) {
		const char *features = strcmp(arguments[i - 1], "--disable") == 0 || strncmp(arguments[i], "--disable", 9) == 0 ? arguments[i] : "";
		disables = disables || strcasestr(features, "rubyopt") || strcasestr(features, "all");
	}
	char **more = disables ? calloc(count + 2, sizeof *more) : NULL;
	if (!more)
		return next(count, arguments);
	memcpy(more + 1, arguments, count * sizeof *more);
	more[0] = arguments[0], more[1] = strdup("-r/forktree/ruby.rb");
	return next(count + 1, more);
}
