package process_test

import (
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime/process"
)

// The folder's case is in a cluster's test of rotations.
func TestArtifactOfAnImageStartsAfreshWithTheNewSecrets(t *testing.T) {
	t.Parallel()
	fn, bundle := unrulyImage(t, v1.Config{}, `open("/var/starts", "a").write(os.environ["PASSWORD"] + open("/run/secrets/key").read())`, texts("var/starts", "image "))
	fn.SecretEnv, fn.StartSecrets = map[string]string{"PASSWORD": "key"}, []string{"key"}
	v := newVault(map[string]string{"key": "old"})
	s := &subject{t: t, fn: fn, Runtime: process.New(process.Config{Secrets: v})}
	defer s.Close()
	contents, closer, err := s.Warm(t.Context(), fn, bundle, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	s.contents = contents

	v.set("key", "new")
	if s.contents, closer, err = s.Warm(t.Context(), fn, must(s.Artifact(t.Context(), s.whole())), nil); err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	in := s.clone(s.whole())
	expect(t, in, `answer = open("/var/starts").read()`, "image newnew")
	expect(t, in, `socket.gethostbyname("example.com")`, "OSError -2") // so its resolver has reached the node
}
