package process_test

import (
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime"
)

func TestScratchVolumeInsideAnotherIsWritable(t *testing.T) {
	t.Parallel()
	config := v1.Config{WorkingDir: "/app", Volumes: map[string]struct{}{"/data": {}, "/data/cache": {}, "/data/cache/orders": {}, "/var": {}, "/var/cache": {}}}
	fn, bundle := unrulyImage(t, config, `log = open("/data/cache/log", "a")`)
	fn.ScratchVolumes, fn.Sample.Body = []string{"/data/cache"}, `open("/data/cache/page", "w").write("sample")`
	s := warm(t, fn, bundle)
	for _, in := range []runtime.Instance{s.clone(s.whole()), s.replica(s.whole())} {
		for folder, want := range map[string]string{"/data": "OSError 30", "/data/cache": "", "/data/cache/orders": "OSError 30", "/var/cache": ""} {
			expect(t, in, `open("`+folder+`/page", "w")`, want)
		}
	}
}
