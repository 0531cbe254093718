package fence

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// A gateway that has not been seen is tried after pauses that grow from the first to the second.
	firstSearchPause, lastSearchPause = 100 * time.Millisecond, 3 * time.Second
	// reviewPause is how soon a witness notices that a firewall now hides a gateway from it.
	reviewPause = 15 * time.Second
	// hiddenAfter outlasts a node's start, during which its peer port is open and its gateway is not.
	hiddenAfter = time.Minute
)

// A Witness tells the lead whether other nodes' ports answer. It calls only a
// gateway of its own site silent, and only if it has seen it answer.
type Witness struct {
	Transport *transport.Transport

	seen sync.Map // of gateways' URLs
}

// Serve serves Protocol.
func (w *Witness) Serve(conn net.Conn, _ string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * probePatience))
	var urls []string
	if json.NewDecoder(io.LimitReader(conn, maxMessage)).Decode(&urls) == nil {
		json.NewEncoder(conn).Encode(w.testify(context.Background(), urls)) // the lead notices a failure
	}
}

func (w *Witness) testify(ctx context.Context, urls []string) []fencing.Reply {
	replies := make([]fencing.Reply, len(urls))
	var probes sync.WaitGroup
	type witness struct{ name, addr string }
	passed, places := map[witness][]string{}, map[witness][]int{}
	for i, url := range urls {
		via, ok := strings.CutPrefix(url, viaScheme)
		if parts := strings.SplitN(via, "/", 3); ok && len(parts) == 3 {
			next := witness{parts[1], parts[0]}
			passed[next], places[next], replies[i] = append(passed[next], parts[2]), append(places[next], i), fencing.Unseen
			continue
		}
		probes.Go(func() {
			if peer, ok := strings.CutPrefix(url, peerScheme); ok {
				addr, name, _ := strings.Cut(peer, "/")
				replies[i] = probePeer(ctx, w.Transport, name, addr)
			} else {
				replies[i] = probeGateway(ctx, url)
			}
			if _, seen := w.seen.Load(url); !seen && replies[i] != fencing.Answered {
				replies[i] = fencing.Unseen
			}
		})
	}
	for next, urls := range passed {
		probes.Go(func() {
			for i, reply := range ask(ctx, w.Transport, next.name, next.addr, urls) {
				replies[places[next][i]] = reply
			}
		})
	}
	probes.Wait()
	return replies
}

// watchNeighbours keeps one goroutine on each of the site's other gateways.
func (w *watcher) watchNeighbours(ctx context.Context) {
	type neighbour struct{ name, peerAddr, gatewayURL string }
	watched := map[neighbour]context.CancelFunc{}
	for {
		view, present := w.Catalog.View(), map[neighbour]bool{}
		self, _ := view.Member(w.Name)
		for _, m := range view.Members {
			if m.Site != self.Site || m.Name == w.Name {
				continue
			}
			key := neighbour{m.Name, m.PeerAddr, m.GatewayURL}
			if present[key] = true; watched[key] == nil {
				watching, stop := context.WithCancel(ctx)
				watched[key] = stop
				go w.watchGateway(watching, m)
			}
		}
		for key, stop := range watched {
			if !present[key] {
				stop()
				delete(watched, key)
			}
		}
		if !poll.Sleep(ctx, lookPeriod) {
			return
		}
	}
}

// watchGateway forgets a gateway that is silent while its node is not, and
// remembers one that has fallen silent together with its node.
func (w *watcher) watchGateway(ctx context.Context, m catalog.Member) {
	defer w.Witness.seen.Delete(m.GatewayURL)
	var hiddenSince time.Time
	searchPause, warned := firstSearchPause, false
	for pause := time.Duration(0); poll.Sleep(ctx, pause); {
		if probeGateway(ctx, m.GatewayURL) == fencing.Answered {
			w.Witness.seen.Store(m.GatewayURL, true)
			pause, searchPause, hiddenSince, warned = reviewPause, firstSearchPause, time.Time{}, false
			continue
		}
		pause, searchPause = searchPause, min(2*searchPause, lastSearchPause)
		switch {
		case probePeer(ctx, w.Transport, m.Name, m.PeerAddr) != fencing.Answered:
			hiddenSince = time.Time{}
		case hiddenSince.IsZero(): // once may be a busy moment
			hiddenSince = time.Now()
		default:
			w.Witness.seen.Delete(m.GatewayURL)
			if !warned && time.Since(hiddenSince) > hiddenAfter {
				warned = true
				w.Log.Warn("cannot reach a neighbour's gateway, and so cannot help to fence it; open that port to the site's nodes", "neighbour", m.Name, "url", m.GatewayURL)
			}
		}
	}
}
