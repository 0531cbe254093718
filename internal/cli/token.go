package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/peer/identity"
)

func tokenCommand() *cobra.Command {
	token := &cobra.Command{
		Use:   "token",
		Short: "Manage named tokens, make a cluster's join token, or print its own API token",
		Example: `  forktree token create ci --role deployer --function checkout
  (umask 077; forktree token new > join-token)
  forktree token api --token-file join-token`,
	}
	var asJSON bool
	printToken := func(cmd *cobra.Command, token string) error {
		return printResult(cmd, asJSON, map[string]string{"token": token}, "%s", token)
	}
	token.AddCommand(&cobra.Command{
		Use:     "new",
		Example: "  (umask 077; forktree token new > join-token)",
		Short:   "Print a fresh join token, the secret that all of a cluster's nodes share",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return printToken(cmd, identity.NewToken())
		},
	})

	var file string
	api := &cobra.Command{
		Use:     "api",
		Short:   "Print the token for the control API",
		Long:    "Print the API token that belongs to a join token, or else that of the cluster in " + homeEnv + ".",
		Example: "  forktree token api --token-file join-token",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			token, err := apiToken(file)
			if err == nil {
				err = printToken(cmd, token)
			}
			return err
		},
	}
	api.Flags().StringVar(&file, "token-file", "", "file that holds the join token (or set "+joinTokenEnv+")")
	token.AddCommand(api)
	for _, cmd := range token.Commands() {
		// JSON is for scripts, and is off because people read text more easily. It has no measurement or journal page.
		cmd.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	}
	token.AddCommand(createTokenCommand(), listTokensCommand(), revokeTokenCommand())
	return token
}

func apiToken(joinTokenFile string) (string, error) {
	if joinTokenFile == "" && os.Getenv(joinTokenEnv) == "" {
		s, err := loadSettings()
		return s.Token, err
	}
	token, err := joinToken(joinTokenFile)
	if err != nil {
		return "", err
	}
	return identity.APIToken(token), nil
}

// joinToken reads the file, or else the environment. There is no flag for the
// token itself, since any user can read a command line.
func joinToken(file string) (string, error) {
	token := os.Getenv(joinTokenEnv)
	os.Unsetenv(joinTokenEnv) // no child process may inherit it
	if file != "" {
		text, err := os.ReadFile(file)
		if err != nil {
			return "", fmt.Errorf("read the join token: %w", err)
		}
		token = string(text)
	}
	if token = strings.TrimSpace(token); token == "" {
		return "", usagef("give the cluster's join token with --token-file or %s; `forktree token new` makes one for a new cluster", joinTokenEnv)
	}
	return token, identity.CheckToken(token)
}
