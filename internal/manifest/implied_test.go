package manifest

import (
	"testing"
	"time"
)

func TestServerWithNoStatedAgeThatReloadsDataRunsAsReplicas(t *testing.T) {
	fn := NewCloned("shop")
	fn.Runtime, fn.BackgroundHosts = RuntimeProcess, []string{"prices:80"}
	if !fn.ClonedAt(time.Now()) {
		t.Error("it is not cloned, though its author has given its age")
	}
	if fn.Clone.Mode = CloneImplied; fn.ClonedAt(time.Now()) {
		t.Error("it is cloned, though nothing bounds the age of its data")
	}
	if fn.StaleHosts = fn.BackgroundHosts; !fn.ClonedAt(time.Now()) {
		t.Error("it is not cloned, though its data may be of any age")
	}
}
