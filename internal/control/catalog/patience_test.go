package catalog

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
)

// A node that started before the voters would otherwise be four times as slow
// as the others to leave a frozen one.
func TestLongPatienceShrinksWhileTheServerIsQuick(t *testing.T) {
	t.Parallel()
	early := newCluster(t, 1, 0).start().join("early")
	if s, _ := early.current.get(); s != nil {
		s.waitFor.Store(int64(maxPatience))
	}
	eventually(t, "the least patience", func() bool {
		s, _ := early.current.get()
		return s != nil && s.patience() == minPatience
	})
}

func TestPatienceStaysLongWithASlowServer(t *testing.T) {
	if got := shrink(maxPatience, time.Second); got != maxPatience {
		t.Errorf("patience fell to %v", got)
	}
}

// slowToOpen is a network on which a connection takes 3 s, though one that is given so long gets it at once.
type slowToOpen struct {
	transport.TCP
	givenUp *atomic.Int64
}

func (n slowToOpen) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if deadline, _ := ctx.Deadline(); time.Until(deadline) > 3*time.Second {
		return n.TCP.Dial(ctx, addr)
	}
	if md, _ := metadata.FromOutgoingContext(ctx); len(md) > 0 { // a session's
		n.givenUp.Add(1)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestNodeWhosePathsOpenSlowlyDoesNotTryEveryVoterInHaste(t *testing.T) {
	t.Parallel()
	c, network := newCluster(t, 3, 0), slowToOpen{givenUp: new(atomic.Int64)}
	for _, p := range c.voters {
		p.config.Links = ""
	}
	credentials, err := identity.New(c.start().token, "far")
	must(t, err)
	peers, err := transport.New(transport.Config{Listen: "127.0.0.1:0", Credentials: credentials, Network: network})
	must(t, err)
	defer peers.Close()
	far, err := Open(patient(t), Config{Self: Member{Name: "far"}, Transport: peers, Voters: c.voters[0].config.Voters})
	must(t, err)
	defer far.Close()
	if givenUp := network.givenUp.Load(); givenUp < 2 || givenUp >= 2*int64(len(c.voters)) {
		t.Errorf("it gave up %d connections", givenUp)
	}
}
