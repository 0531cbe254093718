package process_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testenv"
)

// The tests of most refusals go on to follow their advice. These are the others.
func TestRefusedServerIsRightOnceItFollowsTheAdvice(t *testing.T) {
	// reloads takes a server that is refused for its old data, and gives it a hook that loads the price.
	reloads := func(refusal, code string) func(*testing.T) {
		return func(t *testing.T) {
			var price atomic.Int64
			feed := newProvider(t, inTheClear, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, price.Load()) })
			code = `def load(*_): globals().update(price=fetch("/price"))` + "\nload()\n" + code
			expectRefusal(t, refusal, feed, code)
			s := mustDeployShop(t, feed, code+`; route("/hook", load)`, withHook)
			price.Store(80)
			expect(t, s.clone(s.whole()), "answer = price", "80")
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"a reload after jitter":  reloads("only some time after", `every(3600, lambda: (threading.Event().wait(3), load()))`),
		"a scheduler that skips": reloads("APScheduler", `loaded = compile("", "/app/apscheduler/schedulers/base.py", "exec")`),
		"a reload on a dead connection": reloads("did not make the call again", `import http.client
kept = http.client.HTTPConnection(os.environ["PROVIDER"].split("//")[1])
def reload(): kept.request("GET", "/price"); globals().update(price=kept.getresponse().read().decode())
reload(); every(3600, reload)`),
		"a worker under TLS": func(t *testing.T) {
			var taken atomic.Int64
			queue := newProvider(t, underTLS, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/take" {
					fmt.Fprint(w, taken.Add(1))
				}
			})
			expectRefusal(t, "Start workers there", queue, consumer+"consume()")
			s := mustDeployShop(t, queue, consumer+`route("/hook", consume)`, withHook)
			stopAndWait(s.clone(s.whole()))
			expectEachJobDoneOnce(t, queue, &taken)
		},
		"a database that clones cannot hold": func(t *testing.T) {
			s := mustDeployShop(t, nil, `import sqlite3
sqlite3.connect("/tmp/seats.db").execute("create table seats (n)").connection.close()
os.mkdir("/tmp/newer"); os.rename("/tmp/seats.db", "/tmp/newer/seats.db")
route("/hook", lambda _: globals().update(db=sqlite3.connect("/tmp/newer/seats.db", isolation_level=None, check_same_thread=False)))`, withHook)
			expect(t, s.clone(s.whole()), `db.execute("insert into seats values (1)"); answer = db.execute("select count(*) from seats").fetchone()[0]`, "1")
		},
		"a filter that would leave clones root": func(t *testing.T) {
			filter := strings.Replace(ownFilter(unix.EDOM, unix.SYS_SETRESUID), `call("prctl", 22, 2,`, fmt.Sprintf(`call("syscall", %d, %d, %d,`, unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC), 1)
			code := fmt.Sprintf("def confine(*_): exec(%q, globals())\n", filter)
			expectRefusal(t, "does not always allow setresuid", nil, code+"confine()")
			s := mustDeployShop(t, nil, code+`route("/hook", confine)`, withHook)
			expect(t, s.clone(s.whole()), `os.getuid() and os.setresuid(-1, -1, -1)`, refused(unix.EDOM))
		},
		"a checkpoint above the limit": func(t *testing.T) {
			s := mustDeployShop(t, nil, `table = mmap.mmap(-1, 512 << 20, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ); table.madvise(mmap.MADV_HUGEPAGE); sum(table[::2 << 20])`,
				func(fn *manifest.Function) { fn.MemoryLimitBytes = 1 << 30 })
			expect(t, s.clone(s.whole()), "answer = table[-1]", "0")
		},
	})
}

// lockingJava stands in for Redisson, whose client draws the id that its locks name.
const lockingJava = `package org.redisson;

public class RedissonLock {
    static volatile RedissonLock client = new RedissonLock();
    final String owner = java.util.UUID.randomUUID().toString();

    public static void main(String[] args) throws Exception {
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (path.equals("/hook")) client = new RedissonLock();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((path.equals("/owner") ? client.owner : "").getBytes());
            exchange.close();
        });
        server.start();
    }
}`

func TestLockLibraryThatTheHookMakesAnewHasAnOwnerInEachClone(t *testing.T) {
	t.Parallel()
	testenv.Tool(t, "javac")
	deploy := func(changes ...func(*manifest.Function)) (*subject, error) {
		return deploySource(t, "RedissonLock.java", lockingJava, "javac -d . RedissonLock.java", []string{"java", "-Xmx32m", "org.redisson.RedissonLock"},
			append(changes, func(fn *manifest.Function) { fn.AllowHosts = []string{"cache:6379"} })...)
	}
	if _, err := deploy(); !strings.Contains(fmt.Sprint(err), "make the client anew in the after_clone hook") {
		t.Errorf("got %v", err)
	}
	s := must(deploy(withHook, func(fn *manifest.Function) { fn.SharedGenerators = []string{"Redisson"} }))
	if owner := request("GET", "/owner", ""); ask(t, s.clone(s.whole()), owner) == ask(t, s.clone(s.whole()), owner) {
		t.Error("two clones have one owner")
	}
}

func TestGoSchedulerThatTheHookStartsRunsNoJobAgain(t *testing.T) {
	t.Parallel()
	const library = "github.com/robfig/cron"
	const build = `go mod init shop; mkdir cron; echo "module ` + library + `" >cron/go.mod; go mod edit -require ` + library + `@v0.0.0 -replace ` + library + `=./cron
		printf 'package cron\n//go:noinline\nfunc Start(loop func()) { go loop() }\n' >cron/stub.go; CGO_ENABLED=0 go build -buildvcs=false -o server`
	source := strings.NewReplacer(`"time"`, `"time"; "`+library+`"`, "go schedule()", "cron.Start(schedule)").Replace(dailyGo)
	mailer := newProvider(t, inTheClear, nil)
	deploy := func(change func(*manifest.Function)) (*subject, error) {
		return deploySource(t, "main.go", source, build, []string{"./server"}, change, func(fn *manifest.Function) {
			fn.Env["PROVIDER"], fn.AllowHosts = mailer.url, []string{mailer.host}
		})
	}
	if _, err := deploy(func(*manifest.Function) {}); !strings.Contains(fmt.Sprint(err), "the server uses "+library) {
		t.Errorf("got %v", err)
	}
	s := must(deploy(func(fn *manifest.Function) {
		withHook(fn)
		fn.Env["HOOKED"], fn.RepeatingJobs = "yes", []string{library}
	}))
	if stopAndWait(s.clone(s.whole())); len(mailer.heard("/mail")) > 0 {
		t.Error("a mail was sent")
	}
}
