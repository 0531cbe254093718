// Part of the preloaded library: the socket on which a JVM is told to run org.crac's callbacks. Java has
// no Unix sockets before version 16, and no abstract ones at all. See ../crac.go and forktree.crac.Core.
#define _GNU_SOURCE
#include <errno.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

// Returns -1 on failure.
int Java_forktree_crac_Core_listen(void *env, void *class)
{
	struct sockaddr_un address = {AF_UNIX};
	int length = snprintf(address.sun_path + 1, sizeof address.sun_path - 1, "forktree-crac-%d", getpid());
	int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
	if (fd >= 0 && bind(fd, (void *)&address, offsetof(struct sockaddr_un, sun_path) + 1 + length) == 0 && listen(fd, 1) == 0)
		return fd;
	close(fd);
	return -1;
}

int Java_forktree_crac_Core_accept(void *env, void *class, int listener)
{
	int fd;
	do
		fd = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
	while (fd < 0 && errno == EINTR);
	return fd;
}

void Java_forktree_crac_Core_answer(void ***env, void *class, int fd, void *text)
{
	const char *(*get_chars)(void *, void *, void *) = (*env)[169]; // their places in JNI's table
	void (*release_chars)(void *, void *, const char *) = (*env)[170];
	const char *chars = get_chars(env, text, NULL);
	if (chars) {
		send(fd, chars, strlen(chars), MSG_NOSIGNAL);
		release_chars(env, text, chars);
	}
	close(fd);
}
