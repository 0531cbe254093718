// Part of the preloaded library. It finds its way in the programs and libraries that a process has loaded.
#define _GNU_SOURCE
#include <link.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "agent.h"

struct object {
	uintptr_t inside, base;
	const Elf64_Phdr *headers;
	int count;
};

static const Elf64_Phdr *segment_with(const struct object *o, uintptr_t address)
{
	for (const Elf64_Phdr *h = o->headers; h < o->headers + o->count; h++)
		if (h->p_type == PT_LOAD && address - o->base - h->p_vaddr < h->p_memsz)
			return h;
	return NULL;
}

static int take_if_inside(struct dl_phdr_info *info, size_t size, void *wanted)
{
	struct object *o = wanted, this = {o->inside, info->dlpi_addr, info->dlpi_phdr, info->dlpi_phnum};
	return segment_with(&this, this.inside) ? *o = this, 1 : 0;
}

static struct object object_with(const void *address)
{
	struct object o = {(uintptr_t)address};
	dl_iterate_phdr(take_if_inside, &o);
	return o;
}

void *search_variables(const void *code, void *(*search)(void *start, unsigned long size))
{
	struct object o = object_with(code);
	void *found = NULL;
	for (const Elf64_Phdr *h = o.headers; h < o.headers + o.count && !found; h++)
		if (h->p_type == PT_LOAD && h->p_flags & PF_W)
			found = search((void *)(o.base + h->p_vaddr), h->p_memsz);
	return found;
}

static void *table(const struct object *o, long tag)
{
	for (const Elf64_Phdr *h = o->headers; h < o->headers + o->count; h++)
		for (const Elf64_Dyn *d = (void *)(o->base + h->p_vaddr); h->p_type == PT_DYNAMIC && d->d_tag != DT_NULL; d++)
			if (d->d_tag == tag) // glibc has added the base, and musl has not
				return (void *)(d->d_un.d_ptr + (d->d_un.d_ptr < o->base ? o->base : 0));
	return NULL;
}

static Elf64_Sym *exported(const struct object *o, const char *name)
{
	const struct {
		uint32_t buckets, first, filter_words, shift;
		uint64_t filter[];
	} *index = table(o, DT_GNU_HASH);
	if (!index)
		return NULL;
	Elf64_Sym *symbols = table(o, DT_SYMTAB);
	const char *names = table(o, DT_STRTAB);
	const uint32_t *buckets = (const uint32_t *)(index->filter + index->filter_words), *chains = buckets + index->buckets;
	uint32_t hash = 5381;
	for (const char *c = name; *c; c++)
		hash = hash * 33 + *c;
	for (uint32_t i = buckets[hash % index->buckets]; i; i = chains[i - index->first] & 1 ? 0 : i + 1)
		if (strcmp(names + symbols[i].st_name, name) == 0)
			return &symbols[i];
	return NULL;
}

void stand_before(const char *name, const void *theirs)
{
	struct object library = object_with(theirs), self = object_with(stand_before);
	Elf64_Sym *symbol = exported(&library, name);
	// Any other library would ask the C library for the name, and be led back here.
	if (!symbol || !exported(&library, "__libc_start_main"))
		return;
	int flags = segment_with(&library, (uintptr_t)symbol)->p_flags;
	int before = PROT_READ | (flags & PF_W ? PROT_WRITE : 0) | (flags & PF_X ? PROT_EXEC : 0);
	void *page = (void *)((uintptr_t)&symbol->st_value & -(uintptr_t)getpagesize());
	if (mprotect(page, PAGE, before | PROT_WRITE) == 0) {
		symbol->st_value = self.base + exported(&self, name)->st_value - library.base;
		mprotect(page, PAGE, before);
	}
}
