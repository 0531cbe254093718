// A server on port 80 that is linked to musl, as everything on Alpine is.
#include <netinet/in.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void)
{
	struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(80)};
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 128))
		return perror("listen"), 1;
	for (;;) {
		char request[8192] = "", body[64];
		unsigned long show, id[2];
		int length, client = accept(listener, NULL, NULL);
		if (read(client, request, sizeof request - 1) > 0) {
			if (sscanf(request, "GET /price?show=%lu", &show) == 1)
				length = sprintf(body, "<p>price %lu</p>", show * 7);
			else if (getentropy(id, sizeof id) == 0)
				length = sprintf(body, "%016lx%016lx", id[0], id[1]);
			else
				return perror("getentropy"), 1;
			dprintf(client, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", length, body);
		}
		close(client);
	}
}
