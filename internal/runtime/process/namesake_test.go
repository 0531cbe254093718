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
	"golang.org/x/sys/unix"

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
		checkClosedToNobody(t.Errorf, child)
	}
}

func TestChildOfAnImagesCloneOpensItsParentsDescriptor(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{User: "1234"}, "import subprocess, sys, tempfile")
	got := ask(t, s.clone(s.whole()), python(`file = tempfile.TemporaryFile()
answer = subprocess.run([sys.executable, "-c", f"open('/proc/{os.getpid()}/fd/{file.fileno()}')"], capture_output=True, text=True).stderr`))
	if got != "" {
		t.Error(got)
	}
}

func TestImagesCloneFindsItsChildWithAccess(t *testing.T) {
	t.Parallel()
	s := warmImage(t, v1.Config{User: "1234:1234"}, `import subprocess, sys
def finds():
    with subprocess.Popen([sys.executable, "-c", "open(0).read()"], stdin=subprocess.PIPE) as job: return os.access(f"/proc/{job.pid}", os.F_OK)
parents = finds()`)
	expect(t, s.clone(s.whole()), `answer = parents, finds()`, "(True, True)")
}

func TestNodeThatLacksTheCapabilityClonesAnImageWithAUser(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("setpriv")
	testenv.Need(t, err == nil && os.Geteuid() == 0, "setpriv, and root")
	for _, test := range []string{"TestImagesCloneFindsItsChildWithAccess", "TestMachinesUserWithTheImagesNumberReadsNoClonesMemory", "TestCapabilityOfAnImagesParentAndClonesPermitsNothing"} {
		said, err := exec.Command("setpriv", "--bounding-set=-sys_pacct", os.Args[0], "-test.v", "-test.run=^"+test+"$").CombinedOutput()
		if err == nil && strings.Contains(string(said), "--- SKIP: "+test) {
			t.Skipf("%s", said)
		} else if err != nil || !strings.Contains(string(said), "--- PASS: "+test) {
			t.Errorf("%v: %s", err, said)
		}
	}
}

func TestCapabilityOfAnImagesParentAndClonesPermitsNothing(t *testing.T) {
	t.Parallel()
	const rights = `import ctypes
status, libc = dict(line.split(":\t") for line in open("/proc/thread-self/status")), ctypes.CDLL(None, use_errno=True)
errors = [call(*args) and ctypes.get_errno() for call, *args in ((libc.acct, b"/missing"), (libc.chroot, b"/missing"), (libc.setns, -1, 0))]
rights = {int(status["Cap" + kind], 16) for kind in ("Inh", "Prm", "Eff", "Amb")}, errors
`
	badge := unix.CAP_SYS_PACCT
	if held, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_SYS_PACCT, 0, 0, 0); held == 0 {
		badge = unix.CAP_SYS_CHROOT
	}
	onlyOneAndItsCallsRefused := fmt.Sprintf("({%d}, [1, 1, 1])", 1<<badge) // without the filter, the errors would be ENOENT and EBADF
	s := warmImage(t, v1.Config{User: "1234", Env: []string{"RIGHTS=" + rights}}, rights)
	in := s.clone(s.whole())
	expect(t, in, `answer = rights`, onlyOneAndItsCallsRefused) // the parent's
	expect(t, in, rights+`answer = rights`, onlyOneAndItsCallsRefused)
	expect(t, in, `import subprocess, sys
answer = subprocess.check_output([sys.executable, "-c", os.environ["RIGHTS"] + "print(rights, end='')"], text=True)`, onlyOneAndItsCallsRefused)
	expect(t, s.replica(s.whole()), rights+`answer = rights`, "({0}, [1, 1, 1])")
}
