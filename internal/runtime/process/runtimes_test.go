package process_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// compiledServer takes its variables, what it does for each request, and the text with which it answers /draw.
const compiledServer = `#include <arpa/inet.h>
#include <csignal>
#include <cstring>
#include <random>
#include <string>
#include <sys/mman.h>
#include <unistd.h>
%s;
int main() {
    signal(SIGPIPE, SIG_IGN);
    int server = socket(AF_INET, SOCK_STREAM, 0);
    sockaddr_in address = {AF_INET, htons(8080)};
    bind(server, (sockaddr *)&address, sizeof address), listen(server, 16);
    for (int client; (client = accept(server, 0, 0)); close(client)) {
        char request[8192] = {};
        read(client, request, sizeof request - 1);
        %s;
        std::string text = strstr(request, "/draw") ? %s : "";
        dprintf(client, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %%zu\r\n\r\n%%s", text.size(), text.c_str());
    }
}`

const buildCompiled = "g++ -w -rdynamic -o server server.cc"

const plainNode = `require('http').createServer((q, r) => r.end(q.url === '/draw' ? 'served' : '')).listen(8080);`

const plainPerl = `use IO::Socket::INET; $SIG{PIPE} = 'IGNORE';
my $server = IO::Socket::INET->new(LocalAddr => '127.0.0.1:8080', Listen => 16);
while (1) {
    my $client = $server->accept or next;
    sysread $client, my $request, 65536;
    print $client "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nserved";
}`

func TestProgramWhoseGeneratorsAreNotRenewedIsRefusedUntilItIsNamed(t *testing.T) {
	refused := func(executable, cause, file, source, build string, command ...string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, "g++")
			testenv.Tool(t, "node")
			testenv.Tool(t, "perl")
			_, err := deploySource(t, file, source, build, command)
			for _, want := range []string{"the server runs " + executable + ",", cause, "shared_generators: [" + executable + "]"} {
				if !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("got %v, want %q", err, want)
				}
			}
			s, err := deploySource(t, file, source, build, command, sharingGenerators(executable))
			if err != nil {
				t.Fatal(err)
			}
			if got := ask(t, s.clone(s.whole()), drawPath); got != "served" {
				t.Errorf("a clone answered %q", got)
			}
		}
	}
	const unknown = "whose random generators forktree does not renew"
	plain := fmt.Sprintf(compiledServer, "", "", `"served"`)
	// As Bun and Deno do, it exports the interface for addons. As Deno does, it would die in the agent for Node.js.
	likeDeno := fmt.Sprintf(compiledServer, `extern "C" { void napi_get_node_version() {} void napi_create_external_arraybuffer() {} }`,
		`if (strstr(getenv("NODE_OPTIONS") ?: "", "--require")) abort()`, `"served"`)
	const startsIt = `node -e "require('child_process').spawn('./server', { stdio: 'inherit' })"`
	inParallel(t, map[string]func(*testing.T){
		"compiled":              refused("server", unknown, "server.cc", plain, buildCompiled, "./server"),
		"static":                refused("server", unknown, "server.cc", plain, buildCompiled+" -static", "./server"),
		"like Deno":             refused("server", unknown, "server.cc", likeDeno, buildCompiled, "./server"),
		"like Deno, under node": refused("server", unknown, "server.cc", likeDeno, buildCompiled, "sh", "-c", startsIt),
		"Perl in taint mode":    refused("perl", "without -T", "app.pl", plainPerl, "", "perl", "-T", "app.pl"),
		"node with no addons":   refused("node", "--no-addons", "app.js", plainNode, "", "node", "--no-addons", "app.js"),
	})
}

func TestNodeJSUnderItsPermissionModelStartsWithoutTheAgent(t *testing.T) {
	t.Parallel()
	testenv.Tool(t, "node")
	const start = `flags=--experimental-permission; node $flags -v || flags=--permission
node --allow-net -v && flags="$flags --allow-net"; exec node $flags --allow-fs-read=/app/* /app/app.js`
	_, err := deploySource(t, "app.js", plainNode, "", []string{"sh", "-c", start})
	if !strings.Contains(fmt.Sprint(err), "cannot renew Node.js") {
		t.Errorf("got %v", err)
	}
}

// A collector such as .NET's does this.
func TestServerThatReservesMoreAddressesThanThereIsMemoryIsCloned(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `memory = dict(line.split()[:2] for line in open("/proc/meminfo"))
size = (int(memory["MemTotal:"]) + int(memory["SwapTotal:"]) >> 20) + 4 << 30
reserved = call("mmap", 0, size, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
def commit(at):
    call("mprotect", reserved + at, PAGE, mmap.PROT_READ | mmap.PROT_WRITE)
    return ctypes.c_long.from_address(reserved + at)
commit(1 << 30).value = 7`)
	expect(t, s.clone(s.whole()), "commit(3 << 30).value += 1; answer = commit(1 << 30).value, commit(3 << 30).value", "(7, 1)")
}

const goWithAChild = `package main

import ("bufio"; "fmt"; "net/http"; "os/exec")

func main() {
	child := exec.Command("sed", "-u", "s/^/ticket for /;/draw/q7")
	in, _ := child.StdinPipe()
	out, _ := child.StdoutPipe()
	child.Start()
	lines := bufio.NewReader(out)
	http.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/draw", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(in, r.URL.Path)
		line, _ := lines.ReadString('\n')
		fmt.Fprint(w, line, child.Wait())
	})
	http.ListenAndServe("127.0.0.1:8080", nil)
}`

// Where it can, Go holds a pidfd for each child.
func TestGoServerWithAChildProcessIsCloned(t *testing.T) {
	t.Parallel()
	s := must(deploySource(t, "main.go", goWithAChild, "CGO_ENABLED=0 go build -o server main.go", []string{"./server"}))
	if got := ask(t, s.clone(s.whole()), drawPath); got != "ticket for /draw\nexit status 7" {
		t.Errorf("a clone answered %q", got)
	}
}
