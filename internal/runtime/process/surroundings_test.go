package process_test

import (
	"net/http"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testenv"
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
	const opensLog = `log = open("/data/log", "a")`

	t.Run("a write that the deploy has not seen fails", func(t *testing.T) {
		s := warmImage(t, config, `open("/data/prices", "w").write("50")`)
		in := s.clone(s.whole())
		expect(t, in, order, "OSError 30")
		expect(t, in, `open("/other/order", "w")`, "OSError 30")
		expect(t, in, `answer = open("/data/prices").read(); [open(folder + "/mine", "w") for folder in ("/tmp", "/var/cache/shop", "/app")]`, "50")
	})
	for name, c := range map[string]struct{ before, sample, want string }{
		"the sample writes": {sample: order, want: `scratch_volumes: ["/data"]`},
		"a file is open":    {before: opensLog, want: `scratch_volumes: ["/data"]`},
		"a database":        {before: `import sqlite3; db = sqlite3.connect("/data/db"); db.execute("create table t(x)"); db.close()`, want: `scratch_volumes: ["/data"]`},
		"a link":            {before: `os.rmdir("/data"); os.symlink("/proc", "/data")`, want: "replaced the image's Volume /data"},
	} {
		t.Run(name, func(t *testing.T) {
			fn, bundle := unrulyImage(t, config, c.before)
			fn.Sample.Body = c.sample
			if _, _, err := newRuntime(t).Warm(t.Context(), fn, bundle, nil); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
	t.Run("scratch", func(t *testing.T) {
		fn, bundle := unrulyImage(t, config, opensLog)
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
