package load

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/weight"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// A node that has buyers of its own is asked for its weight every askOwnEvery. One that only takes
	// those of a generator's home is asked every askOthersEvery, and only while the home sheds some.
	askOwnEvery, askOthersEvery = 50 * time.Millisecond, 200 * time.Millisecond
	// reliefNodes is how many take the buyers that a home sheds. Each costs its checks and its connections.
	reliefNodes = 16
)

// chooseRelief returns the nodes that share a home's buyers with it, itself included. They lie evenly round the site, so
// few are on its own machine, and all homes together cover the site evenly.
func chooseRelief(site []*node, home *node) (relief []*node) {
	count, first := min(len(site), 1+reliefNodes), slices.Index(site, home)
	for i := range count {
		relief = append(relief, site[(first+i*len(site)/count)%len(site)])
	}
	return relief
}

// byWeight returns the node that takes a buyer who was drawn for own.
func (g *generator) byWeight(own *node) *node {
	if own.weight() == weight.Full {
		return own
	}
	nodes := g.sites[own.site].nodes
	if g.home != nil {
		nodes = g.relief
	}
	return scenario.ByWeight(own, nodes, g.luck.Float64(), func(n *node) int {
		if n.health != healthy {
			return 0
		}
		return n.weight()
	})
}

func (n *node) weight() int { return weight.Full - int(n.shed.Load()) }

// askWeights follows the weights of the nodes that may get buyers, until ctx ends.
func (g *generator) askWeights(ctx context.Context) {
	always := func() bool { return true }
	if g.home == nil {
		for _, n := range g.fleet.nodes {
			go g.follow(ctx, n, askOwnEvery, always)
		}
		return
	}
	go g.follow(ctx, g.home, askOwnEvery, always)
	for _, n := range g.relief[1:] {
		go g.follow(ctx, n, askOthersEvery, func() bool { return g.home.willShed.Load() })
	}
}

// follow asks on a connection of its own, which says nothing of a node's silence. A node that does not answer keeps its weight, as in HAProxy.
func (g *generator) follow(ctx context.Context, n *node, every time.Duration, wanted func() bool) {
	transport, scheme := &http.Transport{}, "http://"
	if g.job.Scenario.HasBrowsers() {
		transport.TLSClientConfig, scheme = &tls.Config{InsecureSkipVerify: true}, "https://" //nolint:gosec // the lab made the certificate
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: probePatience}
	for last := weight.Full; poll.Sleep(ctx, every); {
		if !wanted() {
			continue
		}
		if told, err := askWeight(ctx, client, scheme+n.host); err == nil && told != last {
			last = told
			n.willShed.Store(told < weight.Full)
			time.AfterFunc(scenario.WeightDelay, func() { n.shed.Store(int32(weight.Full - told)) })
		}
	}
}

// askWeight leaves /readyz alone, since a node that is asked that takes longer to stop.
func askWeight(ctx context.Context, client *http.Client, url string) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	if err != nil {
		return 0, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return strconv.Atoi(response.Header.Get(gateway.WeightHeader))
}
