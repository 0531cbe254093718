package process_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// unopenable is the value of a secret that a vault cannot give.
const unopenable = "it was set under another join token"

// A vault holds a test's secrets, and what the function has printed.
type vault struct {
	resolver *net.Resolver

	mu      sync.Mutex
	values  map[string]string
	changed chan struct{}
	printed string
}

func newVault(values map[string]string) *vault {
	return &vault{values: values, changed: make(chan struct{})}
}

func (v *vault) Read(name string) ([]byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.values[name] == "" {
		return nil, fmt.Errorf("%w %s", process.ErrNoSecret, name)
	}
	if v.values[name] == unopenable {
		return nil, errors.New(unopenable)
	}
	return []byte(v.values[name]), nil
}

func (v *vault) Changed() <-chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.changed
}

func (v *vault) set(name, value string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.values[name] = value
	close(v.changed)
	v.changed = make(chan struct{})
}

// awaitLine returns all that was printed, once that holds text.
func (v *vault) awaitLine(t *testing.T, text string) string {
	t.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		v.mu.Lock()
		printed := v.printed
		v.mu.Unlock()
		if strings.Contains(printed, text) {
			return printed
		}
	}
	t.Fatalf("it has not printed %q", text)
	return ""
}

func (v *vault) warm(t *testing.T, before string, adjust func(*manifest.Function)) (*subject, error) {
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = before
	adjust(&fn)
	s := &subject{t: t, fn: fn, Runtime: process.New(process.Config{
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Secrets: v, Resolver: v.resolver,
		Output: func(_, _, line string) {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.printed += line + "\n"
		},
	})}
	t.Cleanup(func() { s.Close() })
	contents, closer, err := s.Warm(t.Context(), fn, artifact, nil)
	if err == nil {
		s.contents = contents
		t.Cleanup(func() { closer.Close() })
	}
	return s, err
}

func (s *subject) snapshotHolds(text string) bool {
	all := io.MultiReader(io.NewSectionReader(s.contents.Code, 0, s.contents.Code.Size()), io.NewSectionReader(s.contents.Memory, 0, s.contents.Memory.Size()))
	return bytes.Contains(must(io.ReadAll(all)), []byte(text))
}

func TestSecretFilesReachOnlyClonesAndFollowRotations(t *testing.T) {
	t.Parallel()
	first, second := rand.Text(), rand.Text()+"longer"
	v := newVault(map[string]string{"key": first, "unlisted": rand.Text()})
	s := must(v.warm(t, `in_parent = os.listdir("/run/secrets"); key = lambda: open("/run/secrets/key").read()`, func(fn *manifest.Function) { fn.Secrets = []string{"key"} }))
	if s.snapshotHolds(first) {
		t.Error("the snapshot holds the secret")
	}
	img := s.whole()
	in := s.clone(img)
	expect(t, in, `answer = in_parent, os.listdir("/run/secrets"), key()`, fmt.Sprintf("([], ['key'], '%s')", first))
	expect(t, in, `open("/run/secrets/key", "w")`, refused(syscall.EACCES))
	expect(t, in, `open("/run/images/secrets.json")`, refused(syscall.EACCES))

	v.set("key", second)
	expect(t, s.clone(img), `answer = key()`, second)
	expect(t, in, `answer = key(); print("now", answer, "end", flush=True)`, second)
	if printed := v.awaitLine(t, "end"); !strings.Contains(printed, "now [secret] end") {
		t.Errorf("it printed %q", printed)
	}
	v.set("key", "")
	expect(t, in, `while os.path.exists("/run/secrets/key"): time.sleep(0.01)`, "")
}

func TestCloneDoesNotStartWithoutASecretThatCannotBeOpened(t *testing.T) {
	t.Parallel()
	v := newVault(map[string]string{"key": "first"})
	s := must(v.warm(t, "", func(fn *manifest.Function) { fn.Secrets = []string{"key"} }))
	img := s.whole()
	v.set("key", unopenable)
	if _, err := s.Clone(t.Context(), runtime.CloneSpec{ID: "clone", Function: s.fn, Image: img, Grow: s.grow}); err == nil || !strings.Contains(err.Error(), unopenable) {
		t.Fatalf("the start ended with %v", err)
	}
	v.set("key", "second")
	expect(t, s.clone(img), `answer = open("/run/secrets/key").read()`, "second")
}

func TestSecretsGivenAtStart(t *testing.T) {
	t.Parallel()
	file, variable := rand.Text(), rand.Text()
	v := newVault(map[string]string{"file": file, "variable": variable})
	given := func(fn *manifest.Function) {
		fn.StartSecrets, fn.SecretEnv = []string{"file"}, map[string]string{"PASSWORD": "variable"}
	}
	const start = `kept = open("/run/secrets/file"); read = kept.read() + " " + os.environ["PASSWORD"]`
	s := must(v.warm(t, start, given))
	if !s.snapshotHolds(variable) {
		t.Error("the search finds nothing")
	}
	v.set("file", "another length")
	v.set("variable", rand.Text())
	expect(t, s.clone(s.whole()), `kept.seek(0); answer = read + " " + kept.read(); print(answer, "end", flush=True)`, file+" "+variable+" "+file)
	if printed := v.awaitLine(t, "end"); !strings.Contains(printed, "[secret] [secret] [secret] end") {
		t.Errorf("a clone that outlived its secrets printed %q", printed)
	}

	for _, refusal := range []struct {
		before, want string
		adjust       func(*manifest.Function)
	}{
		{start + "; raise SystemExit(read)", "it printed: [secret] [secret]", given},
		{start, "keeps /run/secrets/file open", func(fn *manifest.Function) { given(fn); fn.Secrets = fn.StartSecrets }},
		{start, "list it under start_secrets", func(fn *manifest.Function) { fn.Secrets = []string{"file"} }},
	} {
		if _, err := v.warm(t, refusal.before, refusal.adjust); err == nil || !strings.Contains(err.Error(), refusal.want) {
			t.Errorf("got %v, want %q", err, refusal.want)
		}
	}
}

func TestHookRunsOnceBetweenWarmUpAndCheckpoint(t *testing.T) {
	t.Parallel()
	const start = `seen = []
def note(self):
    seen.append((self.path, self.headers["Forktree-Instance"]))
    self.send_error(503) if self.path == "/failing" else Handler.do_GET(self)
Handler.do_POST = note`
	hooked := func(path string) func(*manifest.Function) {
		return func(fn *manifest.Function) {
			fn.BeforeCheckpoint, fn.WarmupRequests, fn.Sample.Method, fn.Sample.Path = path, 2, "POST", "/sample"
		}
	}
	s := must(newVault(nil).warm(t, start, hooked("/quiesce")))
	expect(t, s.clone(s.whole()), `answer = [s for s in seen if s[0] != "/sample"], seen[-3][0]`, "([('/quiesce', 'warm-up'), ('/', None)], '/sample')")
	if _, err := newVault(nil).warm(t, start, hooked("/failing")); err == nil || !strings.Contains(err.Error(), "before-checkpoint hook failed") {
		t.Errorf("a hook that fails gave %v", err)
	}
}

func TestSecretVariableArrivesByteForByte(t *testing.T) {
	t.Parallel()
	const key = "\x9f\x86\xd0\x81 \xff\n\xe2\x80"
	s := must(newVault(map[string]string{"key": key}).warm(t, "", func(fn *manifest.Function) { fn.SecretEnv = map[string]string{"KEY": "key"} }))
	expect(t, s.clone(s.whole()), `answer = os.environb[b"KEY"].hex()`, fmt.Sprintf("%x", key))
}

func TestRequestSeesASecretWhoseFileWasNotReplacedInTime(t *testing.T) {
	t.Parallel()
	first, second := rand.Text(), rand.Text()
	v := newVault(map[string]string{"key": first})
	s := must(v.warm(t, `key = lambda: open("/run/secrets/key").read()`, func(fn *manifest.Function) { fn.Secrets = []string{"key"} }))
	in := s.clone(s.whole())
	expect(t, in, `answer = key()`, first)

	v.mu.Lock() // nobody is woken, which leaves the file as a write that is late or has failed does
	v.values["key"], v.changed = second, make(chan struct{})
	v.mu.Unlock()
	expect(t, in, `answer = key()`, second)
}

func TestSparesWakeToTodaysSecretAndTheirOwnRandomNumbers(t *testing.T) {
	t.Parallel()
	v, rotated := newVault(map[string]string{"key": rand.Text()}), rand.Text()
	s, err := v.warm(t, "import random; random.random()", func(fn *manifest.Function) { fn.Secrets = []string{"key"} })
	if err != nil {
		t.Fatal(err)
	}
	img := s.whole()
	wakeOne, wakeOther := s.spare(img), s.spare(img)
	v.set("key", rotated)
	one, other := wakeOne(), wakeOther()
	expect(t, one, `answer = open("/run/secrets/key").read(); print(answer, "was read", flush=True)`, rotated)
	if strings.Contains(v.awaitLine(t, "was read"), rotated) {
		t.Error("the new value is in its output")
	}
	if draw := python("import random; answer = random.random()"); ask(t, one, draw) == ask(t, other, draw) {
		t.Error("both drew the same number")
	}
}
