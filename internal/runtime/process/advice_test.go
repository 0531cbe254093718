package process_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The tests of most refusals go on to follow their advice. These are the others.
func TestRefusedServerIsRightOnceItFollowsTheAdvice(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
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
	first, second, owner := s.clone(s.whole()), s.clone(s.whole()), request("GET", "/owner", "")
	if ask(t, first, owner) == ask(t, second, owner) {
		t.Error("two clones have one owner")
	}
}
