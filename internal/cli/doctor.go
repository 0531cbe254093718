package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli/doctor"
)

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that this machine is fit to run a node and to build functions",
		Long: `Try what a node needs of this machine, and say how to cure what is missing. Run it
as the user that the node will run as. It changes no setting.

The command fails if a node could not work here. A warning costs speed or a feature.`,
		Example: `  forktree doctor
  forktree doctor --data /var/lib/forktree --json`,
		Args: cobra.NoArgs,
	}
	data := cmd.Flags().String("data", "", "the folder that the node will use (default: "+homeEnv+")")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *data == "" {
			if *data, err = home(); err != nil {
				return err
			}
		}
		findings := append(doctor.Examine(cmd.Context(), *data), examineCluster(cmd.Context())...)
		fit := true
		for _, f := range findings {
			fit = fit && f.Verdict != doctor.Failure
		}
		if *asJSON {
			err = printJSON(cmd.OutOrStdout(), map[string]any{"fit": fit, "checks": findings})
		} else {
			table := newTable(cmd.OutOrStdout())
			for _, f := range findings {
				if fmt.Fprintf(table, "%s\t%s\t%s\n", f.Verdict, f.Name, f.Found); f.Cure != "" {
					fmt.Fprintf(table, "\t\t-> %s\n", f.Cure)
				}
			}
			err = table.Flush()
		}
		if !fit {
			return fmt.Errorf("a node cannot work on this machine; see the checks marked %q", doctor.Failure)
		}
		return err
	}
	return cmd
}

// examineCluster finds nothing if no cluster has been named, which is no fault.
func examineCluster(ctx context.Context) []doctor.Finding {
	cluster, err := clusterClient()
	if err != nil && os.Getenv(apiEnv) == "" {
		return nil
	}
	finding := doctor.Finding{Name: "cluster", Verdict: doctor.Warning, Cure: "`forktree status` says more"}
	if err != nil {
		finding.Found = err.Error()
		return []doctor.Finding{finding}
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	switch status, err := cluster.Status(ctx); {
	case err != nil:
		finding.Found = "it cannot be reached, or refuses the token"
	case status.CatalogError != "":
		finding.Found = "etcd does not answer"
	default:
		finding.Found = fmt.Sprintf("%d of %s answer", len(status.Nodes), count(len(status.Members), "node"))
		if len(status.Unreachable) == 0 {
			finding.Verdict, finding.Cure = doctor.OK, ""
		}
	}
	return []doctor.Finding{finding}
}
