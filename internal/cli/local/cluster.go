// Package local runs a cluster on this machine, every node a process with its
// own ports, folder and log. It is what `forktree up` and `down` do, and how
// the lab and the tests start, kill, pause and restart nodes.
package local

import (
	"context"
	"errors"
	"os"
	"sync"

	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/runtime/process/cgroup"
	"github.com/forktree/forktree/internal/sys/durable"
)

// A Cluster is a local cluster, made by Up or found by Open.
type Cluster struct {
	// Nodes are in order of site, then of number.
	Nodes []*Node

	home        string
	state       state
	joinToken   string
	detach      bool
	ownSessions bool
	ports       PortClaim
}

// Home is the cluster's FORKTREE_HOME.
func (c *Cluster) Home() string { return c.home }

// Node returns nil if no node has that name.
func (c *Cluster) Node(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// JoinToken is the secret that lets a node join.
func (c *Cluster) JoinToken() string { return c.joinToken }

// StorageKey opens the nodes' stored copies.
func (c *Cluster) StorageKey() [32]byte { return identity.StorageKey(c.joinToken) }

// TokenFile holds the join token.
func (c *Cluster) TokenFile() string { return c.path(tokenFile) }

// APIToken opens the control API.
func (c *Cluster) APIToken() string { return identity.APIToken(c.joinToken) }

// Client talks to whichever node answers. It prefers the nodes named.
func (c *Cluster) Client(prefer ...string) *client.Client {
	var urls []string
	for _, name := range prefer {
		if node := c.Node(name); node != nil {
			urls = append(urls, node.ControlURL())
		}
	}
	for _, node := range c.Nodes {
		urls = append(urls, node.ControlURL())
	}
	return client.New(c.APIToken(), urls...)
}

// Gateways lists every node's gateway URL.
func (c *Cluster) Gateways() []string {
	var urls []string
	for _, node := range c.Nodes {
		urls = append(urls, node.GatewayURL())
	}
	return urls
}

// LinkModelPath is the file for linkmodel.Open, or empty if the model is off.
func (c *Cluster) LinkModelPath() string {
	if !c.state.Modelled {
		return ""
	}
	return c.path(linksFile)
}

// WaitReady returns once every node answers and knows all the others, or as
// soon as one exits.
func (c *Cluster) WaitReady(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	results := make(chan error, len(c.Nodes))
	for _, node := range c.Nodes {
		go func() { results <- node.WaitReady(ctx) }()
	}
	for range c.Nodes {
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

// Down kills every node, and deletes the cluster with all its data and logs.
// It may be called again.
func (c *Cluster) Down() error {
	// Nothing is kept, so nothing is gained by an orderly shutdown.
	if err := c.each((*Node).Kill); err != nil {
		return err
	}
	c.ports.Release()
	cgroup.Sweep()
	if token, err := os.ReadFile(c.path(tokenFile)); err == nil && string(token) != c.joinToken {
		return nil // this cluster was deleted before, and the home holds a new one
	}
	if err := os.RemoveAll(c.path("")); err != nil {
		return err
	}
	if c.state.MadeHome {
		os.Remove(c.home) // fails, as it should, if anything else is in it
	}
	return nil
}

func (c *Cluster) each(do func(*Node) error) error {
	errs := make([]error, len(c.Nodes))
	var all sync.WaitGroup
	for i, node := range c.Nodes {
		all.Go(func() { errs[i] = do(node) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// SetJoinToken changes the token that nodes are started with. All must be down.
func (c *Cluster) SetJoinToken(token string) error {
	c.joinToken = token
	return durable.WriteFile(c.path(tokenFile), []byte(token))
}
