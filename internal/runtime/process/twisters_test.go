package process_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// twisterServer takes its variables, what it does for each request, and the text that it draws.
const twisterServer = `#include <arpa/inet.h>
#include <csignal>
#include <cstring>
#include <random>
#include <string>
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

func deployTwisters(t *testing.T, variables, eachRequest, draw string, changes ...func(*manifest.Function)) *subject {
	t.Parallel()
	testenv.Tool(t, "g++")
	return must(deploySource(t, "server.cc", fmt.Sprintf(twisterServer, variables, eachRequest, draw), "g++ -w -o server server.cc", []string{"./server"},
		append(changes, func(fn *manifest.Function) { fn.WarmupRequests = 50 })...))
}

func TestCopyOfATwisterThatLagsBehindStillFollowsIt(t *testing.T) {
	s := deployTwisters(t, "std::mt19937 ahead(std::random_device{}()), behind = ahead; int lead = (ahead.discard(2000), 2000)", "",
		`(behind.discard(lead), behind() == ahead()) ? "fixed same\nid " + std::to_string(ahead()) + std::to_string(ahead()) + "\n" : "parted\n"`)
	expectDraws(t, s, drawPath)
	if got := ask(t, s.clone(s.whole()), drawPath); !strings.HasPrefix(got, "fixed same") {
		t.Errorf("a clone drew %q", got)
	}
}

func TestTwisterThatALateRequestSeedsWithAConstantIsLeftAlone(t *testing.T) {
	s := deployTwisters(t, "std::mt19937 *late; int requests", "if (++requests == 40) late = new std::mt19937(0x5eed5eed)", `"fixed " + std::to_string((*late)()) + "\n"`)
	expectDraws(t, s, drawPath)
}

func TestTwisterThatALateTimerSeedsWithAConstantIsLeftAlone(t *testing.T) {
	// The hook holds the parent until the timer has run.
	s := deployTwisters(t, `#include <thread>
std::mt19937 *volatile late; std::thread timer([] { sleep(3); late = new std::mt19937(0x5eed5eed); })`,
		`while (strstr(request, "/hook") && !late) usleep(1000)`, `"fixed " + std::to_string((*late)()) + "\n"`, func(fn *manifest.Function) { fn.BeforeCheckpoint = "/hook" })
	expectDraws(t, s, drawPath)
}

// This server's memory is the same whether its copy is for ids, or for a replay.
const copiedTwister = "std::mt19937 live(std::random_device{}()), saved = live; auto drawn = live()"

func TestCopyOfATwisterThatDrawsIDsDiffersInEachClone(t *testing.T) {
	expectDraws(t, deployTwisters(t, copiedTwister, "", `"id " + std::to_string(saved()) + "\n"`), drawPath)
}

func TestCopyOfATwisterReplaysWhatStartUpDrew(t *testing.T) {
	bug := testenv.KnownBug(t, "J400")
	s := deployTwisters(t, copiedTwister, "", `std::mt19937(saved)() == drawn ? "same" : "other"`)
	if got := ask(t, s.clone(s.whole()), drawPath); got != "same" {
		bug.Errorf("a clone's copy drew %q", got)
	}
}

func TestTwistersFromASeedSequenceDifferInEachClone(t *testing.T) {
	s := deployTwisters(t, `std::random_device r; std::seed_seq one{r()}, two{r(), r()}, eight{r(), r(), r(), r(), r(), r(), r(), r()}, ten{r(), r(), r(), r(), r(), r(), r(), r(), r(), r()}, constant{1, 2, 3};
std::mt19937 fresh(one), used(eight), fixed(constant); std::mt19937_64 wide(two), usedWide(ten)`, `if (!strstr(request, "/draw")) used.discard(100), usedWide.discard(100)`,
		`"fresh " + std::to_string(fresh()) + "\nused " + std::to_string(used()) + "\nwide " + std::to_string(wide()) + "\nusedWide " + std::to_string(usedWide()) + "\nfixed " + std::to_string(fixed()) + "\n"`)
	expectDraws(t, s, drawPath)
}

func TestConstantStateOfRandRThatALateRequestFirstDrawsFromIsLeftAlone(t *testing.T) {
	s := deployTwisters(t, "unsigned state = 0x5eed5eed; int requests", "if (++requests == 40) rand_r(&state)", `"fixed " + std::to_string(rand_r(&state)) + "\n"`)
	expectDraws(t, s, drawPath)
}

func TestConstantStateOfRandRThatALateTimerFirstDrawsFromIsLeftAlone(t *testing.T) {
	// The hook holds the parent until the timer has run.
	s := deployTwisters(t, `#include <thread>
unsigned state = 0x5eed5eed; volatile bool drawn; std::thread timer([] { sleep(3); rand_r(&state); drawn = true; })`,
		`while (strstr(request, "/hook") && !drawn) usleep(1000)`, `"fixed " + std::to_string(rand_r(&state)) + "\n"`, func(fn *manifest.Function) { fn.BeforeCheckpoint = "/hook" })
	expectDraws(t, s, drawPath)
}

func TestConstantStateOfRandRThatTheHookFirstDrawsFromIsLeftAlone(t *testing.T) {
	s := deployTwisters(t, "unsigned state = 0x5eed5eed", `if (strstr(request, "/hook")) rand_r(&state)`,
		`"fixed " + std::to_string(rand_r(&state)) + "\n"`, func(fn *manifest.Function) { fn.BeforeCheckpoint = "/hook" })
	expectDraws(t, s, drawPath)
}

func TestStateOfRandROnTheStackFollowsEachRequestsSeed(t *testing.T) {
	s := deployTwisters(t, `unsigned start = std::random_device{}(); int shuffle(unsigned seed) { rand_r(&seed); return rand_r(&seed); } int first = shuffle(start)`,
		"shuffle(start)", `"fixed " + std::to_string(shuffle(start) == first) + "\nfixedToo " + std::to_string(shuffle(start)) + "\n"`)
	expectDraws(t, s, drawPath)
}

func TestRandOfAStaticProgramDiffersInEachCloneUnlessItsSeedIsConstant(t *testing.T) {
	drawn := func(seed, name string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, "g++")
			source := fmt.Sprintf(twisterServer, "int seeded = (srand("+seed+"), 1)", "rand()", `"`+name+` " + std::to_string(rand()) + "\n"`)
			expectDraws(t, must(deploySource(t, "server.cc", source, "g++ -w -static -o server server.cc", []string{"./server"})), drawPath)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"random": drawn("std::random_device{}() | 1 << 31", "rand"), "constant": drawn("0x5eed5eed", "fixed"), "small": drawn("7", "fixed"),
	})
}
