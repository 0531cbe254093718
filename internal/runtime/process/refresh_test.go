package process_test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// refresh returns the subject as its hook leaves it.
func (s *subject) refresh(input string) (*subject, error) {
	contents, closer, err := s.Runtime.(runtime.Refresher).Refresh(s.t.Context(), s.fn, s.whole(), []byte(input), nil)
	if err != nil {
		return nil, err
	}
	s.t.Cleanup(func() { closer.Close() })
	next := *s
	next.contents = contents
	return &next, nil
}

// hooked gives a subject a refresh hook. The unruly server runs whatever that brings.
func (s *subject) hooked() *subject {
	s.fn.Refresh = "/refresh"
	return s
}

func TestRefreshedServerKeepsItsStateAndGainsTheInput(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		first := warmUnruly(t, `import state; prices = []`).hooked()
		s := must(must(first.refresh(`prices.append(1); open("/tmp/list", "w").write("new")`)).refresh(`prices.append(os.path.exists(os.environ["FORKTREE_WARMUP"]))`))
		lazy, _ := s.lazy()
		for _, in := range []runtime.Instance{s.clone(s.whole()), s.clone(lazy.Image)} {
			expect(t, in, `answer = prices, look(0, PAGES), open("/tmp/list").read(), os.path.exists(os.environ["FORKTREE_WARMUP"])`, "([1, True], 'intact', 'new', False)")
		}
		s.checkState(t, "")
		expect(t, first.clone(first.whole()), `answer = prices`, "[]")
	})
}

func TestRefreshKeepsAnImagesFilesAndSockets(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{}, `import sqlite3
db = sqlite3.connect("/app/db", check_same_thread=False, isolation_level=None)
db.execute("create table seats (n)")
own = socket.socket(socket.AF_UNIX); own.bind("/app/socket"); own.listen()`, texts("app/gone", "old")).hooked()
	s = must(s.refresh(`db.execute("insert into seats values (1)"); os.remove("/app/gone"); open("/app/new", "w").write("new")`))
	s = must(s.refresh(`db.execute("insert into seats values (2)")`))
	expect(t, s.clone(s.whole()), `db.execute("insert into seats values (3)"); socket.socket(socket.AF_UNIX).connect("/app/socket")
answer = db.execute("select sum(n) from seats").fetchone(), open("/app/new").read(), os.path.exists("/app/gone"), os.path.exists(os.environ["FORKTREE_WARMUP"])`,
		"((6,), 'new', False, False)")
}

// Each generator is drawn from in the refresh, which must not pass for a clone's one renewal.
func TestClonesOfARefreshedServerDrawNumbersOfTheirOwn(t *testing.T) {
	const node = `const http = require('http'), draw = require('./node_modules/uid/dist/index.js');
http.createServer((q, r) => { const id = 'uid ' + draw() + '\nrandom ' + Math.random() + '\n'; r.end(q.url === '/draw' ? id : ''); }).listen(8080);`
	const uid = `mkdir -p node_modules/uid/dist; cat >node_modules/uid/dist/index.js <<'END'` + "\n" + fractions + "\nmodule.exports = draw;\nEND"
	const java = `public class Late {
    static java.util.Random late;
    public static void main(String[] args) throws Exception {
        var early = new java.util.Random(1);
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath(), drawn = "early " + early.nextLong() + "\n";
            if (path.equals("/refresh")) late = new java.util.Random(2);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((path.equals("/draw") ? drawn + "late " + late.nextLong() + "\n" : "").getBytes());
            exchange.close();
        });
        server.start();
    }
}`
	differ := func(t *testing.T, s *subject, request []byte) {
		a, b := ask(t, s.clone(s.whole()), request), ask(t, s.clone(s.whole()), request)
		for line := range strings.Lines(a) {
			if strings.Contains(b, line) {
				t.Errorf("two clones drew %q", line)
			}
		}
		if strings.Count(a, "\n") != 2 {
			t.Errorf("a clone drew %q", a)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"node": func(t *testing.T) {
			s := must(deploySource(t, "app.js", node, uid, []string{testenv.Tool(t, "node"), "app.js"}))
			differ(t, must(must(s.hooked().refresh("")).refresh("")), drawPath)
		},
		"java": func(t *testing.T) {
			testenv.Tool(t, "javac")
			s := must(deploySource(t, "Late.java", java, "javac Late.java", []string{"java", "-Xmx32m", "Late"}))
			differ(t, must(s.hooked().refresh("")), drawPath)
		},
		"python": func(t *testing.T) {
			s := must(warmUnruly(t, `import random; made = []`).hooked().refresh(`made.append(random.Random(2)); libc.srand(2); libc.rand()`))
			differ(t, s, pythonsDraws(`made=made[0].random(), libc=libc.rand()`))
		},
	})
}

func TestRefreshRunsCracCallbacksButNoAfterCloneHook(t *testing.T) {
	t.Parallel()
	s := must(deployCrac(t, ""))
	s.fn.Refresh = "/refresh-hook"
	s = must(s.refresh(""))
	const round = "/before-hook web.beforeCheckpoint pool.beforeCheckpoint pool.afterRestore web.afterRestore "
	if got, want := ask(t, s.clone(s.whole()), drawPath), round+"/refresh-hook "+round+"/after-hook"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestRefreshPassesADeploysChecks(t *testing.T) {
	t.Parallel()
	var listed, other atomic.Int32
	listedPort, otherPort := echo(t, &listed), echo(t, &other)
	s := warmUnruly(t, "kept = []", fmt.Sprint("localhost:", listedPort), fmt.Sprint("localhost:", otherPort)).hooked()
	s.fn.Clone.WarmupHosts = s.fn.AllowHosts[:1]
	for input, want := range map[string]string{
		`request.send_error(500); raise SystemExit`:                                         "the refresh hook failed",
		fmt.Sprintf(`socket.create_connection(("localhost", %d)).recv(1)`, otherPort):       "warmup_hosts",
		fmt.Sprintf(`kept.append(socket.create_connection(("localhost", %d)))`, listedPort): "checked_connections",
		`os.fork() or time.sleep(99)`:                                                       "one process that answers all requests",
	} {
		if _, err := s.refresh(input); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", input, err, want)
		}
	}
	if other.Load() != 0 {
		t.Error("a call reached a host that the warm-up may not call")
	}
}

func TestInputIsNeverLostToAFreshStart(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Refresh, fn.Command = "/refresh", []string{"sh", "-c", "while :; do python3 server.py; done"}
	first := warm(t, fn, artifact)
	start := func(s *subject) error {
		_, err := s.Start(t.Context(), runtime.CloneSpec{ID: "replica", Function: fn, Image: s.whole()})
		_, failure := s.Artifact(t.Context(), s.whole())
		if (err == nil) != (failure == nil) {
			t.Errorf("a replica's start ended with %v, and a new warm-up's with %v", err, failure)
		}
		return err
	}
	if err := start(must(first.refresh(""))); err != nil {
		t.Errorf("with no input: %v", err)
	}
	s := must(must(first.refresh("pass")).refresh(""))
	if err := start(s); !strings.Contains(fmt.Sprint(err), "would lack the input") {
		t.Errorf("with input: %v", err)
	}
	in := s.clone(s.whole())
	expect(t, in, `import threading; threading.Timer(0.1, os._exit, [0]).start()`, "")
	<-in.Gone() // though its script would have started the server again
}

func TestServerThatRefreshesHaveGrownNeedsAFreshStart(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `leaked = []
def post(self):
    if self.path == "/refresh": leaked.append(os.urandom(20 << 20))
    self.do_GET()
Handler.do_POST = post`).hooked()
	s = must(s.refresh(""))
	if _, err := s.refresh(""); !errors.Is(err, runtime.ErrNeedsStart) {
		t.Errorf("the second refresh ended with %v", err)
	}
	if _, err := s.refresh("pass"); err != nil {
		t.Errorf("with input, which only a refresh can take: %v", err)
	}
}

func TestCheckoutsTakeNewPricesFromTheHookAlone(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for _, name := range checkouts {
		cases[name] = func(t *testing.T) {
			fn, artifact := processtest.Example(t, name)
			fn.Env["LOOKUPS"] = "1"
			s := must(warm(t, fn, artifact).hooked().refresh("42 1000000\n"))
			in := s.clone(s.whole())
			if answer, _ := abi.ParseResponse(must(in.Invoke(t.Context(), nil, request("POST", "/refresh", "42 1")))); answer.Status/100 != 4 {
				t.Errorf("a buyer's list of prices was answered with %d", answer.Status)
			}
			if got := ask(t, in, fn.SampleRequest()); !regexp.MustCompile(`"total_cents":200\d{4},`).MatchString(got) {
				t.Errorf("two tickets at the new price came to %s", got)
			}
		}
	}
	inParallel(t, cases)
}

func TestRefreshHookIsRefusedWhereWorkersAreForked(t *testing.T) {
	t.Parallel()
	_, err := newVault(nil).warm(t, `work = http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever`+supervise,
		func(fn *manifest.Function) { fn.Refresh = "/refresh" })
	if !strings.Contains(fmt.Sprint(err), "one process that answers all requests, and 5 listen") {
		t.Errorf("got %v", err)
	}
}
