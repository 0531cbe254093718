package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/sys/durable"
)

const readyPatience = 2 * time.Minute

// Up starts a new cluster, and returns once every node is ready. If it fails,
// it leaves nothing behind.
//
// If the home holds a cluster of the same shape with dead nodes, as after a
// reboot, Up restarts those instead, with their data and their first settings.
func Up(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()

	old, err := Open(config.Home)
	if err == nil {
		if err := old.revive(ctx, config); err != nil {
			return nil, err
		}
		return old, nil
	} else if !errors.Is(err, ErrNoCluster) {
		return nil, err
	}

	c, err := makeFolder(config.Home)
	if err != nil {
		return nil, err
	}
	c.detach, c.ownSessions = config.Detach, config.OwnSessions
	if err := c.create(config); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	if err := c.startDead(ctx); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// makeFolder fails for all but one of several callers.
func makeFolder(home string) (*Cluster, error) {
	home, err := filepath.Abs(home)
	if err != nil {
		return nil, err
	}
	c := &Cluster{home: home, joinToken: identity.NewToken()}
	_, err = os.Stat(home)
	c.state.MadeHome = errors.Is(err, fs.ErrNotExist)
	if err := os.MkdirAll(home, 0o700); err != nil {
		return nil, err
	}
	if err := os.Mkdir(c.path(""), 0o700); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s is in the way; unless another `forktree up` is starting, remove it", c.path(""))
	} else if err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) create(config Config) (err error) {
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if config.Binary, err = filepath.Abs(config.Binary); err != nil {
		return err
	}
	var ports []int
	if ports, c.ports, err = ClaimPorts(3 * config.nodeCount()); err != nil {
		return err
	}
	c.state.Sites, c.state.Nodes, c.state.Modelled = config.Sites, config.nodeSpecs(ports), config.Links != nil
	for _, spec := range c.state.Nodes {
		c.Nodes = append(c.Nodes, &Node{NodeSpec: spec, cluster: c})
	}
	if err := durable.WriteFile(c.path(tokenFile), []byte(c.joinToken)); err != nil {
		return err
	}
	if config.Links != nil {
		if err := c.createLinkModel(*config.Links); err != nil {
			return fmt.Errorf("model the links: %w", err)
		}
	}
	text, err := json.MarshalIndent(c.state, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(c.path(stateFile), text), durable.SyncDirs(c.home))
}

func (c *Cluster) createLinkModel(spec linkmodel.Spec) error {
	spec.Nodes = nil
	for _, node := range c.Nodes {
		spec.Nodes = append(spec.Nodes, linkmodel.Node{Name: node.Name, Site: node.Site, Addr: node.PeerAddr})
	}
	return linkmodel.Create(c.path(linksFile), spec)
}

func (c *Cluster) revive(ctx context.Context, config Config) error {
	stopped := len(slices.DeleteFunc(slices.Clone(c.Nodes), (*Node).Running))
	if stopped == 0 {
		return fmt.Errorf("a cluster is already up in %s; run `forktree down` first, or set FORKTREE_HOME to another folder", c.home)
	}
	if !slices.Equal(config.Sites, c.state.Sites) {
		return fmt.Errorf("%s holds a cluster with sites of %v nodes, and %d of its %d nodes stopped; ask for that shape to restart what is stopped, or run `forktree down` to delete it all",
			c.home, c.state.Sites, stopped, len(c.Nodes))
	}
	c.detach, c.ownSessions = config.Detach, config.OwnSessions
	return c.startDead(ctx)
}

func (c *Cluster) startDead(ctx context.Context) error {
	for _, node := range c.Nodes {
		if !node.Running() {
			if err := node.Restart(); err != nil {
				return err
			}
		}
	}
	return c.WaitReady(ctx)
}
