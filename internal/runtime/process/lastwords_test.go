package process_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process"
)

func TestNeitherErrorsNorLastWordsOfAServerAreLostOrLeak(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, `os.write(2, b"the licence has run out"); os._exit(1)`)
	refusedFor("the licence has run out")(t, fn, artifact)

	fn, artifact = unrulyFolder(t, "pass")
	fn.Secrets = []string{"key"}
	r := process.New(process.Config{Secrets: newVault(map[string]string{"key": "sk9-zq-4417"})})
	defer r.Close()
	s, _, err := tryPackage(t, r, fn, artifact)
	if err != nil {
		t.Fatal(err)
	}
	_, err = s.replica(s.whole()).Invoke(t.Context(), nil, python(`import sys
sys._getframe(1).f_locals["self"].wfile.write(b"HTTP/1.1 200 OK\r\n" + open("/run/secrets/key", "rb").read() + b"\r\n\r\n")`))
	if !strings.Contains(fmt.Sprint(err), "[secret]") {
		t.Errorf("got %v", err)
	}
}
