package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/client"
)

func drainNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Take a node out of service without losing a request",
		Long: `Take a node out of service. It fails /readyz, has other nodes take over its work,
finishes its requests, gives away its quota rights and its roles, and moves its
stored copies to other nodes. It keeps running, and passes on any request that
still reaches it. The command fails if a kept revision still needs its disk.

"forktree node resume" or a restart puts it back. A node does all this by itself
on SIGTERM, so a restart needs no drain beforehand.`,
		Example: "  forktree node drain edge7",
		Args:    cobra.ExactArgs(1),
	}
	within := cmd.Flags().Duration("timeout", time.Minute, "how long to wait for the node to be empty")
	// Forcing lets maintenance go on when the checks would refuse it; it has no gain to measure. It is off because the
	// node's stop may then halt etcd, or leave one stored copy. Use it in a cluster of two, or if that risk is accepted. See
	// journal/bugs/bug-a6-retiring-loses-revisions.md.
	force := cmd.Flags().Bool("force", false, "drain even a voter that etcd needs because another is down, or a node whose stored copies cannot move")
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		cmd.PrintErrf("Draining %s...\n", args[0])
		drain := cluster.Drain
		if *force {
			drain = cluster.ForceDrain
		}
		if err := drain(cmd.Context(), args[0], *within); err != nil {
			return fmt.Errorf("drain %s: %w", args[0], err)
		}
		next := "Stop it"
		if *force {
			next = "Stop it, but keep its disk"
		}
		return printResult(cmd, *asJSON, map[string]string{"drained": args[0]}, "Drained %s. %s, or run `forktree node resume %[1]s`.", args[0], next)
	})
	return cmd
}

func resumeNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "resume NODE",
		Short:   "Put a drained node back in service",
		Example: "  forktree node resume edge7",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		if err := cluster.Resume(cmd.Context(), args[0]); err != nil {
			return fmt.Errorf("resume %s: %w", args[0], err)
		}
		return printResult(cmd, *asJSON, map[string]string{"resumed": args[0]}, "%s is back in service.", args[0])
	})
	return cmd
}

func stopNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop NODE",
		Short: "Have a node drain and exit, unless etcd needs it",
		Long: `Have a node drain and exit, as it does on SIGTERM. Its service manager may then
start it again, as deploy/forktree.service does.

Unlike a signal, this refuses a voter without which etcd would have no quorum.
It works while etcd is down.`,
		Example: "  forktree node stop edge7",
		Args:    cobra.ExactArgs(1),
	}
	// Forcing stops a voter that etcd needs; it has no gain to measure. It is off because commands then fail until the
	// voters are back. Use it to stop a whole cluster. See journal/decisions/restarts.md.
	force := cmd.Flags().Bool("force", false, "stop even a voter that etcd cannot spare")
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		if err := cluster.Stop(cmd.Context(), args[0], *force); err != nil {
			return fmt.Errorf("stop %s: %w", args[0], err)
		}
		return printResult(cmd, *asJSON, map[string]string{"stopping": args[0]}, "%s is draining, and will then exit.", args[0])
	})
	return cmd
}

func removeNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Forget a node that is gone for good, and take back its share of each quota",
		Long: `Forget a node that is gone for good. Its quota rights return to the cluster, and
its stored copies are made again elsewhere.

To retire a working node, drain it and stop it first, and wipe its disk only afterwards.
The command refuses a node that stores a kept revision of which no other has a copy.
Be sure that the node has stopped. One that is only cut off may still be running
instances, and the quota would then be exceeded.`,
		Example: "  forktree node remove edge7",
		Args:    cobra.ExactArgs(1),
	}
	// This frees a dead node's rights though it was a revision's last holder; it has no gain to measure. It is off because
	// that revision is then lost. Use it if the disk is gone for good. See journal/bugs/bug-a6-retiring-loses-revisions.md.
	diskLost := cmd.Flags().Bool("disk-lost", false, "remove even the last holder of a kept revision, which is then lost")
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		remove := cluster.RemoveNode
		if *diskLost {
			remove = cluster.RemoveNodeWithLostDisk
		}
		if err := remove(cmd.Context(), args[0]); err != nil {
			return err
		}
		return printResult(cmd, *asJSON, map[string]string{"removed": args[0]}, "Removed %s.", args[0])
	})
	return cmd
}
