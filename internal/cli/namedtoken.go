package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
)

func createTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME --role viewer|deployer|admin",
		Short: "Make a named token for a person or a pipeline, and print it",
		Long: `Make a named token, and print it. It cannot be shown again. Use it as ` + apiTokenEnv + `.

  viewer     looks: status, lists, logs, events, metrics and the dashboard
  deployer   also deploys, shifts traffic, scales, schedules and rehearses
  admin      also deletes functions, and manages secrets, nodes, tokens and the audit log

With --function the token sees and changes only those functions. Their manifests may
then name only the secrets, hosts and other functions that they already do, and those
that --secret, --host and --call grant.`,
		Example: `  forktree token create ci --role deployer --function checkout --secret payment-key
  forktree token create prometheus --role viewer --expires never`,
		Args: cobra.ExactArgs(1),
	}
	var grant access.Grant
	flags := cmd.Flags()
	flags.StringVar((*string)(&grant.Role), "role", "", "viewer, deployer or admin")
	flags.StringArrayVar(&grant.Functions, "function", nil, "limit it to this function (repeatable)")
	flags.StringArrayVar(&grant.Secrets, "secret", nil, "let its functions use this secret (repeatable)")
	flags.StringArrayVar(&grant.Hosts, "host", nil, "let its functions be served at this host name (repeatable)")
	flags.StringArrayVar(&grant.Calls, "call", nil, "let its functions call this other function (repeatable)")
	expires := flags.String("expires", "90d", "how long it lasts, as in 12h or 30d, or never")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if grant.Role == "" {
			return usagef("give --role viewer, deployer or admin")
		}
		if err := cmp.Or(access.CheckName(args[0]), grant.Validate()); err != nil {
			return usageError{err}
		}
		request := &apiv1.CreateTokenRequest{Name: args[0], Grant: apiv1.NewGrant(grant)}
		if *expires != "never" {
			span, err := parseSpan(*expires)
			if err != nil {
				return usagef("--expires: %v, or never", err)
			}
			request.Expires = durationpb.New(span)
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		created, err := cluster.CreateToken(cmd.Context(), request)
		if err != nil {
			return err
		}
		for _, node := range created.Unreachable {
			cmd.PrintErrf("warning: %s refuses the token until it hears from etcd (%s)\n", node.Node, node.Error)
		}
		return printResult(cmd, *asJSON, created, "%s", created.Token)
	}
	return cmd
}

// parseSpan reads a positive duration, which may also be a number of days.
func parseSpan(text string) (time.Duration, error) {
	span, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		span = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || span <= 0 {
		return 0, fmt.Errorf("%q is no length of time; write one like 45m, 12h or 90d", text)
	}
	return span, nil
}

func listTokensCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the named tokens",
		Example: "  forktree token list",
		Args:    cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, _ []string) error {
		list, err := cluster.Tokens(cmd.Context())
		if err != nil {
			return err
		}
		warnOutOfDate(cmd, list.CatalogError)
		if *asJSON || len(list.Tokens) == 0 {
			return printResult(cmd, *asJSON, list, "There is no named token. `forktree token create` adds one.")
		}
		table := newTable(cmd.OutOrStdout())
		fmt.Fprintln(table, "TOKEN\tROLE\tFUNCTIONS\tSTATE\tEXPIRES\tCREATED\tBY\tALSO GRANTED")
		for _, t := range list.Tokens {
			grant, expires := t.Grant.Native(), "never"
			if t.Expires != nil {
				expires = t.Expires.AsTime().Local().Format(time.DateTime)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", t.Name, grant.Role, cmp.Or(strings.Join(grant.Functions, ", "), "(all)"),
				t.State, expires, t.Created.AsTime().Local().Format(time.DateTime), t.CreatedBy, describeExtras(grant))
		}
		return table.Flush()
	})
	return cmd
}

func describeExtras(grant access.Grant) string {
	var words []string
	add := func(kind string, names []string) {
		for _, name := range names {
			words = append(words, kind+" "+name)
		}
	}
	add("secret", grant.Secrets)
	add("host", grant.Hosts)
	add("call", grant.Calls)
	return strings.Join(words, ", ")
}

func revokeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "End a named token, with its open calls and dashboards",
		Example: "  forktree token revoke ci",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := access.CheckName(args[0]); err != nil {
			return usageError{err}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		revoked, err := cluster.RevokeToken(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		for _, node := range revoked.Unreachable {
			cmd.PrintErrf("warning: %s has not confirmed that (%s); it refuses the token within seconds, "+
				"unless most nodes are cut off with it\n", node.Node, node.Error)
		}
		return printResult(cmd, *asJSON, revoked, "Revoked %s.", args[0])
	}
	return cmd
}
