package process_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// tryPackage is warm for replicas. It also returns what the deploy said.
func tryPackage(t *testing.T, r runtime.Runtime, fn manifest.Function, artifact []byte) (s *subject, said string, err error) {
	fn.Clone = manifest.Cloning{}
	s = &subject{t: t, Runtime: r, fn: fn}
	contents, closer, err := s.Package(t.Context(), fn, artifact, func(note runtime.Note) { said += note.String() + "\n" })
	if err == nil {
		t.Cleanup(func() { closer.Close() })
	}
	s.contents = contents
	return s, said, err
}

func packaged(t *testing.T, fn manifest.Function, artifact []byte) *subject {
	t.Helper()
	s, _, err := tryPackage(t, newRuntime(t), fn, artifact)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *subject) replica(img *image.Image) runtime.Instance {
	s.t.Helper()
	in, err := s.Start(s.t.Context(), runtime.CloneSpec{ID: "replica", Function: s.fn, Image: img, Grow: s.grow})
	if err != nil {
		s.t.Fatal(err)
	}
	return in
}

func unrulyFolder(t *testing.T, before string) (manifest.Function, []byte) {
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = before
	return fn, artifact
}

// inEachForm runs a test on the unruly server in each form that a function can have.
func inEachForm(t *testing.T, before string, test func(*testing.T, manifest.Function, []byte)) {
	t.Parallel()
	for name, load := range map[string]func(*testing.T) (manifest.Function, []byte){
		"folder":          func(t *testing.T) (manifest.Function, []byte) { return unrulyFolder(t, before) },
		"image":           func(t *testing.T) (manifest.Function, []byte) { return unrulyImage(t, v1.Config{}, before) },
		"image with user": func(t *testing.T) (manifest.Function, []byte) { return unrulyImage(t, v1.Config{User: "app"}, before) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fn, artifact := load(t)
			test(t, fn, artifact)
		})
	}
}

// nothingOfCloning lists what a server sees of the agents, the preloaded library and the checkpoint.
const nothingOfCloning = `
files = ["/forktree", "/etc/ld.so.preload", "/etc/forktree-warmup", "/run/images", "/run/anchor", "/dev/forktree/devices"]
answer = [name for name in files if os.path.exists(name)]
answer += [name for name in ["LD_PRELOAD", "PYTHONPATH", "GODEBUG"] if name in os.environ]
answer += [line for line in open("/proc/self/maps") if "forktree" in line]
answer += [word for word in (os.environ["JAVA_TOOL_OPTIONS"] + " " + os.environ["NODE_OPTIONS"]).split() if "max" not in word.lower()]
answer += inherited`

const noteDescriptors = `inherited = [fd for fd in range(3, 20) if libc.fcntl(fd, 1) == 0]` + "\n"

func TestReplicasShareNothing(t *testing.T) {
	const before = noteDescriptors + `drawn = os.urandom(8).hex(); open("/tmp/starts", "a").write("x")`
	inEachForm(t, before, func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := packaged(t, fn, artifact)
		img := s.whole()
		if fit := <-s.Fit(img.Manifest()); fit.Err != nil || !fit.ColdOnly || fit.Replica.Time <= 0 || fit.Replica.Bytes < 4<<20 ||
			fit.Concurrency < 1 {
			t.Errorf("its fit is %+v", fit)
		}
		seen := map[string]map[string]bool{"drawn": {}, "socket.gethostname()": {}, "os.getpid()": {}}
		const replicas = 4
		for range replicas {
			in := s.replica(img)
			for code, values := range seen {
				values[ask(t, in, python("answer = "+code))] = true
			}
			expect(t, in, `answer = open("/tmp/starts").read()`, "x")
			expect(t, in, nothingOfCloning, "[]")
			expect(t, in, `name = socket.gethostname()
answer = len({name, socket.getfqdn(), os.environ["HOSTNAME"], open("/etc/hostname").read().strip()})`, "1")
			expect(t, in, `own = socket.create_server((socket.gethostname(), 0)); socket.create_connection(own.getsockname())
answer = own.getsockname()[0][:3], socket.gethostbyname("localhost")`, "('10.', '127.0.0.1')")
			expect(t, in, `import fcntl; globals()["lock"] = open("server.py"); fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)`, "")
		}
		// One process id in some thousands repeats by chance.
		if len(seen["drawn"]) < replicas || len(seen["socket.gethostname()"]) < replicas || len(seen["os.getpid()"]) < replicas-1 {
			t.Errorf("replicas have the same %v", seen)
		}
		if _, err := s.Clone(t.Context(), runtime.CloneSpec{ID: "clone", Function: s.fn, Image: img}); err == nil {
			t.Error("a snapshot without a process was cloned")
		}
	})
}

func TestReplicaIsInsideTheWall(t *testing.T) {
	inEachForm(t, "pass", func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := packaged(t, fn, artifact)
		in := s.replica(s.whole())
		expect(t, in, `status = dict(line.split(":\t") for line in open("/proc/self/status"))
answer = os.getuid() > 0, int(status["CapEff"], 16), int(status["CapPrm"], 16), int(status["NoNewPrivs"]), int(status["Seccomp"])`,
			"(True, 0, 0, 1, 2)")
		expect(t, in, `answer = [int(name) for name in os.listdir("/proc") if name.isdigit()] == [os.getpid()]`, "True")
		expect(t, in, `answer = [name for _, name in socket.if_nameindex() if name.startswith("e")]`, "[]")
		expect(t, in, `socket.gethostbyname("unlisted.test")`, "OSError -2")
		_, err := in.Invoke(t.Context(), nil, python(`hoard = b"x" * (400 << 20); time.sleep(30)`))
		if !errors.Is(err, runtime.ErrCrashed) || !strings.Contains(err.Error(), "memory_limit_mb") {
			t.Errorf("a replica with twice its memory limit gave %v", err)
		}
	})
}

func TestReplicaPassesThroughTheHooks(t *testing.T) {
	const before = `
warming = lambda: os.path.exists(os.environ["FORKTREE_WARMUP"])
steps, usual = [("start", warming())], Handler.do_POST
def post(self):
    if self.path != "/": steps.append((self.path, warming(), len(self.headers["Forktree-Seed"] or "")))
    usual(self)
Handler.do_POST = post`
	inEachForm(t, before, func(t *testing.T, fn manifest.Function, artifact []byte) {
		fn.BeforeCheckpoint, fn.AfterClone = "/before", "/after"
		s := packaged(t, fn, artifact)
		img := s.whole()
		for range 2 {
			expect(t, s.replica(img), "answer = steps", "[('start', True), ('/before', True, 0), ('/after', False, 64)]")
		}
	})
}

func TestReplicasHooksReachEveryWorker(t *testing.T) {
	t.Parallel()
	const work = `Handler.protocol_version = "HTTP/1.0"; work = http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever`
	fn, artifact := unrulyFolder(t, countHooks+work+supervise)
	fn.BeforeCheckpoint, fn.AfterClone = "/before", "/after"
	s := packaged(t, fn, artifact)
	in := s.replica(s.whole())
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for range 10 {
				expect(t, in, `time.sleep(0.005); answer = hooks["/before"], hooks["/after"]`, "(1, 1)")
			}
		})
	}
	clients.Wait()
}

func TestReplicaReachesItsHostsWithinTheirLimits(t *testing.T) {
	t.Parallel()
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "5000") }))
	defer host.Close()
	address := host.Listener.Addr().String()
	fn, artifact := unrulyFolder(t, fmt.Sprintf(`import urllib.request; price = urllib.request.urlopen(%q).read().decode()`, host.URL))
	fn.AllowHosts, fn.ConnectionLimits = []string{address}, map[string]int{address: 7}
	permits := &permitLog{}
	r := process.New(process.Config{Permits: permits})
	defer r.Close()
	s, _, err := tryPackage(t, r, fn, artifact)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, s.replica(s.whole()), "answer = price", "5000")
	if got := permits.limits.Load(); got != 2*7 {
		t.Errorf("the trial and the replica asked for permits whose limits add up to %d", got)
	}
}

// A permitLog grants every permit.
type permitLog struct{ limits atomic.Int64 }

func (p *permitLog) Acquire(_ context.Context, _ string, limit int) (func(), error) {
	p.limits.Add(int64(limit))
	return func() {}, nil
}

func TestReplicaGetsSIGTERMAndItsGrace(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, `import signal
signal.signal(signal.SIGTERM, lambda *_: (time.sleep(0.2), print("flushed", flush=True), os._exit(0)))`)
	printed := make(chan string, 10)
	r := process.New(process.Config{Output: func(_, instance, line string) { printed <- instance + " " + line }})
	defer r.Close()
	s, _, err := tryPackage(t, r, fn, artifact)
	if err != nil {
		t.Fatal(err)
	}
	in := s.replica(s.whole())
	in.Stop()
	<-in.Gone()
	for line := ""; line != "replica flushed"; {
		select {
		case line = <-printed:
		default:
			t.Fatalf("it ended without its last work (%s)", in.CutOff())
		}
	}
}

func TestReplicaOfAClonedFunctionHasNothingOfTheParents(t *testing.T) {
	const before = noteDescriptors + `
drawn = os.urandom(8).hex()
files = ["/tmp/starts", "/dev/shm/starts"] + ["starts"] * os.access(".", os.W_OK)
for name in files: open(name, "a").write("x")`
	inEachForm(t, before, func(t *testing.T, fn manifest.Function, artifact []byte) {
		s := warm(t, fn, artifact)
		img := s.whole()
		clone, in := s.clone(img), s.replica(img)
		expect(t, in, `answer = {open(name).read() for name in files}`, "{'x'}")
		expect(t, in, nothingOfCloning, "[]")
		if code := python("answer = drawn"); ask(t, in, code) == ask(t, clone, code) {
			t.Error("the replica has its parent's memory")
		}
	})
}

func TestArtifactComesBackFromAPackage(t *testing.T) {
	inEachForm(t, "pass", func(t *testing.T, fn manifest.Function, artifact []byte) {
		first := packaged(t, fn, artifact)
		img := first.whole()
		again, err := first.Artifact(t.Context(), img)
		if err != nil {
			t.Fatal(err)
		}
		second := packaged(t, fn, again)
		if second.whole().ID() == img.ID() {
			t.Error("two packages have one id")
		}
		expect(t, second.replica(second.whole()), `answer = os.path.isfile("server.py")`, "True")
	})
}

func TestReplicasSecretsFollowRotations(t *testing.T) {
	const before = `first = open("/run/secrets/late").read()`
	inEachForm(t, before, func(t *testing.T, fn manifest.Function, artifact []byte) {
		fn.Secrets, fn.StartSecrets, fn.SecretEnv = []string{"late"}, []string{"early"}, map[string]string{"PASSWORD": "early"}
		v := newVault(map[string]string{"late": "late-1", "early": "early-1"})
		r := process.New(process.Config{Secrets: v})
		defer r.Close()
		s, _, err := tryPackage(t, r, fn, artifact)
		if err != nil {
			t.Fatal(err)
		}
		const all = `answer = " ".join([first, open("/run/secrets/late").read(), open("/run/secrets/early").read(), os.environ["PASSWORD"]])`
		img := s.whole()
		running := s.replica(img)
		expect(t, running, all, "late-1 late-1 early-1 early-1")
		v.set("late", "late-2")
		v.set("early", "early-2")
		expect(t, running, all, "late-1 late-2 early-1 early-1")
		expect(t, s.replica(img), all, "late-2 late-2 early-1 early-1") // until a new revision has shown that the value works
		s.fn.Holds = &manifest.HeldSecrets{Replaced: []string{"early"}}
		expect(t, s.replica(img), all, "late-2 late-2 early-2 early-2") // as after a rollback from that one

		if s, _, err = tryPackage(t, r, fn, must(s.Artifact(t.Context(), img))); err != nil {
			t.Fatal(err)
		}
		expect(t, s.replica(s.whole()), all, "late-2 late-2 early-2 early-2")
	})
}

func TestPackageSaysWhyAReplicaCannotServe(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(*manifest.Function){
		"it printed: no table":    func(fn *manifest.Function) { fn.Env["BEFORE"] = `print("no table"); exit(3)` },
		"raise warmup_timeout":    func(fn *manifest.Function) { fn.Env["BEFORE"], fn.WarmupTimeout = "time.sleep(60)", time.Second },
		"the after-clone hook":    func(fn *manifest.Function) { fn.Env["BEFORE"], fn.AfterClone = "del Handler.do_POST", "/after" },
		"the sample request fail": func(fn *manifest.Function) { fn.Sample.Method = "PUT" },
	} {
		fn, artifact := unrulyFolder(t, "pass")
		change(&fn)
		if _, _, err := tryPackage(t, newRuntime(t), fn, artifact); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestStartEndsWithItsContext(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, `if open("/run/secrets/mode").read() == "hang": print("hanging", flush=True); time.sleep(600)`)
	fn.Secrets = []string{"mode"}
	v := newVault(map[string]string{"mode": "serve"})
	ctx, cancel := context.WithCancel(t.Context())
	r := process.New(process.Config{Secrets: v, Output: func(_, _, _ string) { cancel() }})
	defer r.Close()
	s, _, err := tryPackage(t, r, fn, artifact)
	if err != nil {
		t.Fatal(err)
	}
	v.set("mode", "hang")
	if _, err := s.Start(ctx, runtime.CloneSpec{ID: "replica", Function: s.fn, Image: s.whole()}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestReplicaLosesNoWriteToAVolume(t *testing.T) {
	t.Parallel()
	config := v1.Config{WorkingDir: "/app", Volumes: map[string]struct{}{"/data": {}, "/cache": {}}}
	fn, bundle := unrulyImage(t, config, `open("/data/pid", "w").close(); os.chdir("/data")`)
	fn.ScratchVolumes = []string{"/cache"}
	s, said, err := tryPackage(t, newRuntime(t), fn, bundle)
	if err != nil || !strings.Contains(said, "cannot write in the image's Volumes (/data)") {
		t.Fatalf("%v; the deploy said:\n%s", err, said)
	}
	in := s.replica(s.whole())
	expect(t, in, `open("/data/orders", "w")`, "OSError 30")
	expect(t, in, `open("orders", "w")`, "OSError 30")
	expect(t, in, `open("/cache/page", "w")`, "")

	fn.Env["BEFORE"] = `orders = open("/data/orders", "a")`
	_, _, err = tryPackage(t, newRuntime(t), fn, bundle)
	if !strings.Contains(fmt.Sprint(err), "open for writing in the image's Volume /data") {
		t.Errorf("a server with a file open in a Volume gave %v", err)
	}
}
