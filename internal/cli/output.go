package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func jsonFlag(cmd *cobra.Command) *bool {
	// JSON is for scripts, and is off because people read text more easily. It has no measurement or journal page.
	return cmd.Flags().Bool("json", false, "print the result as JSON")
}

// protoJSON gives a protobuf message its .proto names and every field.
var protoJSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func printJSON(w io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		text, err := protoJSON.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(text)
	}
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printResult prints the value, or else one line that words it.
func printResult(cmd *cobra.Command, asJSON bool, value any, format string, args ...any) error {
	if asJSON {
		return printJSON(cmd.OutOrStdout(), value)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

func warnUnreachable(cmd *cobra.Command, nodes []*apiv1.Unreachable) {
	for _, node := range nodes {
		cmd.PrintErrf("warning: %s is missing from this answer: %s\n", node.Node, node.Error)
	}
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}

func shortID(snapshot string) string { return snapshot[:min(len(snapshot), 12)] }

func megabytes(bytes int64) string { return fmt.Sprintf("%.0f MB", float64(bytes)/(1<<20)) }

// count words an amount, as in "1 node" and "2 nodes".
func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
