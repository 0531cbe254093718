package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

const nobody = 65534

// imageWithSecret returns a subject that has yet to be warmed or packaged.
func imageWithSecret(t *testing.T, user string) (*subject, []byte) {
	fn, bundle := unrulyImage(t, v1.Config{User: user}, "pass")
	fn.Secrets = []string{"db"}
	s := &subject{t: t, fn: fn, Runtime: process.New(process.Config{Secrets: newVault(map[string]string{"db": "swordfish"})})}
	t.Cleanup(func() { s.Close() })
	return s, bundle
}

// checkNobodyReadsNothing has a process of the machine's account nobody look at an instance.
func checkNobodyReadsNothing(t *testing.T, in runtime.Instance) {
	t.Helper()
	expect(t, in, `answer = open("/run/secrets/db").read()`, "swordfish")
	checkClosedToNobody(t.Errorf, in.PID())
}

func checkClosedToNobody(fail func(format string, args ...any), pid any) {
	for _, name := range []string{"root/run/secrets/db", "environ", "maps", "mem"} {
		cat := exec.Command("cat", fmt.Sprintf("/proc/%v/%s", pid, name))
		cat.Dir, cat.Env = "/", []string{"LC_ALL=C"}
		cat.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		if said, err := cat.CombinedOutput(); err == nil || !strings.Contains(string(said), "Permission denied") {
			fail("reading its %s gave %.80q, %v", name, said, err)
		}
	}
}

func TestMachinesUserWithTheImagesNumberReadsNoSecret(t *testing.T) {
	t.Parallel()
	s, bundle := imageWithSecret(t, "65534:65534")
	if _, _, err := s.Warm(t.Context(), s.fn, bundle, nil); !strings.Contains(fmt.Sprint(err), "this node's account nobody") {
		t.Errorf("cloning it gave %v", err)
	}
	s, _, err := tryPackage(t, s.Runtime, s.fn, bundle)
	if err != nil {
		t.Fatal(err)
	}
	in := s.replica(s.whole())
	expect(t, in, `answer = os.getuid(), os.getgid(), os.stat("/etc/passwd").st_uid, os.stat("/app").st_uid`, "(65534, 65534, 0, 1000)")
	checkNobodyReadsNothing(t, in)
}

func TestMachinesOtherUsersReadNoSecretOfAnImage(t *testing.T) {
	t.Parallel()
	for _, user := range []string{"", "54321:54321"} {
		s, bundle := imageWithSecret(t, user)
		contents, closer, err := s.Warm(t.Context(), s.fn, bundle, nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { closer.Close() })
		s.contents = contents
		checkNobodyReadsNothing(t, s.clone(s.whole()))
		if user == "" {
			continue
		}
		// A node other than the deploy's may have the account.
		if !strings.Contains(string(contents.State), `"ExposedUser":54321`) {
			t.Errorf("the state does not name the image's user: %s", contents.State)
		}
		if err := s.fitWith(map[string]any{"ExposedUser": nobody}).Err; !strings.Contains(fmt.Sprint(err), "this node's account nobody") {
			t.Errorf("a node with the image's account gave %v", err)
		}
	}
}

func TestMachinesUserWithTheImagesNumberReadsNoClonesMemory(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J1600")
	s, bundle := imageWithSecret(t, "65534:65534")
	s.fn.Secrets = nil
	contents, closer, err := s.Warm(t.Context(), s.fn, bundle, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closer.Close() })
	s.contents = contents
	in := s.clone(s.whole())
	checkClosedToNobody(t.Errorf, in.PID())
	expect(t, in, `answer = os.getuid(), os.getgid(), os.getegid(), len(open("/proc/self/environ").read()) > 0`, "(65534, 65534, 65534, True)")

	expect(t, in, `import subprocess, sys
answer = subprocess.Popen([sys.executable, "-uc", "import signal; print(1); signal.pause()"], stdout=subprocess.PIPE).stdout.read(2)[0]`, "49")
	var children []byte
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", in.PID()))
	for _, list := range lists {
		more, _ := os.ReadFile(list) // its thread may have ended
		children = append(children, more...)
	}
	for child := range strings.FieldsSeq(string(children)) {
		checkClosedToNobody(bug.Errorf, child)
	}
}

func TestChildOfAnImagesCloneOpensItsParentsDescriptor(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J1723")
	s := warmImage(t, v1.Config{User: "1234"}, "import subprocess, sys, tempfile")
	got := ask(t, s.clone(s.whole()), python(`file = tempfile.TemporaryFile()
answer = subprocess.run([sys.executable, "-c", f"open('/proc/{os.getpid()}/fd/{file.fileno()}')"], capture_output=True, text=True).stderr`))
	if strings.Contains(got, "PermissionError") {
		bug.Errorf("%s", got)
	} else if got != "" {
		t.Error(got)
	}
}
