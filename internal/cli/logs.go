package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	followPeriod = 500 * time.Millisecond
	// followBatch is the most that one period brings. Beyond it the oldest are left out.
	followBatch = 10_000
	clockLayout = "15:04:05.000"
)

func logsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "logs FUNCTION",
		Short: "Print what a function's instances have printed, on all nodes",
		Long: `Print what a function's instances have written to standard output and error,
its warm-ups included. An instance may print 2,000 lines or 1 MiB a second, and
64 KiB in one line. A node keeps each function's last 10,000 lines or 4 MiB in
memory, and also puts them in its own log.`,
		Example: `  forktree logs checkout
  forktree logs checkout --follow --node s1-n0
  forktree logs checkout --raw | jq -R 'fromjson? | select(.level >= 50)'`,
		Args: cobra.ExactArgs(1),
	}
	t := newTail(cmd, "line")
	// Bare lines are for jq. It is off because people need to see who printed what. See journal/decisions/whole-lines.md.
	cmd.Flags().BoolVar(&t.raw, "raw", false, "print each line as the instance did, with no time or name")
	cmd.MarkFlagsMutuallyExclusive("raw", "json")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		t.filter.Function = args[0]
		return t.run(cmd)
	}
	return cmd
}

func eventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events [FUNCTION]",
		Short: "Print what the nodes have done: forks, rescues, scale-outs",
		Long:  "Print what the nodes have done, for one function or for all. A node keeps its last\n4,096 events in memory.",
		Example: `  forktree events checkout --follow
  forktree events --kind orphaned,rescued --json`,
		Args: cobra.MaximumNArgs(1),
	}
	t := newTail(cmd, "event")
	t.filter.Events = true
	cmd.Flags().StringSliceVar(&t.filter.Kinds, "kind", nil, "only these kinds, such as instance-gone")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 {
			t.filter.Function = args[0]
		}
		return t.run(cmd)
	}
	return cmd
}

// A tail prints output or events. It follows them by asking again, so it
// survives the death of any node.
type tail struct {
	noun           string
	filter         apiv1.TailFilter
	last           int32
	follow, asJSON bool
	raw            bool
	away           map[string]bool // nodes whose absence has been reported
}

func newTail(cmd *cobra.Command, noun string) *tail {
	t := &tail{noun: noun}
	flags := cmd.Flags()
	// Following shows what happens next. It is off so that the command ends; use it to watch a sale. It has no measurement
	// or journal page.
	flags.BoolVarP(&t.follow, "follow", "f", false, "go on printing until interrupted")
	flags.Int32VarP(&t.last, "last", "n", 100, "start with this many of the newest")
	flags.StringVar(&t.filter.Node, "node", "", "only this node's")
	// JSON is for scripts, and is off because people read text more easily. It has no measurement or journal page.
	flags.BoolVar(&t.asJSON, "json", false, "print each "+noun+" as JSON, on a line of its own")
	return t
}

func (t *tail) run(cmd *cobra.Command) error {
	if t.last < 0 {
		return usagef("--last cannot be negative")
	}
	cluster, err := clusterClient()
	if err != nil {
		return err
	}
	ctx := cmd.Context()
	request := &apiv1.TailRequest{Filter: &t.filter, Last: t.last}
	response, err := cluster.Tail(ctx, request)
	if err != nil {
		return err
	}
	// A function that was deleted, or whose deploy failed, may have left something.
	if name := t.filter.Function; name != "" && len(response.Lines)+len(response.Events) == 0 {
		if err := mustBeDeployed(ctx, cluster, name); err != nil {
			return err
		}
	}
	response.Missed = 0 // they were not asked for
	if err := t.print(cmd, response); err != nil || !t.follow {
		return err
	}
	request.Last, request.Cursors = followBatch, response.Cursors
	return t.keepFollowing(cmd, cluster, request)
}

// keepFollowing ends well on an interrupt, since there is no other way to end it.
func (t *tail) keepFollowing(cmd *cobra.Command, cluster *client.Client, request *apiv1.TailRequest) error {
	ctx, lost := cmd.Context(), false
	for poll.Sleep(ctx, followPeriod) {
		response, err := cluster.Tail(ctx, request)
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, client.ErrUnreachable):
			if !lost {
				cmd.PrintErrf("warning: %v; still trying\n", err)
			}
			lost = true
		case err != nil:
			return err
		default:
			if err := t.print(cmd, response); err != nil {
				return err
			}
			request.Cursors, lost = response.Cursors, false
		}
	}
	return nil
}

func mustBeDeployed(ctx context.Context, cluster *client.Client, name string) error {
	functions, err := cluster.Functions(ctx)
	if err == nil && !slices.ContainsFunc(functions, func(f *apiv1.Function) bool { return f.Name == name }) {
		return noSuchFunction(name)
	}
	return err
}

func (t *tail) print(cmd *cobra.Command, response *apiv1.TailResponse) error {
	away := map[string]bool{}
	for _, node := range response.Unreachable {
		if away[node.Node] = true; !t.away[node.Node] {
			warnUnreachable(cmd, []*apiv1.Unreachable{node})
		}
	}
	t.away = away
	if response.Missed > 0 {
		cmd.PrintErrf("warning: %s came too fast to be shown\n", count(int(response.Missed), t.noun))
	}
	w := cmd.OutOrStdout()
	return errors.Join(printEach(w, response.Lines, t.asJSON, t.wordLine), printEach(w, response.Events, t.asJSON, wordEvent))
}

func printEach[T any](w io.Writer, items []T, asJSON bool, word func(T) string) (err error) {
	for i := 0; i < len(items) && err == nil; i++ {
		if asJSON {
			err = printJSON(w, items[i])
		} else {
			_, err = fmt.Fprintln(w, printable(word(items[i])))
		}
	}
	return err
}

// printable keeps what a buyer made a function print from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\t' {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

func (t *tail) wordLine(line *apiv1.OutputLine) string {
	if t.raw {
		return strings.TrimSuffix(line.Text, "\r")
	}
	return wordLine(line)
}

func wordLine(line *apiv1.OutputLine) string {
	source := line.Instance
	if !strings.HasPrefix(source, line.Node) {
		source = line.Node + " " + source
	}
	return fmt.Sprintf("%s  %s  %s", line.Time.AsTime().Local().Format(clockLayout), source, line.Text)
}

func wordEvent(e *apiv1.Event) string {
	text := fmt.Sprintf("%s  %s  %-16s", e.Time.AsTime().Local().Format(clockLayout), e.Subject(), e.Kind)
	add := func(name string, value any, known bool) {
		if known {
			text += fmt.Sprintf(" %s=%v", name, value)
		}
	}
	add("function", e.Function, e.Function != "")
	add("snapshot", shortID(e.Snapshot), e.Snapshot != "" && e.Instance == "")
	add("instance", e.Instance, e.Instance != "")
	add("mode", e.Mode, e.Mode != "")
	add("parent", e.Parent, e.Parent != "")
	add("wanted", e.Wanted, e.Wanted != 0)
	add("ready", e.Ready, e.Ready != 0)
	add("took", e.Took.AsDuration().Round(100*time.Microsecond), e.Took != nil)
	add("reason", fmt.Sprintf("%q", e.Reason), e.Reason != "")
	return text
}
