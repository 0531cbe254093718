package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Everything lives in one folder under the home, which Down removes.
const (
	clusterDir  = "cluster"
	stateFile   = "cluster.json"
	tokenFile   = "token"
	linksFile   = "links"
	processFile = "process.json" // in each node's folder
)

// ErrNoCluster means that the home holds no local cluster.
var ErrNoCluster = errors.New("no local cluster")

// state is written once, before any node starts.
type state struct {
	Sites    []int      `json:"sites"`
	Nodes    []NodeSpec `json:"nodes"`
	Modelled bool       `json:"modelled"`
	MadeHome bool       `json:"made_home"` // so Down removes the home too, if it is empty
}

// Open finds the cluster that Up made in home, whether its nodes run or not.
// Nodes restarted through it outlive this process.
func Open(home string) (*Cluster, error) {
	home, err := filepath.Abs(home)
	if err != nil {
		return nil, err
	}
	c := &Cluster{home: home, detach: true}
	if err := readJSON(c.path(stateFile), &c.state); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNoCluster, home)
	} else if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(c.path(tokenFile))
	if err != nil {
		return nil, err
	}
	c.joinToken = string(token)
	for _, spec := range c.state.Nodes {
		node := &Node{NodeSpec: spec, cluster: c}
		// A missing or torn record means that the node never started, or that
		// the machine has lost power since.
		readJSON(node.path(processFile), &node.process)
		c.Nodes = append(c.Nodes, node)
	}
	return c, nil
}

func (c *Cluster) path(file string) string { return filepath.Join(c.home, clusterDir, file) }

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}
