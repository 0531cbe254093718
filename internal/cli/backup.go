package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/sys/durable"
)

// These are added to an archive's name.
const (
	incompleteSuffix = ".incomplete"
	tokenSuffix      = ".token"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save all functions, secrets and snapshots as one archive",
		Long: `Save every function with its kept revisions, split, settings and schedule, and every
secret, while the cluster sells. With - the archive goes to standard output.

The archive is encrypted under the join token, and is of no use without it. A local
cluster's token goes with ` + "`forktree down`" + `, so that one is saved as FILE` + tokenSuffix + `.

FILE is replaced only by a whole archive. One that lacks something is saved as
FILE` + incompleteSuffix + `, and the command fails.`,
		Example: "  forktree backup shop.backup",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path, piped := args[0], args[0] == "-"
		if piped && (*asJSON || isTerminal(cmd.OutOrStdout())) {
			return usagef("with -, standard output is the archive: send it to a file or a pipe, and leave out --json")
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		steps := newStepPrinter(cmd.ErrOrStderr())
		var summary *apiv1.ArchiveSummary
		if piped {
			summary, err = cluster.Backup(cmd.Context(), cmd.OutOrStdout(), steps.print)
			cmd.SetOut(cmd.ErrOrStderr())
		} else {
			path, summary, err = backUpToFile(cmd, cluster, path, steps)
		}
		if steps.endLine(); err != nil {
			return fmt.Errorf("no whole archive was written: %w", err)
		}
		if err := keepLocalToken(cmd, path); err != nil {
			return err
		}
		if err := printResult(cmd, *asJSON, summary, "Saved %s in %.1f s.", describeArchive(summary), time.Since(steps.began).Seconds()); err != nil || len(summary.Lacks) == 0 {
			return err
		}
		return fmt.Errorf("the archive %s is not whole. It lacks:\n  %s", path, strings.Join(summary.Lacks, "\n  "))
	}
	return cmd
}

// backUpToFile returns the name that the archive got.
func backUpToFile(cmd *cobra.Command, cluster *client.Client, path string, steps *stepPrinter) (string, *apiv1.ArchiveSummary, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", nil, fmt.Errorf("%s is not a plain file; name one, or use - for a pipe", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return "", nil, err
	}
	defer os.Remove(file.Name())
	summary, err := cluster.Backup(cmd.Context(), file, steps.print)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return "", nil, err
	}
	if len(summary.Lacks) > 0 {
		path += incompleteSuffix
	}
	return path, summary, cmp.Or(os.Rename(file.Name(), path), durable.SyncDirs(filepath.Dir(path)))
}

// keepLocalToken saves the join token beside an archive, if the commands talk to a local cluster.
func keepLocalToken(cmd *cobra.Command, archive string) error {
	dir, err := home()
	if err != nil || os.Getenv(apiEnv) != "" {
		return nil
	}
	cluster, err := local.Open(dir)
	switch {
	case errors.Is(err, local.ErrNoCluster):
		return nil
	case err != nil:
		return err
	case archive == "-":
		cmd.PrintErrf("warning: the archive opens only with the join token, which `forktree down` deletes; keep a copy of %s\n", cluster.TokenFile())
		return nil
	}
	cmd.PrintErrf("The archive opens only with this local cluster's join token, which is saved as %s.\n", archive+tokenSuffix)
	return durable.WriteFile(archive+tokenSuffix, []byte(cluster.JoinToken()))
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Give an empty cluster what an archive has",
		Long: `Restore an archive of ` + "`forktree backup`" + ` into a running cluster that has no functions and
no secrets. With - it comes from standard input. This needs the cluster's own API token.

Nothing changes until all of the archive has been read and found sound. A restore that
is cut short after that goes on when you run it again.`,
		Example: `  forktree restore shop.backup
  forktree restore shop.backup --token-file former-join-token`,
		Args: cobra.ExactArgs(1),
	}
	tokenFile := cmd.Flags().String("token-file", "", "file with the join token that the archive was made under, if that is not this cluster's (default FILE"+tokenSuffix+", if there is one)")
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		archive := cmd.InOrStdin()
		if args[0] != "-" {
			file, err := openArchive(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			archive = file
		}
		key, err := archiveKey(args[0], *tokenFile)
		if err != nil {
			return err
		}
		steps := newStepPrinter(cmd.ErrOrStderr())
		steps.print("reading the archive", 0, 0)
		summary, err := cluster.Restore(cmd.Context(), io.NopCloser(archive), key, steps.print)
		if steps.endLine(); err != nil {
			return err
		}
		for _, lack := range summary.Lacks {
			cmd.PrintErrln("warning: the archive is not whole; it lacks", lack)
		}
		return printResult(cmd, *asJSON, summary, "Restored %s, as of %s, in %.1f s.",
			describeArchive(summary), summary.Taken.AsTime().Local().Format(time.DateTime), time.Since(steps.began).Seconds())
	})
	return cmd
}

func openArchive(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, fmt.Errorf("%s is a folder; name the file that `forktree backup` wrote", path)
	}
	return os.Open(path)
}

// archiveKey returns nil for the cluster's own.
func archiveKey(archive, tokenFile string) ([]byte, error) {
	if tokenFile == "" {
		tokenFile = archive + tokenSuffix
		if _, err := os.Stat(tokenFile); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
	}
	token, err := joinToken(tokenFile)
	if err != nil {
		return nil, err
	}
	key := identity.BackupKey(token)
	return key[:], nil
}

func describeArchive(s *apiv1.ArchiveSummary) string {
	return fmt.Sprintf("%s with %s, and %s", count(int(s.Functions), "function"), count(int(s.Revisions), "revision"), count(int(s.Secrets), "secret"))
}
