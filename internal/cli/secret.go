package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/manifest"
)

func secretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "secret",
		Short: "Keep passwords and keys out of manifests and snapshots",
		Long: `Secrets are stored encrypted, and no command shows one. A function reads those
that its manifest lists under "secrets", with sdk.Secret or, in a server,
from /run/secrets. A server gets those under "start_secrets" and "secret_env" as it
starts, so they are in its snapshot. Those under "databases" hold PostgreSQL
addresses, and only its nodes read them.`,
		Example: `  forktree secret set payment-key < key.txt
  forktree secret list`,
	}
	cmd.AddCommand(setSecretCommand(), listSecretsCommand(), deleteSecretCommand())
	return cmd
}

func setSecretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set SECRET",
		Short: "Set or replace a secret, from standard input",
		Long: `Set or replace a secret. Running instances get the new value, with no deploy.
A server that was given the secret at its start gets a new snapshot, in the background.

The value comes from standard input, less one final newline, or from a file. It is
never an argument, since any user can read a command line.`,
		Example: `  forktree secret set payment-key           # asks for it
  printf %s "$DATABASE_URL" | forktree secret set orders
  forktree secret set signing-key --from-file key.der`,
		Args: cobra.ExactArgs(1),
	}
	file := cmd.Flags().String("from-file", "", "take this file's bytes, exactly")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		value, err := readSecret(cmd, *file)
		if err != nil {
			return err
		}
		if len(value) == 0 && *file == "" {
			return usagef("standard input was empty; if another command was to print the value, it may have failed")
		}
		if err := manifest.CheckSecret(args[0], value); err != nil {
			return usageError{err}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		set, err := cluster.SetSecret(cmd.Context(), args[0], value)
		if err != nil {
			return err
		}
		warnFormerValue(cmd, set.Unreachable)
		text := fmt.Sprintf("Set %s, at version %d.", args[0], set.Secret.GetVersion())
		if functions := set.Secret.GetFormerValueIn(); len(functions) > 0 {
			text += fmt.Sprintf(" The former value is in the snapshot of %s, until a new one has been published; `forktree secret list` shows when.", strings.Join(functions, " and "))
		}
		return printResult(cmd, *asJSON, set, "%s", text)
	}
	return cmd
}

func readSecret(cmd *cobra.Command, file string) ([]byte, error) {
	const enough = manifest.MaxSecretBytes + len("\uFEFF\r\n") + 1 // to tell that it is too long
	if file != "" {
		opened, err := os.Open(file)
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		return io.ReadAll(io.LimitReader(opened, int64(enough)))
	}
	input := bufio.NewReader(io.LimitReader(os.Stdin, int64(2*enough))) // asTyped halves UTF-16
	read := func() ([]byte, error) { return io.ReadAll(input) }
	if echoing, err := unix.IoctlGetTermios(unix.Stdin, unix.TCGETS); err == nil {
		silent := *echoing
		silent.Lflag = silent.Lflag&^unix.ECHO | unix.ECHONL
		if err := unix.IoctlSetTermios(unix.Stdin, unix.TCSETS, &silent); err != nil {
			return nil, err
		}
		defer unix.IoctlSetTermios(unix.Stdin, unix.TCSETS, echoing)
		cmd.PrintErr("Value (it is not shown): ")
		read = func() ([]byte, error) {
			line, err := input.ReadBytes('\n')
			if err == nil && moreWasPasted(silent) {
				err = errors.New("the value has several lines, and a prompt takes one, so nothing was set; use --from-file, or a pipe")
			} else if len(line) >= terminalLineBytes {
				err = errors.New("the value is too long for a terminal's line, so nothing was set; use --from-file, or a pipe")
			}
			return line, err
		}
	}
	// An interrupt does not end a read, and the terminal must be put right.
	var value []byte
	failure := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		failure <- err
	}()
	select {
	case err := <-failure:
		return asTyped(value), err
	case <-cmd.Context().Done():
		return nil, cmd.Context().Err()
	}
}

// terminalLineBytes is where Linux cuts a line, with its newline.
const terminalLineBytes = 4096

// asTyped leaves out the end of the last line. Of text, it also leaves out what Windows adds to a file.
func asTyped(value []byte) []byte {
	// A key of random bytes may begin as UTF-16 does, but is then neither a line nor all ASCII.
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), value) // what it cannot read, it replaces
	if !utf8.Valid(value) && (bytes.HasSuffix(text, []byte("\n")) || len(value) == 2+2*len(text)) {
		value = text
	}
	value, ended := bytes.CutSuffix(value, []byte("\n"))
	if !utf8.Valid(value) {
		return value
	}
	if ended {
		value = bytes.TrimSuffix(value, []byte("\r"))
	}
	return bytes.TrimPrefix(value, []byte("\uFEFF"))
}

// moreWasPasted reports whether text follows at once. It takes that from the terminal, or the shell would run it.
func moreWasPasted(mode unix.Termios) (more bool) {
	// A read now returns part of a line too, or nothing after a tenth of a second.
	mode.Lflag &^= unix.ICANON
	mode.Cc[unix.VMIN], mode.Cc[unix.VTIME] = 0, 1
	if unix.IoctlSetTermios(unix.Stdin, unix.TCSETS, &mode) != nil {
		return false
	}
	for buffer := make([]byte, 4096); ; {
		n, err := unix.Read(unix.Stdin, buffer)
		if n <= 0 && !errors.Is(err, unix.EINTR) {
			return more
		}
		more = more || len(bytes.TrimSpace(buffer[:max(n, 0)])) > 0
	}
}

func warnFormerValue(cmd *cobra.Command, nodes []*apiv1.Unreachable) {
	for _, node := range nodes {
		cmd.PrintErrf("warning: %s has not confirmed the change (%s); if it runs, it keeps what it had until it hears from etcd\n", node.Node, node.Error)
	}
}

func listSecretsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the secrets, and the functions that use them",
		Example: "  forktree secret list",
		Args:    cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, _ []string) error {
		list, err := cluster.Secrets(cmd.Context())
		if err != nil {
			return err
		}
		warnOutOfDate(cmd, list.CatalogError)
		for _, s := range list.Secrets {
			if len(s.SilentNodes) > 0 {
				cmd.PrintErrf("warning: no answer came from %s, where instances may still have a former value of %s; "+
					"`forktree node remove` forgets a node that has stopped for good\n", strings.Join(s.SilentNodes, ", "), s.Name)
			}
		}
		if *asJSON || len(list.Secrets) == 0 {
			return printResult(cmd, *asJSON, list, "No secret is set. `forktree secret set` adds one.")
		}
		table := newTable(cmd.OutOrStdout())
		fmt.Fprintln(table, "SECRET\tVERSION\tUPDATED\tUSED BY\tFORMER VALUE STILL IN")
		for _, s := range list.Secrets {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", s.Name, s.Version, s.Updated.AsTime().Local().Format(time.DateTime),
				strings.Join(s.UsedBy, ", "), strings.Join(s.FormerValueIn, ", "))
		}
		return table.Flush()
	})
	return cmd
}

func deleteSecretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete SECRET",
		Short:   "Delete a secret that no function uses",
		Example: "  forktree secret delete payment-key",
		Args:    cobra.ExactArgs(1),
	}
	// Forcing deletes a secret without a deploy first. It is off because functions that use the secret then fail to read it.
	// Use it for one that has leaked. Nothing was measured; journal/decisions/secrets.md says how functions read them.
	force := cmd.Flags().Bool("force", false, "delete it even if a function uses it")
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		deleted, err := cluster.DeleteSecret(cmd.Context(), args[0], *force)
		if err != nil {
			return err
		}
		warnFormerValue(cmd, deleted.Unreachable)
		return printResult(cmd, *asJSON, deleted, "Deleted %s.", args[0])
	})
	return cmd
}
