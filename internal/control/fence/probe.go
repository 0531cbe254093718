package fence

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/sys/poll"
)

// On Protocol the lead sends the URLs of ports, and gets a fencing.Reply for each,
// both as JSON. A node speaks it from its first moment, so that one which is
// still starting is not taken for dead.
const Protocol = "witness/1"

// peerScheme begins the URL of a peer port, whose path is the node's name. An
// older witness takes that for a gateway which does not answer.
const peerScheme = "peer://"

const (
	// probePatience covers a TLS handshake between the furthest sites.
	probePatience = time.Second
	witnesses     = 3 // asked in each site; any may be dead too
	maxMessage    = 1 << 20
)

// gatewayClient sends nothing of value, and asks only whether anything answers.
var gatewayClient = &http.Client{
	Timeout:   probePatience,
	Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
}

func probeGateway(ctx context.Context, url string) fencing.Reply {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	if err != nil {
		return fencing.Silent
	}
	response, err := gatewayClient.Do(request)
	if err == nil {
		response.Body.Close()
	}
	return replyOf(err)
}

func replyOf(err error) fencing.Reply {
	switch {
	case err == nil:
		return fencing.Answered
	case errors.Is(err, syscall.ECONNREFUSED):
		return fencing.Refused
	}
	return fencing.Silent
}

// probe returns the candidates that do not answer on their peer ports. Those that
// were suspects before are also shown to their neighbours, the voters and any member
// that last reached them, at the same time.
func (w *watcher) probe(ctx context.Context, candidates []string, holdings map[string]catalog.Holding) []fencing.Suspect {
	view, known := w.Catalog.View(), w.fencer.Suspects()
	found := map[string]*fencing.Suspect{}
	bySite := map[string][]catalog.Member{}
	var probes sync.WaitGroup
	for _, node := range candidates {
		member, listed := view.Member(node)
		if !listed {
			continue
		}
		s := &fencing.Suspect{Node: node, Incarnation: holdings[node].Incarnation, Rights: holdings[node].Rights}
		found[node] = s
		probes.Go(func() { s.Peer = probePeer(ctx, w.Transport, member.Name, member.PeerAddr) })
		if slices.Contains(known, node) {
			bySite[member.Site] = append(bySite[member.Site], member)
			probes.Go(func() { s.Gateway = probeGateway(ctx, member.GatewayURL) })
			probes.Go(func() { s.EtcdNeeds = w.etcdNeeds(ctx, node) })
			if other, listed := view.Member(w.reachedBy[node]); listed {
				probes.Go(func() {
					s.ReachedBy = w.canvass(ctx, []route{{other}}, []catalog.Member{member}, eitherPort).reachedBy[node].end().Name
				})
			}
		}
	}
	var mu sync.Mutex // guards every Witnesses
	for site, accused := range bySite {
		for _, witness := range w.witnessesIn(view, site, known) {
			probes.Go(func() {
				replies := w.askWitness(ctx, witness, gatewayURLs(accused))
				mu.Lock()
				defer mu.Unlock()
				for i, reply := range replies {
					found[accused[i].Name].Witnesses = append(found[accused[i].Name].Witnesses, reply)
				}
			})
		}
	}
	probes.Wait()
	var suspects []fencing.Suspect
	for _, s := range found {
		if s.Peer != fencing.Answered {
			suspects = append(suspects, *s)
		}
	}
	return suspects
}

// keepProbing tries a member's two ports every lookPeriod, and has a neighbour try
// its gateway, without waiting for earlier probes. It calls answered for each answer.
func (w *watcher) keepProbing(ctx context.Context, member catalog.Member, answered func()) {
	note := func(replies ...fencing.Reply) {
		if slices.Contains(replies, fencing.Answered) {
			answered()
		}
	}
	for pause := time.Duration(0); poll.Sleep(ctx, pause); pause = lookPeriod {
		go func() { note(probePeer(ctx, w.Transport, member.Name, member.PeerAddr)) }()
		go func() { note(probeGateway(ctx, member.GatewayURL)) }()
		if neighbours := w.witnessesIn(w.Catalog.View(), member.Site, []string{member.Name, w.Name}); len(neighbours) > 0 {
			go func() { note(w.askWitness(ctx, neighbours[0], []string{member.GatewayURL})...) }()
		}
	}
}

func probePeer(ctx context.Context, peers *transport.Transport, name, addr string) fencing.Reply {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	conn, err := peers.Dial(ctx, name, addr, Protocol)
	if err == nil {
		conn.Close()
	}
	return replyOf(err)
}

func (w *watcher) etcdNeeds(ctx context.Context, node string) string {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	if err := w.Catalog.RunsWithout(ctx, node); err != nil {
		return err.Error()
	}
	return ""
}

func (w *watcher) witnessesIn(view *catalog.View, site string, suspects []string) []catalog.Member {
	others := slices.DeleteFunc(slices.Clone(view.Members), func(m catalog.Member) bool {
		return m.Site != site || m.Fenced || slices.Contains(suspects, m.Name)
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(len(others), witnesses)]
}

func gatewayURLs(members []catalog.Member) (urls []string) {
	for _, m := range members {
		urls = append(urls, m.GatewayURL)
	}
	return urls
}

// askWitness returns a reply for each URL, or none.
func (w *watcher) askWitness(ctx context.Context, witness catalog.Member, urls []string) (replies []fencing.Reply) {
	if witness.Name == w.Name {
		return w.Witness.testify(ctx, urls)
	}
	return ask(ctx, w.Transport, witness.Name, witness.PeerAddr, urls)
}

func ask(ctx context.Context, peers *transport.Transport, name, addr string, urls []string) (replies []fencing.Reply) {
	dialing, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	conn, err := peers.Dial(dialing, name, addr, Protocol)
	if err != nil {
		return nil
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(2 * probePatience))
	if json.NewEncoder(conn).Encode(urls) != nil || json.NewDecoder(io.LimitReader(conn, maxMessage)).Decode(&replies) != nil || len(replies) != len(urls) {
		return nil
	}
	return replies
}
