package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
)

func setCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set FUNCTION",
		Short: "Change a function's quota, min or priority without a deploy",
		Long: `Change a function's quota, min or priority. That makes no revision and restarts nothing.
The command returns once the nodes go by the new values. Instances above a lowered quota
first finish their requests; if the quota does not hold after 30 s, plus the function's
stream_grace and grace, the command fails.

A value stays through restarts, rollbacks and deploys, until it is set again or a deploy's
manifest changes that key. A deploy that would lower a value which was raised here is refused.`,
		Example: `  forktree set checkout --quota 200 --min 40
  forktree set reports --priority -10
  forktree set checkout --reset`,
		Args: cobra.ExactArgs(1),
	}
	optional := func(name, usage string) func() *int64 {
		value := cmd.Flags().Int64(name, 0, usage)
		return func() *int64 {
			if !cmd.Flags().Changed(name) {
				return nil
			}
			return value
		}
	}
	quota := optional(manifest.KeyQuota, "most instances in the fleet")
	minimum := optional(manifest.KeyMin, "instances kept when there is no traffic")
	priority := optional(manifest.KeyPriority, "the higher gets room first")
	reset := cmd.Flags().Bool("reset", false, "go back to the manifest's values, but for those given")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		request := &apiv1.SetRequest{Function: args[0], Quota: quota(), Min: minimum(), Priority: priority(), ToManifest: *reset}
		if request.Quota == nil && request.Min == nil && request.Priority == nil && !*reset {
			return usagef("give --quota, --min, --priority or --reset; `forktree describe %s` shows what is in force", args[0])
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		fn, err := cluster.Set(cmd.Context(), request)
		if err != nil {
			return err
		}
		for _, warning := range fn.Warnings {
			cmd.PrintErrln("warning:", warning)
		}
		return printResult(cmd, *asJSON, fn, "%s has %s.", fn.Name, describeSettings(specOf(fn), fn.Declared, manifest.SettableKeys...))
	}
	return cmd
}

// describeSettings words the values in force, and the manifest's where those differ.
func describeSettings(fn manifest.Function, declared map[string]int32, keys ...string) string {
	var parts []string
	for _, key := range keys {
		parts = append(parts, key+" "+describeSetting(fn, declared, key))
	}
	return strings.Join(parts, ", ")
}

func describeSetting(fn manifest.Function, declared map[string]int32, key string) string {
	if value, set := declared[key]; set {
		return fmt.Sprintf("%d (manifest: %d)", fn.Settings()[key], value)
	}
	return fmt.Sprint(fn.Settings()[key])
}

// describeLowering is empty unless a lowered quota has yet to hold.
func describeLowering(fn *apiv1.Function) string {
	if fn.Minted <= fn.Quota {
		return ""
	}
	return fmt.Sprintf("the quota of %d does not hold yet; nodes still have the rights to %d instances", fn.Quota, fn.Minted)
}
