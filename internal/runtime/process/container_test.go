package process_test

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/lab/debimage"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/oci"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

var pythonLayer = sync.OnceValues(func() (v1.Layer, error) { return debimage.Packages("python3") })

// texts returns a layer of regular files, given as names and contents in turn.
func texts(pairs ...string) v1.Layer {
	return must(debimage.Layer(func(out *tar.Writer) (err error) {
		for i := 0; i < len(pairs); i += 2 {
			err = errors.Join(err, debimage.AddText(out, pairs[i], pairs[i+1]))
		}
		return err
	}))
}

// unrulyImage returns the unruly server as an image, with Python and further layers.
func unrulyImage(t testing.TB, config v1.Config, before string, layers ...v1.Layer) (manifest.Function, []byte) {
	fn, _ := processtest.Unruly(t)
	fn.Image, fn.Command, fn.Env["BEFORE"] = "./unruly.tar", nil, before
	config.Entrypoint, config.Cmd, config.WorkingDir = []string{"python3"}, []string{"server.py"}, cmp.Or(config.WorkingDir, "/app")
	app := must(debimage.Folder("processtest/unruly", "/app", debimage.AppUser))
	packed := must(debimage.Archive(must(debimage.New(config, append([]v1.Layer{must(pythonLayer()), app}, layers...)...))))
	bundle, release, err := oci.Fetch(t.Context(), &fn, packed, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return fn, bundle
}

func warmImage(t *testing.T, config v1.Config, before string, layers ...v1.Layer) *subject {
	t.Helper()
	fn, bundle := unrulyImage(t, config, before, layers...)
	return warm(t, fn, bundle)
}

func TestImageRunsAsItsConfigurationSays(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{User: "app", Env: []string{"GREETING=hello", "BEFORE=1/0"}}, "pass", texts("tmp/seed", "from the image"))
	in := s.clone(s.whole())
	expect(t, in, `answer = os.getuid(), os.getgid(), os.getgroups(), os.getcwd()`, "(1000, 1000, [50], '/app')")
	expect(t, in, `answer = os.environ["GREETING"], os.environ["HOME"]`, "('hello', '/home/app')")
	expect(t, in, `answer = open("/tmp/seed").read(), os.stat("/tmp/seed").st_uid`, "('from the image', 1000)")
	expect(t, in, `open("/etc/mine", "w")`, "OSError 13")
	expect(t, in, `open("/app/mine", "w"); open("/dev/stdout", "w")`, "")
	expect(t, in, `answer = [p for p in ["/usr/sbin/criu", "/../usr/sbin/criu", "/proc/1/root/usr", "/run/images", os.environ["FORKTREE_WARMUP"]] if os.path.exists(p)]`, "[]")
	if strings.Contains(string(s.contents.State), "/lib") {
		t.Errorf("the snapshot depends on the node's files: %s", s.contents.State)
	}
}

func TestRootOfAnImageOwnsItsFilesAndIsNotRoot(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{}, `low = socket.create_server(("", 80))`)
	in := s.clone(s.whole())
	expect(t, in, `import pwd; answer = os.getuid() != 0, pwd.getpwuid(os.getuid()).pw_dir`, "(True, '/root')")
	expect(t, in, `open("/etc/passwd", "a"); os.mkdir("/data"); socket.create_server(("", 81))`, "")
	expect(t, in, `was = os.getresuid(), os.getresgid(), os.getgroups()
os.chown("/data", 1000, 1000); os.setgroups([50]); os.setgid(1000); os.setuid(1000); os.setresuid(0, 0, 0); open("/data/file", "w")
answer = was == (os.getresuid(), os.getresgid(), os.getgroups()), 0 in was[0] + was[1], was[2]`, "(True, False, [])")
	expect(t, in, `answer = "CapPrm:\t0000000000000000" in open("/proc/self/status").read()`, "True")
	expect(t, in, `os.chroot("/tmp")`, "OSError 1")
	expect(t, in, `os.mknod("/disk", 0o60600, os.makedev(8, 0))`, "OSError 1")
}

func TestClonesHaveWhatTheParentWroteAndNotWhatEachOtherWrite(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{}, `import shutil, sqlite3, tempfile
os.remove("/var/data/gone"); shutil.rmtree("/var/data/old"); os.mkdir("/var/data/old"); os.symlink("log", "/var/data/link")
log = open("/var/data/log", "a", buffering=1); log.write("parent\n"); os.link("/var/data/log", "/var/data/same")
nameless = tempfile.TemporaryFile(dir="/var/data"); nameless.write(b"kept")
shared = mmap.mmap(os.open("/var/data/mapped", os.O_RDWR), 4); shared[:2] = b"ne"
door = socket.socket(socket.AF_UNIX); os.symlink("/var/data", "/way"); door.bind("/way/door"); door.listen()
db = sqlite3.connect("/var/data/db", check_same_thread=False, isolation_level=None); db.execute("create table t(x)")
came = sqlite3.connect("/var/data/came", check_same_thread=False, isolation_level=None); came.execute("create table t(x)")
watch = libc.inotify_init1(0); libc.inotify_add_watch(watch, b"/var/data/old", 0x100); libc.inotify_add_watch(watch, b"/app", 0x100)`,
		texts("var/data/gone", "x", "var/data/old/file", "x", "var/data/log", "image\n", "var/data/mapped", "oldw", "var/data/came", ""))
	img := s.whole()
	for _, in := range []runtime.Instance{s.clone(img), s.clone(img)} {
		expect(t, in, `answer = sorted(os.listdir("/var/data")), os.listdir("/var/data/old")`, "(['came', 'db', 'door', 'link', 'log', 'mapped', 'old', 'same'], [])")
		expect(t, in, `log.write("clone\n"); answer = open("/var/data/link").read().split()`, "['image', 'parent', 'clone']")
		expect(t, in, `nameless.seek(0); answer = nameless.read()`, "b'kept'")
		expect(t, in, `was = shared[:]; shared[2:] = b"xt"; answer = was, open("/var/data/mapped").read()`, "(b'nedw', 'next')")
		expect(t, in, `socket.socket(socket.AF_UNIX).connect("/var/data/door")`, "")
		expect(t, in, `answer = [(d.execute("insert into t values (1)") and d.execute("select count(*) from t")).fetchone() for d in (db, came)]`, "[(1,), (1,)]")
		expect(t, in, `open("/app/new", "x"); answer = b"new" in os.read(watch, 100)`, "True")
	}
}

// daemon leaves a process behind that echoes, in a session whose leader has ended.
const daemon = `ours, theirs = socket.socketpair()
if os.fork() == 0:
    os.setsid()
    if os.fork() != 0: os._exit(0)
    while True: theirs.send(theirs.recv(9))
os.wait()`

func TestDaemonsOfAnImageAreCloned(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{}, daemon)
	expect(t, s.clone(s.whole()), `ours.send(b"here"); answer = ours.recv(9)`, "b'here'")
}

func TestFolderKeepsItsDaemonsInClones(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, daemon+"; ours.settimeout(20); os.system('sleep 1000 &')")
	in := s.clone(s.whole())
	expect(t, in, `ours.send(b"here"); answer = ours.recv(9)`, "b'here'")
	expect(t, in, `answer = "sleep\n" in [open(f"/proc/{p}/comm").read() for p in os.listdir("/proc") if p.isdigit()]`, "True")
}

func TestWorkingFolderCannotLieOutsideTheImage(t *testing.T) {
	t.Parallel()
	fn, bundle := unrulyImage(t, v1.Config{WorkingDir: "/proc/1/root"}, "pass")
	if _, _, err := newRuntime(t).Warm(t.Context(), fn, bundle, nil); err == nil || !strings.Contains(err.Error(), "chdir /proc/1/root") {
		t.Errorf("got %v", err)
	}
}

func TestImageIsStoppedWithItsOwnSignal(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"SIGQUIT", "SIGRTMIN+3"} {
		s := warmImage(t, v1.Config{StopSignal: name}, `import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN)`)
		in := s.clone(s.whole())
		in.Stop()
		if <-in.Gone(); in.CutOff() != "" {
			t.Error(name, in.CutOff())
		}
	}
	fn, artifact := unrulyImage(t, v1.Config{StopSignal: "SIGNOPE"}, "pass")
	refusedFor("which is no signal")(t, fn, artifact)
}

func TestCloneOfAnImageHasItsParentsState(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{User: "1234"}, `import state; assert state.changes() == "", state.changes()`)
	s.checkState(t, "pass")
}

func TestFilesOfAnImageAreServedNoLongerThanItLasts(t *testing.T) {
	s := warmImage(t, v1.Config{}, "pass")
	img := s.whole()
	in := s.clone(img)
	serves := func() bool {
		return slices.ContainsFunc(must(filepath.Glob("/proc/self/fd/*")), func(fd string) bool {
			target, _ := os.Readlink(fd)
			return target == "/dev/fuse"
		})
	}
	if !serves() {
		t.Fatal("nothing serves the clone's files")
	}
	img.Close()
	<-in.Gone()
	for began := time.Now(); serves(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a mount is left")
		}
	}
}

func TestLazyCloneWaitsOnlyForTheFilesThatItReads(t *testing.T) {
	t.Parallel()
	const size = 8 << 20
	noise := make([]byte, 3*size)
	rand.NewChaCha8([32]byte{}).Read(noise)
	s := warmImage(t, v1.Config{}, `open("/read-once", "rb").read()`,
		texts("read-once", string(noise[:size]), "unread", string(noise[size:2*size]), "lost", string(noise[2*size:])))
	lazy, stop := s.lazy()
	in := s.clone(lazy.Image)
	expect(t, in, `import zlib; answer = os.path.getsize("/unread")`, "8388608")
	m := lazy.Image.Manifest()
	if have := lazy.Image.Count(); have > m.Chunks()/3 {
		t.Errorf("the clone needed %d chunks of %d", have, m.Chunks())
	}

	// What a trial clone has read is hot, so a copy that starts with the hot chunks runs a clone alone.
	hot := imagetest.Empty(t, s.contents)
	hot.FeedCode()
	for i := range m.Chunks() {
		if m.Hot.Has(i) {
			hot.Feed(i)
		}
	}
	hot.FeedFaults()
	ask(t, s.clone(hot.Image), s.fn.SampleRequest())
	if hot.Image.Faults() > m.Hot.Count()/4 || m.Hot.Count() > m.Chunks()/3 {
		t.Errorf("%d chunks of %d are hot, and a clone needed %d more", m.Hot.Count(), m.Chunks(), hot.Image.Faults())
	}

	expect(t, in, `answer = open("/unread", "rb").read()[-4:].hex()`, hex.EncodeToString(noise[2*size-4:2*size]))
	stop()
	time.AfterFunc(200*time.Millisecond, func() { lazy.Image.Lose(errors.New("no holder is left")) })
	if answer, err := in.Invoke(context.Background(), nil, python(`answer = len(open("/lost", "rb").read())`)); !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("got %q, %v", answer, err)
	}
	<-in.Gone()
}
