// Package cli is the forktree command line. Results go to standard output, and
// progress and errors to standard error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/sys/version"
)

// Exit codes.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// Exit is an error that ends the program with that code and prints nothing.
type Exit int

func (e Exit) Error() string { return fmt.Sprintf("exit status %d", int(e)) }

// A usageError blames the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Run runs the command that the program's arguments name, and returns the exit code.
// A command's context ends on the first interrupt; a second ends the program.
func Run(root *cobra.Command) int {
	interrupts := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		interrupts = append(interrupts, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), interrupts...)
	defer stop()
	context.AfterFunc(ctx, stop)
	return execute(ctx, root)
}

// NewProgram returns the root command of a program, with no subcommands yet.
func NewProgram(name, short string) *cobra.Command {
	cobra.EnableCommandSorting = false
	return &cobra.Command{Use: name, Short: short, Version: version.String(), SilenceErrors: true, SilenceUsage: true}
}

// Root returns the forktree program.
func Root() *cobra.Command {
	root := NewProgram("forktree", "Absorb traffic spikes by cloning warm function instances across machines")
	root.Long = `forktree absorbs traffic spikes by cloning warm function instances across machines.

Commands talk to the local cluster in FORKTREE_HOME (default ~/.forktree), or else
to the one that "forktree login" saved there. FORKTREE_API (control URLs, separated
by commas) and FORKTREE_API_TOKEN override both.

The exit code is 0 on success, 1 on failure and 2 for a wrong command line.`
	root.Example = `  forktree up --sites 2 --nodes-per-site 2 --detach
  forktree new hello
  forktree deploy hello
  forktree scale hello 12
  forktree tree hello
  forktree down`
	node := NodeCommand(nil)
	node.AddCommand(drainNodeCommand(), resumeNodeCommand(), stopNodeCommand(), removeNodeCommand())
	root.AddCommand(
		upCommand(), downCommand(),
		newCommand(), examplesCommand(), buildCommand(), deployCommand(), invokeCommand(), scaleCommand(), rehearseCommand(), setCommand(),
		listCommand(), describeCommand(), logsCommand(), eventsCommand(), secretCommand(), deleteCommand(),
		snapshotCommand(), revisionsCommand(), trafficCommand(), rollbackCommand(), scheduleCommand(),
		treeCommand(), explainCommand(), reportCommand(), requestCommand(), statusCommand(), dashboardCommand(),
		node, tokenCommand(), auditCommand(), backupCommand(), restoreCommand(), loginCommand(), doctorCommand(), schemaCommand(), versionCommand(),
	)
	return root
}

func execute(ctx context.Context, root *cobra.Command) int {
	// Whatever fails before a command runs is cobra's verdict on the command line.
	ran := false
	markRuns(root, &ran)
	readDecimals(root)
	addCompletion(root)
	cmd, err := root.ExecuteContextC(ctx)
	var exit Exit
	switch {
	case err == nil:
		return 0
	case errors.As(err, &exit):
		return int(exit)
	case !ran || errors.As(err, &usageError{}):
		root.PrintErrf("forktree: %v\nUsage: %s\nRun `%s --help` for more.\n", err, cmd.UseLine(), cmd.CommandPath())
		return exitUsage
	case ctx.Err() != nil:
		root.PrintErrln("forktree: interrupted. That undoes nothing: any change that was sent, such as a new snapshot, may have been made or may yet be.")
		return exitInterrupted
	default:
		root.PrintErrln("forktree:", explainError(err))
		return exitFailed
	}
}

func markRuns(cmd *cobra.Command, ran *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*ran = true
			return run(cmd, args)
		}
	}
	if !cmd.Runnable() && cmd.HasParent() {
		// Cobra would answer a mistyped subcommand with the help, and success.
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	for _, child := range cmd.Commands() {
		markRuns(child, ran)
	}
}

// explainError drops the protocol's words from an error, and adds advice.
func explainError(err error) string {
	text := err.Error()
	var remote *connect.Error
	switch {
	case errors.Is(err, client.ErrUnreachable):
		return text + "\nIf it is a local cluster, `forktree up` restarts its nodes and `forktree down` deletes it."
	case errors.As(err, &remote) && remote.Code() == connect.CodeUnauthenticated && connect.IsWireError(err):
		return "the cluster refused the API token: " + remote.Message()
	case connect.CodeOf(err) == connect.CodeUnauthenticated:
		return "the cluster refused the API token; on one of its nodes, `forktree token api` prints the right one"
	case errors.As(err, &remote):
		return strings.Replace(text, remote.Error(), remote.Message(), 1)
	}
	return text
}
