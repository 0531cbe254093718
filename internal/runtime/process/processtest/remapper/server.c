// A server that changes its memory map on several threads at once, and compares
// what it then reads with a model. It answers "ok", or with the first difference.
//
//	GET /fuzz/SEED     draws calls of mmap, mremap, munmap, madvise and fork
//	GET /realloc/SEED  grows tables with realloc, as an ordinary program does
//	GET /trade/SEED    grows some tables while other threads free their neighbours
//	GET /forks/SEED    frees a page and forks, while other threads free memory without pause
//	GET /prune/SEED    forks again and again, each time just as all threads free or unmap pages
//
// Each is for one use in a new clone, whose pages are still with the pager. As a clone is
// restored, signals come from an idle child and from a timer.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { THREADS = 4, STEPS = 120, REGIONS = 96, MAX_PAGES = 128, TABLES = 64 };

// A region is a mapping and its model. Only the thread that holds it may use either.
static struct region {
	atomic_flag held;
	char *at;
	size_t pages;
	uint64_t tags[MAX_PAGES]; // the first and the last word of each page
} regions[REGIONS];

static struct table {
	uint64_t *words;
	size_t count;
} tables[TABLES];

static size_t page;
static char *verdict; // shared with children
static pthread_barrier_t together;
static uint64_t seed;
static _Thread_local uint64_t state;

static uint64_t draw(uint64_t below)
{
	state = state * 6364136223846793005u + 1442695040888963407u;
	return (state >> 24) % below;
}

#define REPORT(...) (*verdict ? 0 : snprintf(verdict, 200, __VA_ARGS__))

static char *map(void *at, size_t pages)
{
	char *got = mmap(at, pages * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0);
	if (got == MAP_FAILED)
		abort();
	return got;
}

static uint64_t *first_word(struct region *r, size_t n) { return (uint64_t *)(r->at + n * page); }
static uint64_t *last_word(struct region *r, size_t n) { return first_word(r, n + 1) - 1; }

static void check(struct region *r, size_t from, size_t end)
{
	for (size_t n = from; n < end; n++)
		if (*first_word(r, n) != r->tags[n] || *last_word(r, n) != r->tags[n]) {
			REPORT("process %d: page %zu of region %td holds %lx, not %lx", getpid(), n, r - regions, *first_word(r, n), r->tags[n]);
			dprintf(2, "differs: %s\n", verdict);
		}
}

static void stamp(struct region *r, size_t n) { *first_word(r, n) = *last_word(r, n) = r->tags[n] = 1 + draw(1ul << 39); }
static void expect_zeros(struct region *r, size_t from, size_t end) { memset(r->tags + from, 0, (end - from) * sizeof *r->tags); }

static void renew(struct region *r)
{
	r->at = map(NULL, r->pages = 1 + draw(MAX_PAGES / 2));
	expect_zeros(r, 0, r->pages);
}

// resize may fail: there may be no room, or the region may be several mappings by now.
static void resize(struct region *r, size_t pages, int flags, void *to)
{
	char *got = mremap(r->at, r->pages * page, pages * page, flags, to);
	if (got == MAP_FAILED)
		return;
	if (pages > r->pages)
		expect_zeros(r, r->pages, pages);
	r->at = got, r->pages = pages;
}

static struct region *hold(void)
{
	struct region *r;
	do
		r = &regions[draw(REGIONS)];
	while (atomic_flag_test_and_set(&r->held));
	return r;
}

static void check_all(void)
{
	for (struct region *r = regions; r < regions + REGIONS; r++)
		if (!atomic_flag_test_and_set(&r->held)) // in a child, one that was changing at the fork stays held
			check(r, 0, r->pages);
}

// advise gives advice of any kind, also of those that do not exist yet. Most are for the whole region, which so stays one mapping.
static void advise(void)
{
	enum { DONTNEED_LOCKED = 24, GUARD_INSTALL = 102, GUARD_REMOVE = 103 };
	struct region *r = hold();
	int advice = draw(5) ? draw(32) : GUARD_INSTALL + draw(4);
	int empties = advice == MADV_DONTNEED || advice == DONTNEED_LOCKED || advice == GUARD_INSTALL;
	size_t from = 0, end = r->pages;
	if (empties || advice == MADV_FREE)
		from = draw(r->pages), end = from + 1;
	void *at = first_word(r, from);
	size_t length = (end - from) * page;
	int done = madvise(at, length, advice) == 0;
	if (advice == MADV_DONTFORK || advice == MADV_WIPEONFORK || advice == GUARD_INSTALL)
		madvise(at, length, advice + 1); // the next takes each back
	if (done && empties)
		expect_zeros(r, from, end);
	if (done && advice == MADV_FREE)
		stamp(r, from);
	atomic_flag_clear(&r->held);
}

// fail_to_map is for a process of one thread, since the limit is for all.
static void fail_to_map(void)
{
	struct region *r = hold();
	struct rlimit limit;
	getrlimit(RLIMIT_AS, &limit);
	setrlimit(RLIMIT_AS, &(struct rlimit){page, limit.rlim_max});
	if (mmap(r->at, r->pages * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED)
		expect_zeros(r, 0, r->pages);
	setrlimit(RLIMIT_AS, &limit);
	atomic_flag_clear(&r->held);
}

static void step(int forks);

static void fork_and_check(int forks)
{
	int status = 0, child = fork();
	if (child == 0) {
		for (int i = draw(20); i > 0; i--) {
			if (draw(4) == 0)
				fail_to_map();
			step(forks - 1);
		}
		for (int i = draw(6); i > 0; i--)
			fail_to_map(), step(0);
		check_all();
		_exit(0);
	}
	for (int i = draw(4); i > 0; i--)
		step(0);
	if (waitpid(child, &status, 0) < 0 || status != 0)
		REPORT("a child ended with status %#x", status);
}

// step makes one call. Most touch no page, so that many are left for the pager.
static void step(int forks)
{
	if (forks > 0 && draw(100) == 0)
		return fork_and_check(forks);
	struct region *r = hold(), *other;
	size_t from = draw(r->pages), end = from + 1 + draw(r->pages - from);
	size_t longer = r->pages + draw(1 + (MAX_PAGES - r->pages) / 2);
	switch (draw(12)) {
	case 0 ... 2:
		resize(r, longer, MREMAP_MAYMOVE, NULL);
		break;
	case 3:
		resize(r, longer, 0, NULL);
		break;
	case 4:
		resize(r, end, 0, NULL);
		break;
	case 5: // over another region, whose addresses are lost if this fails
		other = hold();
		if (other->pages != r->pages) { // or a failure could leave a part moved
			resize(r, other->pages, MREMAP_MAYMOVE | MREMAP_FIXED, other->at);
			renew(other);
		}
		atomic_flag_clear(&other->held);
		break;
	case 6:
		munmap(r->at, r->pages * page);
		renew(r);
		break;
	case 7:
		if (draw(4) == 0)
			map(first_word(r, from), end - from), expect_zeros(r, from, end);
		break;
	case 8 ... 9:
		if (madvise(first_word(r, from), (end - from) * page, MADV_DONTNEED) == 0)
			expect_zeros(r, from, end);
		break;
	case 10:
		stamp(r, from);
		break;
	default:
		check(r, from, from + 1);
	}
	atomic_flag_clear(&r->held);
}

static void *fuzz(void *thread)
{
	state = seed * THREADS + (uintptr_t)thread;
	pthread_barrier_wait(&together);
	for (int i = 0; i < STEPS; i++) {
		step(2);
		if (draw(8) == 0)
			advise();
	}
	if (pthread_barrier_wait(&together) == PTHREAD_BARRIER_SERIAL_THREAD)
		check_all();
	return NULL;
}

static uint64_t word(size_t table, size_t i) { return (table + 1) << 32 | i; }

static void *grow_tables(void *thread)
{
	state = seed * THREADS + (uintptr_t)thread;
	pthread_barrier_wait(&together);
	for (size_t t = (uintptr_t)thread; t < TABLES; t += THREADS)
		for (size_t times = 2; times <= 3; times++)
			tables[t].words = realloc(tables[t].words, tables[t].count * 8 * times + draw(100000));
	for (size_t t = (uintptr_t)thread; t < TABLES; t += THREADS)
		for (size_t i = 0; i < tables[t].count; i++)
			if (tables[t].words[i] != word(t, i))
				REPORT("word %zu of table %zu is %lx", i, t, tables[t].words[i]);
	return NULL;
}

// Each table lies just below the one before it, so it can grow in place as soon as that has been freed.
static void *trade_tables(void *thread)
{
	state = seed * THREADS + (uintptr_t)thread;
	for (size_t t = (uintptr_t)thread; t < TABLES; t += THREADS) {
		pthread_barrier_wait(&together);
		if (t % 2 == 0) {
			usleep(draw(500));
			free(tables[t].words);
			continue;
		}
		size_t count = tables[t].count, more = 64 * 1024 / 8;
		uint64_t *words = realloc(tables[t].words, (count + more) * 8);
		for (size_t i = 0; i < count + more; i++)
			if (i >= count)
				words[i] = 1;
			else if (words[i] != word(t, i))
				REPORT("word %zu of table %zu is %lx", i, t, words[i]);
	}
	return NULL;
}

static atomic_int has_forked;

static void *free_and_fork(void *thread)
{
	struct region *r = &regions[(uintptr_t)thread];
	pthread_barrier_wait(&together);
	while (thread && !has_forked)
		madvise(r->at, page, MADV_DONTNEED);
	if (thread)
		return NULL;
	usleep(5000);
	madvise(r->at, page, MADV_DONTNEED);
	expect_zeros(r, 0, 1);
	usleep(200);
	int child = fork();
	if (child == 0) {
		check(r, 0, r->pages);
		_exit(0);
	}
	has_forked = 1;
	waitpid(child, NULL, 0);
	return NULL;
}

// Each thread frees its regions one by one. The first also forks after each, and its children read all that is not in use.
static void *prune_and_fork(void *thread)
{
	state = seed * THREADS + (uintptr_t)thread;
	for (struct region *r = &regions[(uintptr_t)thread]; r < regions + REGIONS; r += THREADS) {
		pthread_barrier_wait(&together);
		for (size_t n = 0; n < r->pages && n < 4; n++) {
			atomic_flag_test_and_set(&r->held);
			madvise(first_word(r, n), page, MADV_DONTNEED);
			expect_zeros(r, n, n + 1);
			if (draw(8) == 0)
				munmap(r->at, r->pages * page), renew(r);
			atomic_flag_clear(&r->held);
			if (draw(4) == 0)
				break;
		}
		int child = thread ? -1 : fork();
		if (child == 0)
			check_all(), _exit(0);
		if (child > 0)
			waitpid(child, NULL, 0);
	}
	return NULL;
}

static void on_threads(void *(*work)(void *))
{
	pthread_t threads[THREADS];
	for (uintptr_t i = 0; i < THREADS; i++)
		pthread_create(&threads[i], NULL, work, (void *)i);
	for (int i = 0; i < THREADS; i++)
		pthread_join(threads[i], NULL);
}

// The signal stack is the start of this block, and ends in the middle of a page.
enum { BLOCK = 256 << 10, STACK = (64 << 10) - 512 };
static char *block;

static void on_signal(int number) { (void)number; }

static void invite_signals(void)
{
	block = memset(map(NULL, BLOCK / page), 1, BLOCK);
	sigaltstack(&(stack_t){.ss_sp = block, .ss_size = STACK}, NULL);
	struct sigaction action = {.sa_handler = on_signal, .sa_flags = SA_ONSTACK | SA_RESTART};
	sigaction(SIGCHLD, &action, NULL);
	sigaction(SIGALRM, &action, NULL);
	setitimer(ITIMER_REAL, &(struct itimerval){{1, 0}, {1, 0}}, NULL);
}

static void check_block(void)
{
	for (int i = STACK; i < BLOCK; i++)
		if (block[i] != 1)
			REPORT("byte %d above the signal stack is %d", i - STACK, block[i]);
}

int main(void)
{
	page = getpagesize();
	verdict = mmap(NULL, page, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	pthread_barrier_init(&together, NULL, THREADS);
	if (fork() == 0)
		for (;;)
			pause();
	// Pages that adjoin the main thread's own data are copied with it, and none is shared.
	if (getenv("APART"))
		mprotect(map(NULL, MAX_PAGES), MAX_PAGES * page, PROT_NONE);
	invite_signals();
	// This lies above the regions, so a shared one cannot grow past the end of the snapshot.
	memset(map(NULL, MAX_PAGES), 1, MAX_PAGES * page);
	for (struct region *r = regions; r < regions + REGIONS; r++) {
		renew(r);
		for (size_t n = 0; n < r->pages; n++)
			stamp(r, n);
	}
	for (size_t t = 0; t < TABLES; t++) {
		tables[t].count = (160 + draw(480)) * 1024 / 8;
		tables[t].words = malloc(tables[t].count * 8);
		for (size_t i = 0; i < tables[t].count; i++)
			tables[t].words[i] = word(t, i);
	}

	struct sockaddr_in address = {AF_INET, htons(8080), {htonl(INADDR_LOOPBACK)}};
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16))
		return 1;
	for (;;) {
		char request[4096] = "";
		int conn = accept(listener, NULL, NULL);
		if (read(conn, request, sizeof request - 1) > 0) {
			if (sscanf(request, "GET /fuzz/%lu", &seed) == 1)
				on_threads(fuzz);
			if (sscanf(request, "GET /realloc/%lu", &seed) == 1)
				on_threads(grow_tables);
			if (sscanf(request, "GET /trade/%lu", &seed) == 1)
				on_threads(trade_tables);
			if (sscanf(request, "GET /forks/%lu", &seed) == 1)
				on_threads(free_and_fork);
			if (sscanf(request, "GET /prune/%lu", &seed) == 1)
				on_threads(prune_and_fork);
			if (seed)
				check_block();
			const char *body = *verdict ? verdict : "ok";
			dprintf(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %zu\r\n\r\n%s", strlen(body), body);
		}
		close(conn);
	}
}
