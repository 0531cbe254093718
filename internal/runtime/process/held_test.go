package process_test

import (
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// keptDatabase leaves a connection open. A second one that takes its file for another
// removes the write-ahead log as it closes.
const keptDatabase = `import sqlite3
connect = lambda: sqlite3.connect(FOLDER + "/db", check_same_thread=False, isolation_level=None)
kept = connect(); kept.execute("pragma journal_mode=wal"); kept.execute("create table t(x)")
identity = lambda: [(s.st_dev, s.st_ino) for s in (os.stat(FOLDER + "/db"), os.lstat(FOLDER + "/db-shm"))]
was = identity()
`

func (s *subject) checkKeptDatabase(t *testing.T) {
	in := s.clone(s.whole())
	expect(t, in, `answer = identity() == was`, "True")
	expect(t, in, `other = connect(); other.execute("insert into t values (1)"); other.close(); kept.execute("insert into t values (2)")
answer = [c.execute("select count(*) from t").fetchone() for c in (kept, connect())]`, "[(2,), (2,)]")
	expect(t, in, `import subprocess, sys
child = "import fcntl, os; f = open('%s/db-shm', 'r+'); print(os.fstat(f.fileno()).st_dev); fcntl.lockf(f, fcntl.LOCK_EX | fcntl.LOCK_NB)" % FOLDER
done = subprocess.run([sys.executable, "-c", child], capture_output=True, text=True)
answer = int(done.stdout) == was[0][0], "BlockingIOError" in done.stderr`, "(True, True)")
}

func TestFilesKeepTheirIdentityInClones(t *testing.T) {
	t.Parallel()
	t.Run("folder", func(t *testing.T) { warmUnruly(t, `FOLDER = "/tmp"; `+keptDatabase).checkKeptDatabase(t) })
	t.Run("image", func(t *testing.T) { warmImage(t, v1.Config{}, `FOLDER = "/app"; `+keptDatabase).checkKeptDatabase(t) })
}

func TestWorkerKeepsItsLockOnAMappedFile(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `import fcntl, signal, threading
ours, theirs = socket.socketpair()
if os.fork() == 0:
    f = open("/tmp/mapped", "w+"); f.truncate(9); mapped = mmap.mmap(f.fileno(), 9); fcntl.lockf(f, fcntl.LOCK_EX, 2, 4)
    threading.Thread(target=time.sleep, args=(1e8,)).start()
    signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGUSR1]); signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(signal.ITIMER_REAL, 0.5, 0.5)
    while theirs.recv(1): theirs.send(str([int(n) for n in signal.pthread_sigmask(signal.SIG_BLOCK, [])]).encode())
ours.send(b"?"); ours.recv(999)`)
	img := s.whole()
	for range 5 {
		in := s.clone(img)
		expect(t, in, `ours.send(b"?"); answer = ours.recv(999).decode()`, "[10]")
		expect(t, in, `fcntl.lockf(open("/tmp/mapped", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 5)`, "OSError 11")
		expect(t, in, `fcntl.lockf(open("/tmp/mapped", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 6)`, "")
	}
}

func TestHeldFilesThatWouldDifferAreRefused(t *testing.T) {
	t.Parallel()
	const listing = `os.mkdir(FOLDER); [open(FOLDER + "/file%d" % i, "w").close() for i in range(3000)]
[os.remove(FOLDER + "/file%d" % i) for i in range(0, 3000, 3)]; listing = os.scandir(FOLDER); next(listing)`
	const lock = `import fcntl; locked = open("/tmp/lock", "w"); fcntl.lockf(locked, fcntl.LOCK_EX)`
	for name, c := range map[string]struct {
		before, reseed, want string
		image                bool
	}{
		"database without the library": {before: `FOLDER = "/tmp"; ` + keptDatabase, reseed: "off", want: "SQLite database (/tmp/db) in a process"},
		"lock without the library":     {before: lock, reseed: "off", want: "lock (/tmp/lock) in a process"},
		"late lock":                    {before: `[os.close(os.open("/tmp", os.O_TMPFILE | os.O_WRONLY)) for _ in range(21000)]; ` + lock, want: "lock (/tmp/lock) whose inode number"},
		"listing":                      {before: `FOLDER = "/tmp/many"; ` + listing, want: "listing /tmp/many"},
		"listing in an image":          {before: `FOLDER = "/many"; ` + listing, want: "listing /many", image: true},
	} {
		t.Run(name, func(t *testing.T) {
			fn, artifact := processtest.Unruly(t)
			if c.image {
				fn, artifact = unrulyImage(t, v1.Config{}, "")
			}
			fn.Env["BEFORE"], fn.Env["FORKTREE_RESEED"] = c.before, c.reseed
			if _, _, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}

func TestFilesThatTheParentMadeInAnImageAreOrdinary(t *testing.T) {
	t.Parallel()
	const before = `def put(name, text):
    with open(name, "r+" if os.path.exists(name) else "w") as f: f.write(text)
def view(name):
    with open(name) as f: return call("mmap", 0, 3, mmap.PROT_READ, mmap.MAP_SHARED, f.fileno(), 0)
os.makedirs("/data/folder/inner"); [put("/data/" + name, "old") for name in ("made", "mapped", "closed", "came", "came-mapped", "folder/inner/file")]
os.link("/data/made", "/data/folder/made"); os.link("/data/came", "/data/folder/came")
views = {name: view(name) for name in ("/data/mapped", "/data/came-mapped")}
listing = os.scandir("/data/folder"); listed = [next(listing).name]
modified = os.stat("/data/folder").st_mtime_ns
`
	for name, more := range map[string]string{"few": "", "many": `[put("/data/%d" % i, "") for i in range(300)]`} {
		t.Run(name, func(t *testing.T) {
			s := warmImage(t, v1.Config{}, before+more, texts("data/came", "img", "data/came-mapped", "img"))
			in := s.clone(s.whole())
			expect(t, in, `answer = os.stat("/data/folder").st_mtime_ns == modified, sorted(listed + [e.name for e in listing])`, "(True, ['came', 'inner', 'made'])")
			expect(t, in, `answer = [put("/data/" + name, "new") or open("/data/folder/" + name).read() for name in ("made", "came")]`, "['new', 'new']")
			expect(t, in, `answer = [put(name, "new") or ctypes.string_at(at, 3) for name, at in views.items()]`, "[b'new', b'new']")
			expect(t, in, `os.rename("/data/folder", "/moved"); answer = open("/moved/inner/file").read()`, "old")
			if more == "" {
				expect(t, in, `at = view("/data/closed"); put("/data/closed", "new"); answer = ctypes.string_at(at, 3)`, "b'new'")
			}
		})
	}
}
