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
	"github.com/forktree/forktree/internal/testkit/testenv"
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
	warmsUpWithAllHosts(&fn)
	folder := t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, name), []byte(source), 0o644); err != nil {
		t.Fatal(err)
	}
	s, _, err := warmWithWarnings(t, fn, must(process.Build(t.Context(), folder, fn)))
	return s, err
}

func sharingGenerators(names ...string) func(*manifest.Function) {
	return func(fn *manifest.Function) { fn.SharedGenerators = names }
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
                "splittable", new SplittableRandom(drawn.nextLong()), "keyed", keyed, "constant", new Random(42), "split", new SplittableRandom(1).split(),
                "factory", java.util.random.RandomGeneratorFactory.getDefault().create(42)));
        var saved = new java.io.ByteArrayOutputStream();
        new java.io.ObjectOutputStream(saved).writeObject(new Random(7));
        all.put("loaded", (Random) new java.io.ObjectInputStream(new java.io.ByteArrayInputStream(saved.toByteArray())).readObject());
        Random reused = new Random();
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> {
            var text = new StringBuilder();
            if (exchange.getRequestURI().getPath().equals("/draw")) {
                all.forEach((name, generator) -> text.append(name + " " + generator.nextLong() + "\n"));
                reused.setSeed(42);
                text.append("fixed " + reused.nextLong() + " " + new Random(42).nextLong() + " " + new SplittableRandom(42).nextLong() + "\n");
            } else if (new Random(42).nextInt() != -1170105035) {
                throw new IllegalStateException("the parent's generator has left its sequence");
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(text.toString().getBytes());
            exchange.close();
        });
        server.start();
    }
}`

const seededRuby = `require 'socket'
own = { unseeded: Random.new, time: Random.new(Time.now.to_i), constant: Random.new(42) }
deck = Random.new
srand 42
raise 'the parent has left its sequence' if rand != Random.new(42).rand
Socket.tcp_server_loop('127.0.0.1', 8080) do |client|
  draws = client.gets.to_s.include?('/draw')
  nil until client.gets.to_s.strip.empty?
  values = draws ? { shuffle: (1..40).to_a.shuffle, rand: rand, deck: (1..40).to_a.shuffle(random: deck) }.merge(own.transform_values(&:rand)) : {}
  values[:fixed] = [srand(42) && rand, Random.new(42).rand] if draws
  text = values.map { |name, value| "#{name} #{value}\n" }.join
  client.write "HTTP/1.1 200 OK\r\nContent-Length: #{text.size}\r\n\r\n#{text}" rescue nil
  client.close
end`

// Only a seed that the clone itself gives is left alone.
func TestGeneratorIsRenewedWhateverItsSeed(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
		"python": func(t *testing.T) {
			s := warmUnruly(t, `import copy, random; random.seed(42); assert random.random() == random.Random(42).random()
timed, constant, reused = random.Random(time.time()), random.Random("a constant"), random.Random(); twin = copy.deepcopy(constant)`)
			expectDraws(t, s, pythonsDraws("shared=random.random(), timed=timed.random(), constant=constant.random(), twin=twin.random(), "+
				"fixed=(reused.seed(42), reused.random(), random.Random(42).random(), random.seed(42), random.random())"))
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
			s := warmUnruly(t, `os.environ["OPENBLAS_NUM_THREADS"] = "1"; import numpy as np; np.random.seed(42)
own, constant, listed = [np.random.default_rng(seed) for seed in (None, 42, [4, 2])]`)
			expectDraws(t, s, pythonsDraws("shared=np.random.rand(), own=own.random(), constant=constant.random(), listed=listed.random(), "+
				"fixed=(np.random.default_rng(42).random(), np.random.seed(42), np.random.rand()), "+
				"fixedType=isinstance(own, np.random.Generator) or own.random()"))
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
		"Go's xid": func(t *testing.T) {
			const build = `go mod init shop; mkdir xid; echo "module github.com/rs/xid" >xid/go.mod
				go mod edit -require github.com/rs/xid@v0.0.0 -replace github.com/rs/xid=./xid
				printf 'package xid\n//go:noinline\nfunc NewWithTime() int { return 1 }\n' >xid/stub.go
				CGO_ENABLED=0 go build -buildvcs=false -o server`
			deploy := func(listed ...string) error {
				source := fmt.Sprintf(drawingGo, `"github.com/rs/xid"`, "xid.NewWithTime()")
				_, err := deploySource(t, "main.go", source, build, []string{"./server"}, sharingGenerators(listed...))
				return err
			}
			if err := deploy(); !strings.Contains(fmt.Sprint(err), `shared_generators: ["github.com/rs/xid"]`) {
				t.Errorf("got %v", err)
			}
			if err := deploy("github.com/rs/xid"); err != nil {
				t.Error(err)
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
    srand 42 if '%[2]s' eq 'fixed';
    my $text = ($request // '') =~ /draw/ ? "%[2]s " . join(',', shuffle 1 .. 40) . "\n%[2]s " . rand(10) . "\n" : '';
    print $client "HTTP/1.1 200 OK\r\nContent-Length: " . length($text) . "\r\n\r\n$text";
}`

func TestGeneratorsOfCAndPerlDifferInEachClone(t *testing.T) {
	inC := func(seeding, draws string) func(*testing.T) {
		return func(t *testing.T) {
			expectDraws(t, warmUnruly(t, "now = time.time_ns() % (1 << 31)\n"+seeding), pythonsDraws(draws))
		}
	}
	inPerl := func(seeding, name string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, "perl")
			source := fmt.Sprintf(drawingPerl, seeding, name)
			expectDraws(t, must(deploySource(t, "server.pl", source, "", []string{"perl", "-w", "server.pl"})), drawPath)
		}
	}
	const lendsATable = `libc.initstate.restype = ctypes.c_void_p; table = ctypes.create_string_buffer(128)
libc.setstate(ctypes.c_void_p(libc.initstate(now, table, 128)))`
	const borrows = `
def borrow():
    old, drawn = libc.initstate(7, table, 128), libc.random()
    return libc.setstate(ctypes.c_void_p(old)) and drawn`
	const heldStates = `words = [ctypes.c_uint(seed) for seed in (now, 0x5eed5eed, now)]; timed, constant, reused = map(ctypes.byref, words)
wide = (ctypes.c_ushort * 3)(now, now >> 16, 7)
`
	const drawsFromHeld = `rand_r=(libc.rand_r(timed), libc.rand_r(timed)), nrand48=(libc.nrand48(wide), libc.nrand48(wide)), ` +
		`constant=libc.rand_r(constant), fixed=(setattr(words[2], "value", now), libc.rand_r(reused), libc.rand_r(reused))`
	inParallel(t, map[string]func(*testing.T){
		"C, unseeded":             inC("", "rand=libc.rand(), lrand48=libc.lrand48()"),
		"C, from the time":        inC("libc.srand(now); libc.srand48(now); libc.rand()", "rand=libc.rand(), lrand48=libc.lrand48()"),
		"C, from a constant":      inC("libc.srandom(0x5eed5eed); libc.srand48(7)", "rand=libc.rand(), lrand48=libc.lrand48()"),
		"C, seeded for each use":  inC("libc.srand(now)", "fixed=(libc.srand(0x5eed5eed), libc.rand())[1]"),
		"C, after a lent table":   inC("libc.srandom(7); "+lendsATable, "random=libc.random()"),
		"C, with a clone's table": inC("libc.srandom(7); "+lendsATable+borrows, "fixed=borrow(), random=libc.random()"),
		"C, with its own state": inC(heldStates+"libc.rand_r(timed), libc.nrand48(wide), libc.rand_r(constant), libc.rand_r(reused)",
			drawsFromHeld),
		"Perl, unseeded":            inPerl("", "rand"),
		"Perl, from a constant":     inPerl("srand 42; rand() == do { srand 42; rand() } or die", "rand"),
		"Perl, seeded for each use": inPerl("", "fixed"),
	})
}
