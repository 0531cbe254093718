package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testenv"
)

// expectDraws takes a request for lines of a name and a value. Those whose names begin
// with "fixed" must be the same in two clones, and the others must differ.
func expectDraws(t *testing.T, s *subject, draw []byte) {
	t.Helper()
	first, second := ask(t, s.clone(s.whole()), draw), ask(t, s.clone(s.whole()), draw)
	if !strings.Contains(first, "\n") {
		t.Fatalf("a clone drew %q", first)
	}
	for line := range strings.Lines(first) {
		if strings.Contains("\n"+second, "\n"+line) != strings.HasPrefix(line, "fixed") {
			t.Errorf("one clone drew %q, and another\n%s", line, second)
		}
	}
}

// deploySource deploys one file, whose server draws nothing for its sample.
func deploySource(t *testing.T, name, source, build string, command []string, changes ...func(*manifest.Function)) (*subject, error) {
	fn, _ := processtest.Unruly(t)
	fn.Build, fn.Command, fn.MemoryLimitBytes, fn.WarmupRequests = build, command, 512<<20, 2
	for _, change := range changes {
		change(&fn)
	}
	folder := t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, name), []byte(source), 0o644); err != nil {
		t.Fatal(err)
	}
	s, _, err := warmWithWarnings(t, fn, must(process.Build(t.Context(), folder, fn)))
	return s, err
}

func pythonsDraws(draws string) []byte {
	return python(`answer = "".join(f"{name} {value}\n" for name, value in dict(` + draws + `).items())`)
}

var drawPath = request("GET", "/draw", "")

const seededJava = `import java.security.SecureRandom;
import java.util.*;

public class Seeded {
    public static void main(String[] args) throws Exception {
        SecureRandom drawn = SecureRandom.getInstance("SHA1PRNG"), keyed = SecureRandom.getInstance("SHA1PRNG");
        drawn.setSeed(SecureRandom.getSeed(32));
        keyed.setSeed("a constant".getBytes());
        Random later = new Random(1);
        later.setSeed(System.currentTimeMillis());
        var all = new TreeMap<String, java.util.random.RandomGenerator>(Map.of("nanos", new Random(System.nanoTime()), "later", later, "sha1prng", drawn,
                "splittable", new SplittableRandom(drawn.nextLong()), "fixedSha1prng", keyed, "fixed", new Random(0x5eed5eed5eedL)));
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> {
            var text = new StringBuilder();
            if (exchange.getRequestURI().getPath().equals("/draw")) {
                all.forEach((name, generator) -> text.append(name + " " + generator.nextLong() + "\n"));
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(text.toString().getBytes());
            exchange.close();
        });
        server.start();
    }
}`

const seededRuby = `require 'socket'
own = { unseeded: Random.new, time: Random.new(Time.now.to_i), fixed: Random.new(2**40) }
deck = Random.new
rand
Socket.tcp_server_loop('127.0.0.1', 8080) do |client|
  draws = client.gets.to_s.include?('/draw')
  nil until client.gets.to_s.strip.empty?
  values = draws ? { shuffle: (1..40).to_a.shuffle, rand: rand, deck: (1..40).to_a.shuffle(random: deck) }.merge(own.transform_values(&:rand)) : {}
  text = values.map { |name, value| "#{name} #{value}\n" }.join
  client.write "HTTP/1.1 200 OK\r\nContent-Length: #{text.size}\r\n\r\n#{text}" rescue nil
  client.close
end`

func TestGeneratorWhoseSeedDiffersBetweenReplicasIsRenewed(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
		"python": func(t *testing.T) {
			s := warmUnruly(t, `import copy, random, secrets; random.seed(time.time()); key = secrets.token_bytes(16)
own, second, fixed = random.Random(key), random.Random(int(time.time())), random.Random("a constant"); twin = copy.deepcopy(fixed)`)
			expectDraws(t, s, pythonsDraws("shared=random.random(), own=own.random(), second=second.random(), fixed=fixed.random(), fixedCopy=twin.random()"))
		},
		"java": func(t *testing.T) {
			testenv.Tool(t, "javac")
			expectDraws(t, must(deploySource(t, "Seeded.java", seededJava, "javac Seeded.java", []string{"java", "-Xmx32m", "Seeded"})), drawPath)
		},
	})
}

const drawingPHP = `<?php $server = stream_socket_server('tcp://127.0.0.1:8080');
mt_rand();
while (true) {
    if (!$client = @stream_socket_accept($server, -1)) continue;
    $text = str_contains(fread($client, 65536), '/draw') ? 'mt_rand ' . mt_rand() . mt_rand() . "\n" : '';
    @fwrite($client, "HTTP/1.1 200 OK\r\nContent-Length: " . strlen($text) . "\r\n\r\n$text");
    fclose($client);
}`

const drawingGo = `package main

import (
	"fmt"
	"net/http"
	%s
)

func main() {
	http.HandleFunc("/draw", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "id", %s) })
	http.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	http.ListenAndServe("127.0.0.1:8080", nil)
}`

func TestGeneratorsThatTheSampleDoesNotReachDifferOrAreRefused(t *testing.T) {
	inGo := func(t *testing.T, imports, draw string, changes ...func(*manifest.Function)) (*subject, error) {
		return deploySource(t, "main.go", fmt.Sprintf(drawingGo, imports, draw), "CGO_ENABLED=0 go build -ldflags='-s -w' -o server main.go", []string{"./server"}, changes...)
	}
	goIsRefused := func(name, draw string) func(*testing.T) {
		return func(t *testing.T) {
			if _, err := inGo(t, `"`+name+`"`, draw); !strings.Contains(fmt.Sprint(err), `shared_generators: ["`+name+`"]`) {
				t.Errorf("got %v", err)
			}
		}
	}
	needModule := func(t *testing.T, name string) {
		_, err := os.Stat("/usr/lib/python3/dist-packages/" + name)
		testenv.Need(t, err == nil, "python3-"+name)
	}
	inParallel(t, map[string]func(*testing.T){
		"SQLite": func(t *testing.T) {
			s := warmUnruly(t, `import sqlite3; db = sqlite3.connect(":memory:", check_same_thread=False); db.execute("select random()")`)
			expectDraws(t, s, pythonsDraws(`random=db.execute("select random()").fetchone()`))
		},
		"NumPy": func(t *testing.T) {
			needModule(t, "numpy")
			s := mustDeployShop(t, nil, `import numpy as np; own, timed, fixed = [np.random.default_rng(seed) for seed in (None, time.time_ns(), 1 << 40)]`,
				func(fn *manifest.Function) { fn.Env["OPENBLAS_NUM_THREADS"] = "1" })
			expectDraws(t, s, pythonsDraws("shared=np.random.rand(), own=own.random(), timed=timed.random(), fixed=fixed.random(), fixedType=isinstance(own, np.random.Generator) or own.random()"))
		},
		"Python's ObjectId": func(t *testing.T) {
			needModule(t, "bson")
			expectDraws(t, warmUnruly(t, "import bson; bson.ObjectId()"), pythonsDraws("id=str(bson.ObjectId())[8:]"))
		},
		"Ruby": func(t *testing.T) {
			testenv.Tool(t, "ruby")
			expectDraws(t, must(deploySource(t, "server.rb", seededRuby, "", []string{"ruby", "server.rb"})), drawPath)
		},
		"PHP": func(t *testing.T) {
			testenv.Tool(t, "php")
			expectDraws(t, must(deploySource(t, "server.php", drawingPHP, "", []string{"php", "server.php"})), drawPath)
		},
		"Go's math/rand":    goIsRefused("math/rand", "rand.Intn(1000)"),
		"Go's math/rand/v2": goIsRefused("math/rand/v2", "rand.Uint64()"),
		"Go's crypto/rand":  func(t *testing.T) { expectDraws(t, must(inGo(t, `"crypto/rand"`, "rand.Text()")), drawPath) },
		"Go that only calls a host": func(t *testing.T) {
			if _, err := inGo(t, `"time"`, `func() error { <-time.Tick(1); _, err := http.Post("http://mail", "", nil); return err }()`); err != nil {
				t.Error(err)
			}
		},
		"Go's xid and cron": func(t *testing.T) {
			const build = `go mod init shop; for name in rs/xid robfig/cron; do
				mkdir -p $name; echo "module github.com/$name" >$name/go.mod; go mod edit -require github.com/$name@v0.0.0 -replace github.com/$name=./$name
				printf 'package %s\n//go:noinline\nfunc NewWithTime() int { return 1 }\n' ${name#*/} >$name/stub.go; done; CGO_ENABLED=0 go build -buildvcs=false -o server`
			deploy := func(generators, jobs []string) string {
				_, err := deploySource(t, "main.go", fmt.Sprintf(drawingGo, `"github.com/rs/xid"; "github.com/robfig/cron"`, "xid.NewWithTime(), cron.NewWithTime()"), build, []string{"./server"},
					func(fn *manifest.Function) {
						fn.AllowHosts, fn.SharedGenerators, fn.RepeatingJobs = []string{"db:5432"}, generators, jobs
					})
				return fmt.Sprint(err)
			}
			xid, cron := []string{"github.com/rs/xid"}, []string{"github.com/robfig/cron"}
			for want, got := range map[string]string{"repeating_jobs: [": deploy(xid, nil), "shared_generators: [": deploy(nil, cron), "<nil>": deploy(xid, cron)} {
				if !strings.Contains(got, want) {
					t.Errorf("got %s, want %q", got, want)
				}
			}
		},
		"Rust's ThreadRng": func(t *testing.T) { // its state as rand 0.8 lays it out, and its message in a library
			testenv.Tool(t, "gcc")
			deploy := func(key string, blocks int, message string, excused ...string) string {
				source := fmt.Sprintf(`import ctypes, http.server, mmap, struct
ctypes.CDLL("./rand.so"); state = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE)
state[:64] = %s + struct.pack("4Q", %d, 0, 65536, 65536 - 64 * %[2]d)
class Handler(http.server.SimpleHTTPRequestHandler): do_POST = http.server.SimpleHTTPRequestHandler.do_GET
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`, key, blocks)
				_, err := deploySource(t, "shop.py", source, `echo 'const char text[] = "`+message+`";' | gcc -shared -o rand.so -xc -`, []string{"python3", "shop.py"},
					func(fn *manifest.Function) { fn.SharedGenerators = excused })
				return fmt.Sprint(err)
			}
			const key, message = "bytes(range(1, 256, 8))", "could not initialize thread_rng: "
			if got := deploy(key, 4, message); !strings.Contains(got, "shared_generators: [ThreadRng]") {
				t.Errorf("got %s", got)
			}
			for name, got := range map[string]string{
				"excused": deploy(key, 4, message, "ThreadRng"), "unused": deploy(key, 0, message), "no key": deploy("bytes(32)", 4, message), "no Rust": deploy(key, 4, "other"),
			} {
				if got != "<nil>" {
					t.Errorf("%s: %s", name, got)
				}
			}
		},
		"a lock library": func(t *testing.T) {
			const loads = `loaded = "org/redisson/RedissonLock"`
			expectRefusal(t, "shared_generators: [Redisson]", nil, loads)
			mustDeployShop(t, nil, loads, func(fn *manifest.Function) { fn.SharedGenerators = []string{"Redisson"} })
		},
	})
}

const drawingPerl = `use strict; use IO::Socket::INET; use List::Util 'shuffle';
$SIG{PIPE} = 'IGNORE'; $SIG{__WARN__} = sub { die @_ };
%s; my $first = rand;
my $server = IO::Socket::INET->new(LocalAddr => '127.0.0.1:8080', Listen => 16);
while (1) {
    my $client = $server->accept or next;
    sysread $client, my $request, 65536;
    my $text = ($request // '') =~ /draw/ ? "%s " . join(',', shuffle 1 .. 40) . "\n%[2]s " . rand(10) . "\n" : '';
    print $client "HTTP/1.1 200 OK\r\nContent-Length: " . length($text) . "\r\n\r\n$text";
}`

func TestGeneratorsOfCAndPerlDifferInEachClone(t *testing.T) {
	inC := func(seeding, draws string) func(*testing.T) {
		return func(t *testing.T) {
			expectDraws(t, mustDeployShop(t, nil, "now = time.time_ns() % (1 << 31)\n"+seeding), pythonsDraws(draws))
		}
	}
	inPerl := func(seeding, name string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, "perl")
			expectDraws(t, must(deploySource(t, "server.pl", fmt.Sprintf(drawingPerl, seeding, name), "", []string{"perl", "-w", "server.pl"})), drawPath)
		}
	}
	const lendsATable = `libc.initstate.restype = ctypes.c_void_p; table = ctypes.create_string_buffer(128)
libc.setstate(ctypes.c_void_p(libc.initstate(%s, table, 128)))`
	const heldStates = `words = [ctypes.c_uint(seed) for seed in (now, 0x5eed5eed, now)]; timed, constant, reused = map(ctypes.byref, words)
wide = (ctypes.c_ushort * 3)(now, now >> 16, 7)
`
	const drawsFromHeld = `rand_r=(libc.rand_r(timed), libc.rand_r(timed)), nrand48=(libc.nrand48(wide), libc.nrand48(wide)), fixed=libc.rand_r(constant), ` +
		`fixedAgain=(setattr(words[2], "value", now), libc.rand_r(reused), libc.rand_r(reused))`
	inParallel(t, map[string]func(*testing.T){
		"C, from the time":            inC("libc.srand(now); libc.srand48(now); libc.rand()", "rand=(libc.rand(), libc.rand()), lrand48=(libc.lrand48(), libc.lrand48())"),
		"C, from a constant":          inC("libc.srand(now); libc.srandom(0x5eed5eed); libc.srand48(7)", "fixed=libc.rand(), fixed48=libc.lrand48()"),
		"C, seeded for each use":      inC("libc.srand(now)", "fixed=(libc.srand(0x5eed5eed), libc.rand())[1]"),
		"C, seeded often":             inC("for n in range(100): libc.srandom(now + n)", "random=(libc.random(), libc.random())"),
		"C, after a constant's table": inC("libc.srandom(now); "+fmt.Sprintf(lendsATable, "1"), "random=(libc.random(), libc.random())"),
		"C, after the time's table":   inC("libc.srandom(7); "+fmt.Sprintf(lendsATable, "now"), "fixed=libc.random()"),
		"C, with its own state":       inC(heldStates+"libc.rand_r(timed), libc.nrand48(wide), libc.rand_r(constant), libc.rand_r(reused)", drawsFromHeld),
		"Perl, unseeded":              inPerl("", "rand"),
		"Perl, from the time":         inPerl("srand(time ^ $$)", "rand"),
		"Perl, from a constant":       inPerl("srand 0x5eed5eed", "fixed"),
	})
}

const drawingCPlusPlus = `#include <arpa/inet.h>
#include <csignal>
#include <cstring>
#include <ctime>
#include <random>
#include <string>
#include <unistd.h>
std::mt19937 unused(std::random_device{}()), timed(time(0)), constant(0x5eed5eed), standard;
thread_local std::mt19937_64 wide(std::random_device{}());
int main() {
    signal(SIGPIPE, SIG_IGN);
    std::mt19937 onStack(std::random_device{}()), &onHeap = *new std::mt19937(onStack()), twin = onHeap;
    std::mt19937_64 wideConstant(0x5eed5eed5eed);
    timed.discard(100000), wide.discard(1000), constant.discard(1000), wideConstant.discard(1000);
    int server = socket(AF_INET, SOCK_STREAM, 0);
    sockaddr_in address = {AF_INET, htons(8080)};
    bind(server, (sockaddr *)&address, sizeof address), listen(server, 16);
    for (int client; (client = accept(server, 0, 0)); close(client)) {
        char request[8192] = {};
        std::string text;
        read(client, request, sizeof request - 1);
        auto draw = [&](std::string name, auto &generator) { text += name + " " + std::to_string(generator()) + std::to_string(generator()) + "\n"; };
        if (strstr(request, "/draw")) {
            text += onHeap == twin ? "fixedTwin same\n" : "twin parted\n";
            draw("unused", unused), draw("timed", timed), draw("wide", wide), draw("onStack", onStack), draw("onHeap", onHeap);
            draw("fixed", constant), draw("fixedStandard", standard), draw("fixedWide", wideConstant);
        }
        dprintf(client, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %zu\r\n\r\n%s", text.size(), text.c_str());
    }
}`

func TestMersenneTwistersOfCPlusPlusDifferInEachClone(t *testing.T) {
	testenv.Tool(t, "g++")
	cases := map[string]func(*testing.T){}
	for _, memory := range []string{sharing, copying} {
		cases[memory] = func(t *testing.T) {
			s := must(deploySource(t, "server.cc", drawingCPlusPlus, "g++ -w -o server server.cc", []string{"./server"}, func(fn *manifest.Function) { fn.CopyMemory = memory == copying }))
			expectDraws(t, s, drawPath)
			lazy, _ := s.lazy()
			if got := ask(t, s.clone(lazy.Image), drawPath); !strings.Contains(got, "fixedTwin same") {
				t.Errorf("a clone whose memory had yet to come drew %s", got)
			}
		}
	}
	inParallel(t, cases)
}

func TestGeneratorWithNoAgentDiffersInEachClone(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J71")
	s, _, err := deployShop(t, nil, "state = ctypes.byref(ctypes.c_uint(time.time_ns() % (1 << 31)))")
	if draw := python("answer = libc.rand_r(state), libc.rand_r(state)"); err == nil && ask(t, s.clone(s.whole()), draw) == ask(t, s.clone(s.whole()), draw) {
		bug.Errorf("the deploy passed, and two clones draw the same from a generator whose state the program holds")
	}
}
