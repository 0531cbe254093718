package fleet

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

const greetEvery = 10 * time.Second

// greetNeighbours sends a datagram to each machine of the site in turn, until
// ctx ends. Some overlay networks take seconds to set up an idle path, which a
// site's own switch would not, and a spike uses all of a site's paths at once.
// Paths between sites are left alone: there are too many.
func (m *machine) greetNeighbours(ctx context.Context) {
	site := m.Layout.site(m.Node)
	for turn := rand.N(len(site)); poll.Sleep(ctx, greetEvery/time.Duration(len(site))); turn++ {
		if conn, err := net.Dial("udp", m.Layout.addr(site[turn%len(site)], probePort)); err == nil {
			conn.Write([]byte{0}) // nobody listens
			conn.Close()
		}
	}
}
