package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/client"
)

const (
	homeEnv      = "FORKTREE_HOME"
	apiEnv       = "FORKTREE_API"
	apiTokenEnv  = "FORKTREE_API_TOKEN"
	joinTokenEnv = "FORKTREE_JOIN_TOKEN"

	settingsFile = "client.json"
)

// settings say which cluster the commands talk to.
type settings struct {
	API   []string `json:"api"`
	Token string   `json:"token"`
}

func home() (string, error) {
	if dir := os.Getenv(homeEnv); dir != "" {
		return dir, nil
	}
	dir, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("%w; set %s", err, homeEnv)
	}
	return filepath.Join(dir, ".forktree"), nil
}

// clusterClient returns a client of the chosen cluster.
func clusterClient() (*client.Client, error) {
	s, err := loadSettings()
	if err != nil {
		return nil, err
	}
	return client.New(s.Token, s.API...), nil
}

// withCluster suits a command that has nothing to check before it calls the
// cluster. One that has should do so first: a wrong command line needs no cluster.
func withCluster(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		return run(cmd, cluster, args)
	}
}

func loadSettings() (settings, error) {
	token := os.Getenv(apiTokenEnv)
	if urls := os.Getenv(apiEnv); urls != "" {
		// A saved token is never sent to an address that it was not saved with.
		if token == "" {
			return settings{}, fmt.Errorf("%s is set, so set %s too", apiEnv, apiTokenEnv)
		}
		return settings{API: strings.Split(urls, ","), Token: token}, nil
	}
	dir, err := home()
	if err != nil {
		return settings{}, err
	}
	s, err := settingsIn(dir)
	s.Token = cmp.Or(token, s.Token)
	return s, err
}

func settingsIn(dir string) (s settings, err error) {
	cluster, err := local.Open(dir)
	if err == nil {
		for _, node := range cluster.Nodes {
			s.API = append(s.API, node.ControlURL())
		}
		s.Token = cluster.APIToken()
		return s, nil
	} else if !errors.Is(err, local.ErrNoCluster) {
		return s, err
	}
	path := filepath.Join(dir, settingsFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, fmt.Errorf("no cluster in %s; start one with `forktree up --detach`, or name one with `forktree login`", dir)
	} else if err != nil {
		return s, err
	}
	if err := json.Unmarshal(text, &s); err != nil {
		return s, fmt.Errorf("%s is damaged (%w); run `forktree login` again", path, err)
	}
	return s, nil
}

func loginCommand() *cobra.Command {
	var asJSON *bool
	cmd := &cobra.Command{
		Use:     "login URL...",
		Short:   "Save the addresses and API token of a cluster on other machines",
		Long:    "Save the control URLs of some of a cluster's nodes, and the API token from " + apiTokenEnv + ".",
		Example: `  FORKTREE_API_TOKEN=... forktree login https://edge1:7701 https://edge2:7701`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, urls []string) error {
			s := settings{API: urls, Token: os.Getenv(apiTokenEnv)}
			if s.Token == "" {
				return usagef("set %s; `forktree token create` or `forktree token api` prints one", apiTokenEnv)
			}
			response, err := client.New(s.Token, urls...).Members(cmd.Context())
			if err != nil {
				return err
			}
			if err := s.save(); err != nil {
				return err
			}
			return printResult(cmd, *asJSON, response, "Logged in to a cluster of %s.", count(len(response.Members), "node"))
		},
	}
	asJSON = jsonFlag(cmd)
	return cmd
}

func (s settings) save() error {
	dir, err := home()
	if err != nil {
		return err
	}
	if _, err := local.Open(dir); err == nil {
		return fmt.Errorf("%s holds a local cluster, which would be used instead; run `forktree down`, or set %s to another folder", dir, homeEnv)
	}
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(dir, settingsFile)
	if err := os.Chmod(path, 0o600); err != nil && !errors.Is(err, fs.ErrNotExist) { // WriteFile sets only a new file's mode
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
