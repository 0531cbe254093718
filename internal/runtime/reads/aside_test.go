package reads

import (
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestWhatOnlyADeployReadsIsNotMissedInAStartWithANewSecret(t *testing.T) {
	sample := script{">\x16\x03\x01\x00\x01h", "<" + sealed(5000), ">\x14\x03\x03\x00\x01\x01" + sealed(50), ">" + sealed(200), "<" + sealed(500)}
	deploy := sample.play(1 << 20)
	deploy.Aside(func() {
		for range 40 {
			c := deploy.Follow("host:1")
			c.Accepted()
			c.Sent([]byte("ask"))
			c.Received(make([]byte, 500))
		}
	})
	fn := manifest.New("shop")
	fn.Start.Reads, fn.Holds = deploy.Accepted(nil), &manifest.HeldSecrets{Untried: []string{"key"}}
	if lacks := sample.play(1 << 20).Lacks(fn); lacks != "" {
		t.Error(lacks)
	}
}
