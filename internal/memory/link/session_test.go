package link

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"

	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/source"
)

// Records are numbered as they are added, so one that overtook a batch could not be opened.
func TestARefusalFollowsWhatIsWaitingToBeWritten(t *testing.T) {
	parent, child := net.Pipe()
	c := &session{conn: parent, batch: transport.NewBatch(parent)}
	beat := appendFrame(nil, frameBeat)
	c.batch.Add(beat)
	go func() {
		_ = c.refuse(os.ErrDeadlineExceeded)
		parent.Close()
	}()
	if got, err := io.ReadAll(child); err != nil || !bytes.Equal(got, append(beat, refusalFrame(source.NoSnapshot)...)) {
		t.Errorf("the child read %v, %v", got, err)
	}
}
