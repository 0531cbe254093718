package process_test

import (
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/manifest"
)

// inOwnFolder has the unruly server work in its image's root if it has one, and in /tmp otherwise.
const inOwnFolder = `os.chdir("/app" if os.access("/app", os.W_OK) else "/tmp"); os.mkdir("work"); os.chdir("work")` + "\n"

// answersInClones expects the same of two clones, so that code may change what it finds.
func answersInClones(code, want string) func(*testing.T, manifest.Function, []byte) {
	return func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := warm(t, fn, artifact)
		img := s.whole()
		for range 2 {
			expect(t, s.clone(img), code, want)
		}
	}
}

func TestClonesKeepTemporaryFilesThatHaveNoName(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, inOwnFolder+`import tempfile
small, large = tempfile.TemporaryFile(dir=".", buffering=0), tempfile.TemporaryFile(buffering=0)
small.write(b"kept")
for _ in range(65):
    large.write(b"x" * (1 << 20))
beat, name = tempfile.mkstemp(); os.unlink(name)`, answersInClones(`os.fchmod(beat, 1); small.write(b"!")
answer = os.pread(small.fileno(), 9, 0), os.pread(large.fileno(), 9, (65 << 20) - 2), os.listdir()`, "(b'kept!', b'xx', [])"))
}

// sem_open maps a file under one name, and then gives it another. Python's locks for spawned processes are made so.
func TestClonesKeepFilesThatHaveLostOnlyOneOfTheirNames(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, inOwnFolder+`import fcntl
libc.sem_open.restype = ctypes.c_long
semaphore = libc.sem_open(b"/seats", os.O_CREAT, 0o600, 5)
held = open("first", "w+b", buffering=0); held.write(b"old"); mapped = mmap.mmap(held.fileno(), 3)
fcntl.lockf(held, fcntl.LOCK_SH)
os.link("first", "second"); os.unlink("first")`, answersInClones(`call("sem_post", semaphore); mapped[0] += 1
answer = open("/dev/shm/sem.seats", "rb").read(1), os.listdir("/dev/shm"), open("second").read(), os.listdir()`, `(b'\x06', ['sem.seats'], 'pld', ['second'])`))
}

func TestClonesKeepFilesWhoseNamesAreNotUTF8(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, inOwnFolder+`os.mkdir(b"\xff"); os.symlink(b"\xff", b"/dev/shm/\xfe")
held = open(b"\xff/caf\xe9", "w"); os.link(b"\xff/caf\xe9", b"\xe8")`, answersInClones(`held.write("kept"); held.flush()
answer = open(b"\xe8").read(), os.listdir(b"\xff"), os.readlink(b"/dev/shm/\xfe")`, `('kept', [b'caf\xe9'], b'\xff')`))
}

func TestFileThatClonesCannotBeGivenFailsTheDeployWithAdvice(t *testing.T) {
	t.Parallel()
	inFolderAndImage(t, `import threading
held = []
thread = threading.Thread(target=lambda: held.append(open("/proc/thread-self/stat"))); thread.start(); thread.join()
while os.path.exists(f"/proc/self/task/{thread.native_id}"):
    time.sleep(0.01)`, refusedFor("whose process or thread has ended; it must close that"))

	fn, bundle := unrulyImage(t, v1.Config{}, `held = open("server.py"); os.unlink("server.py")`)
	refusedFor("holds a deleted file that clones cannot be given")(t, fn, bundle)
}
