package process_test

import (
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

// A server that promises receipts is held to them, though its manifest would trust an id alone.
func TestCarelessHandlersInATrustedTomcatCostTheNextBuyersNothing(t *testing.T) {
	t.Parallel()
	fn, artifact := inJava(t, carelessTomcat, "jakarta.servlet.http", tomcatJars...)
	fn.Env[reseed.EchoSwitch] = "on"
	tryFaults(t, fn, artifact, "write close", "linger throw async")
}
