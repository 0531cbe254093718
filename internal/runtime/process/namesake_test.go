package process_test

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/testenv"
)

// readAsUser warms an image that has a secret, and has a process of the machine's with that number read a clone's.
func readAsUser(t *testing.T, config v1.Config, id uint32) (secret, said string) {
	fn, bundle := unrulyImage(t, config, "pass")
	fn.Secrets = []string{"db"}
	s := &subject{t: t, fn: fn, Runtime: process.New(process.Config{Secrets: newVault(map[string]string{"db": "swordfish"})})}
	t.Cleanup(func() { s.Close() })
	contents, closer, err := s.Warm(t.Context(), fn, bundle, func(step string) { said += step + "\n" })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closer.Close() })
	s.contents = contents
	in := s.clone(s.whole())
	expect(t, in, `answer = open("/run/secrets/db").read()`, "swordfish")
	cat := exec.Command("cat", fmt.Sprintf("/proc/%d/root/run/secrets/db", in.PID()))
	cat.Dir, cat.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: id, Gid: id}}
	read, _ := cat.Output() // it should fail
	return string(read), said
}

const namesakeWarning = "can so read the function's secrets"

func TestMachinesUserWithTheImagesNumberReadsNoSecret(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J264")
	secret, said := readAsUser(t, v1.Config{User: "65534:65534"}, 65534) // nobody
	if secret != "" {
		bug.Errorf("it read %q", secret)
		if !strings.Contains(said, namesakeWarning) {
			t.Errorf("the deploy did not warn of it:\n%s", said)
		}
	}
}

func TestMachinesOtherUsersReadNoSecretOfAnImage(t *testing.T) {
	t.Parallel()
	for _, user := range []string{"", "54321:54321"} {
		if secret, said := readAsUser(t, v1.Config{User: user}, 65534); secret != "" || strings.Contains(said, namesakeWarning) {
			t.Errorf("with the User %q it read %q, and the deploy said:\n%s", user, secret, said)
		}
	}
}
