package process_test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestRequestsDoNotComeFromLoopback(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "")
	in := s.clone(s.whole())
	expect(t, in, `answer = request.client_address[0]`, "169.254.7.1")
	expect(t, in, `answer = request.client_address[0] in os.environ["FORWARDED_ALLOW_IPS"].split(",")`, "True")
	expect(t, in, `answer = socket.create_connection(("localhost", 8080)).getsockname()[0]`, "127.0.0.1")
}

func TestNothingWrittenInAVolumeIsLostUnasked(t *testing.T) {
	t.Parallel()
	config := v1.Config{Volumes: map[string]struct{}{"/data/": {}, "/other": {}, "/tmp": {}, "/var/cache/shop": {}}}
	const order = `open("/data/order", "w").write("7"); answer = open("/data/order").read()`
	folders := texts("data/.keep", "")
	const opensLog = `log = open("/data/log", "a")`

	t.Run("a write that the deploy has not seen fails", func(t *testing.T) {
		s := warmImage(t, config, `open("/data/prices", "w").write("50")`, folders)
		in := s.clone(s.whole())
		expect(t, in, order, "OSError 30")
		expect(t, in, `open("/other/order", "w")`, "OSError 30")
		expect(t, in, `answer = open("/data/prices").read(); [open(folder + "/mine", "w") for folder in ("/tmp", "/var/cache/shop", "/app")]`, "50")
	})
	for name, c := range map[string]struct{ before, sample, want string }{
		"the sample writes": {sample: order, want: `scratch_volumes: ["/data"]`},
		"a file is open":    {before: opensLog, want: `scratch_volumes: ["/data"]`},
		"a database":        {before: `import sqlite3; db = sqlite3.connect("/data/db"); db.execute("create table t(x)"); db.close()`, want: `scratch_volumes: ["/data"]`},
		"a link":            {before: `os.remove("/data/.keep"); os.rmdir("/data"); os.symlink("/proc", "/data")`, want: "replaced the image's Volume /data"},
	} {
		t.Run(name, func(t *testing.T) {
			fn, bundle := unrulyImage(t, config, c.before, folders)
			fn.Sample.Body = c.sample
			if _, _, err := newRuntime(t).Warm(t.Context(), fn, bundle, nil); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
	t.Run("scratch", func(t *testing.T) {
		fn, bundle := unrulyImage(t, config, opensLog, folders)
		fn.Sample.Body, fn.ScratchVolumes = order, []string{"/data"}
		s := warm(t, fn, bundle)
		in := s.clone(s.whole())
		expect(t, in, order, "7")
		expect(t, in, `open("/other/order", "w")`, "OSError 30")
	})
}

func TestPHPHasTheNodesSettings(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Env["PAGE"] = `<?php if ($_SERVER["REQUEST_URI"] == "/buy") throw new RuntimeException("the payment failed"); echo "ok";`
	fn.Command = []string{"sh", "-c", `echo "$PAGE" >/tmp/index.php; exec ` + testenv.Tool(t, "php") + ` -S 127.0.0.1:8080 /tmp/index.php`}
	s := warm(t, fn, artifact)
	answer := must(abi.ParseResponse(must(s.clone(s.whole()).Invoke(t.Context(), nil, request("GET", "/buy", "")))))
	if answer.Status != http.StatusInternalServerError || len(answer.Body) > 0 {
		t.Errorf("a page that throws gives %d: %s", answer.Status, answer.Body)
	}
}

func TestClonesOnOneNodeHaveLocksOfTheirOwn(t *testing.T) {
	t.Parallel()
	const lock = `import fcntl
def lock(name):
    fcntl.flock(os.open(name, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
`
	s := warmUnruly(t, lock+`lock(__file__)`)
	img := s.whole()
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		in, err := s.Clone(ctx, runtime.CloneSpec{Function: s.fn, Image: img})
		if err != nil {
			t.Fatal(err)
		}
		expect(t, in, `lock("/app/server.py")`, refused(syscall.EAGAIN))
		expect(t, in, `lock("/app"); lock("/app/state.py")`, "")
	}
	for _, name := range []string{"/etc/hosts", "/usr/share"} {
		fn, artifact := processtest.Unruly(t)
		fn.Env["BEFORE"] = lock + fmt.Sprintf("lock(%q)", name)
		if _, _, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil); err == nil || !strings.Contains(err.Error(), "exclusive lock on "+name) {
			t.Errorf("with a lock on %s: %v", name, err)
		}
	}
}

// Node.js has inode numbers as floats, in which large ones run together.
func TestFilesOfTheFolderHaveInodeNumbersThatAFloatTellsApart(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "")
	expect(t, s.clone(s.whole()), `answer = float(os.stat("/app/server.py").st_ino) == float(os.stat("/app/state.py").st_ino)`, "False")
}

func TestSharedMemoryFolderIsNotTmp(t *testing.T) {
	t.Parallel()
	const before = `import multiprocessing
def put(name, text):
    with open(name, "w") as file: file.write(text)
put("/dev/shm/seats", "in memory"); put("/tmp/seats", "on disk"); turn = multiprocessing.Semaphore(1); FOLDER = "/dev/shm"
`
	check := func(t *testing.T, s *subject) {
		img := s.whole()
		for range 2 {
			in := s.clone(img)
			expect(t, in, `answer = open("/dev/shm/seats").read(), os.listdir("/tmp"), turn.acquire(False), turn.acquire(False)`, "('in memory', ['seats'], True, False)")
			expect(t, in, `put("/dev/shm/seats", "changed"); answer = open("/tmp/seats").read(), oct(os.stat("/dev/shm").st_mode)`, "('on disk', '0o41777')")
		}
		s.checkKeptDatabase(t)
	}
	t.Run("folder", func(t *testing.T) { check(t, warmUnruly(t, before+keptDatabase)) })
	t.Run("image", func(t *testing.T) { check(t, warmImage(t, v1.Config{}, before+keptDatabase)) })
}

func TestWatchedFileChangesOnlyWhenItDoes(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.WarmupRequests, fn.Command = 1, []string{testenv.Tool(t, "node"), "-e", `const fs = require('fs'), seen = [];
fs.writeFileSync('/tmp/prices', '50');
for (const name of ['/app/server.py', '/tmp/prices']) fs.watchFile(name, { interval: 20 }, (now) => seen.push(name + ' ' + now.size));
require('http').createServer((request, response) => {
  if (request.method === 'GET') return response.end();
  setTimeout(() => {
    fs.watchFile('/tmp/prices', () => response.end(seen.join()));
    fs.appendFileSync('/tmp/prices', '0');
  }, 500);
}).listen(8080);`}
	s := warm(t, fn, artifact)
	expect(t, s.clone(s.whole()), "", "/tmp/prices 3")
}

// Rack trusts loopback and private addresses as proxies, and the node's is neither.
func TestRackSeesEachClientsAddress(t *testing.T) {
	t.Parallel()
	ruby := testenv.Tool(t, "ruby")
	testenv.Need(t, exec.Command(ruby, "-e", "require 'rack'").Run() == nil, "ruby-rack")
	fn, artifact := processtest.Unruly(t)
	fn.Command = []string{ruby, "-rrack", "-rsocket", "-e", `Socket.tcp_server_loop('127.0.0.1', 8080) do |client, peer|
  nil until client.gets.to_s.strip.empty?
  ip = Rack::Request.new('REMOTE_ADDR' => peer.ip_address, 'HTTP_X_FORWARDED_FOR' => '203.0.113.9').ip
  client.write "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: #{ip.size}\r\n\r\n#{ip}" rescue nil
  client.close
end`}
	fn.Sample.Body = ""
	s := warm(t, fn, artifact)
	expect(t, s.clone(s.whole()), "", "203.0.113.9")
	expect(t, s.replica(s.whole()), "", "203.0.113.9")
	fn.Env["FORKTREE_KEEP_ALIVE"] = "off"
	s = packaged(t, fn, artifact)
	expect(t, s.replica(s.whole()), "", "203.0.113.9")
}

func TestFilesOfAnImageHaveInodeNumbersThatAFloatTellsApart(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{}, "pass", texts("srv/a", "a", "srv/b", "b", "srv/c", "c"))
	if got := ask(t, s.clone(s.whole()), python(`answer = len({float(os.stat("/srv/" + name).st_ino) for name in "abc"})`)); got != "3" {
		t.Errorf("as floats, three files have %s inode numbers", got)
	}
}
