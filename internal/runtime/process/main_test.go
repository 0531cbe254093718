package process_test

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// A subject is a warmed function.
type subject struct {
	t testing.TB
	runtime.Runtime
	fn       manifest.Function
	contents snapshot.Contents
	grow     func(int64) bool // nil is a node with no memory to spare
}

func newRuntime(t testing.TB) runtime.Runtime {
	r := process.New(process.Config{Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	t.Cleanup(func() { r.Close() })
	return r
}

// warmsUpWithAllHosts is for the tests that are not about warmup_hosts.
func warmsUpWithAllHosts(fn *manifest.Function) { fn.Clone.WarmupHosts = fn.AllowHosts }

func warm(t testing.TB, fn manifest.Function, artifact []byte) *subject {
	t.Helper()
	warmsUpWithAllHosts(&fn)
	s := &subject{t: t, Runtime: newRuntime(t), fn: fn}
	contents, closer, err := s.Warm(t.Context(), fn, artifact, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closer.Close() })
	s.contents = contents
	return s
}

// These name the subtests in which clones share their memory, and copy it.
const sharing, copying = "shared", "copied"

// warmUnruly has the unruly server run before as it starts.
func warmUnruly(t testing.TB, before string, allowHosts ...string) *subject {
	t.Helper()
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"], fn.AllowHosts = before, allowHosts
	fn.CopyMemory = strings.HasSuffix(t.Name(), "/"+copying)
	return warm(t, fn, artifact)
}

func (s *subject) whole() *image.Image { return imagetest.New(s.t, s.contents) }

// onStandby returns a whole image in huge pages, as a node makes it of standby memory.
func (s *subject) onStandby() *image.Image {
	feeder := imagetest.EmptyDense(s.t, s.contents, true)
	feeder.FeedAll()
	return feeder.Image
}

// spare returns once a clone has been restored. That stays frozen until wake is called.
func (s *subject) spare(img *image.Image) (wake func() runtime.Instance) {
	frozen, woken, started := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	hold := func(gone <-chan struct{}) error {
		close(frozen)
		select {
		case <-woken:
		case <-gone:
		}
		return nil
	}
	var in runtime.Instance
	go func() {
		var err error
		in, err = s.Clone(s.t.Context(), runtime.CloneSpec{ID: "clone", Function: s.fn, Image: img, Grow: s.grow, Hold: hold})
		started <- err
	}()
	select {
	case <-frozen:
	case err := <-started:
		s.t.Fatalf("the clone was not held: %v", err)
	}
	return func() runtime.Instance {
		close(woken)
		if err := <-started; err != nil {
			s.t.Fatal(err)
		}
		return in
	}
}

// lazy returns an image that gets only what is waited for, until stop.
func (s *subject) lazy() (feeder *imagetest.Feeder, stop func()) {
	feeder = imagetest.Empty(s.t, s.contents)
	if strings.Contains(s.t.Name(), "Recycled") {
		feeder = imagetest.EmptyRecycled(s.t, s.contents)
	} else if !s.fn.CopyMemory { // the harder case: what has not come is there, and wrong
		feeder = imagetest.EmptyDense(s.t, s.contents, true)
	}
	feeder.FeedCode()
	return feeder, feeder.FeedFaults()
}

func (s *subject) clone(img *image.Image) runtime.Instance {
	s.t.Helper()
	in, err := s.Clone(s.t.Context(), runtime.CloneSpec{ID: "clone", Function: s.fn, Image: img, Grow: s.grow})
	if err != nil {
		s.t.Fatal(err)
	}
	if !process.IsClone(in) {
		s.t.Fatal("the instance is no clone")
	}
	return in
}

func request(method, uri, body string) []byte {
	return abi.AppendRequest(nil, method, uri, "test", http.Header{"Content-Type": {"application/json"}}, []byte(body))
}

func ask(t testing.TB, in runtime.Instance, request []byte) string {
	t.Helper()
	raw, err := in.Invoke(context.Background(), nil, request)
	if err != nil {
		t.Fatal(err)
	}
	response, err := abi.ParseResponse(raw)
	if err != nil || response.Status != http.StatusOK {
		t.Fatalf("status %d, %v: %s", response.Status, err, response.Body)
	}
	return string(response.Body)
}

func python(code string) []byte { return request("POST", "/", code) }

// expect has the unruly server run code.
func expect(t testing.TB, in runtime.Instance, code, want string) {
	t.Helper()
	if got := ask(t, in, python(code)); got != want {
		t.Errorf("%s\ngot %q, want %q", code, got, want)
	}
}

// inParallel runs each case as a subtest, all at once.
func inParallel(t *testing.T, cases map[string]func(t *testing.T)) {
	t.Parallel()
	for name, test := range cases {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}
