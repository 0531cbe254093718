package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/telemetry/requestlog"
	"github.com/forktree/forktree/internal/telemetry/score"
)

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report FUNCTION",
		Short: "Say what a function's real requests have lost, and why",
		Long: `Say how many of a function's requests were lost, what ran out and what to
change, as "rehearse" does. A request is lost if it was refused, failed, got a
5xx or a 429, or was answered after the deadline. Nodes keep a week. The report
names those whose part it lacks.`,
		Example: `  forktree report checkout --since 1h
  forktree report checkout --since 2027-03-05T10:00:00Z --until 2027-03-05T10:15:00Z --json`,
		Args: cobra.ExactArgs(1),
	}
	since := cmd.Flags().String("since", "1h", "how long ago it begins, or a `time` such as 2027-03-05T10:00:00Z")
	until := cmd.Flags().String("until", "0s", "how long ago it ends, or a `time`")
	// This shows a rehearsal as the nodes recorded it. It is off so that a rehearsal's losses do not pass for buyers'.
	// Use it to try the report before a sale. See journal/decisions/reports.md.
	rehearsals := cmd.Flags().Bool("rehearsals", false, "count the requests of rehearsals too")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		from, badSince := parsePast("--since", *since)
		to, badUntil := parsePast("--until", *until)
		if err := cmp.Or(badSince, badUntil); err != nil {
			return usageError{err}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		response, err := cluster.Report(cmd.Context(), &apiv1.ReportRequest{Function: args[0], Since: from, Until: to, Rehearsals: *rehearsals})
		if err != nil {
			return err
		}
		var report losses.Report
		if err := json.Unmarshal(response.ReportJson, &report); err != nil {
			return err
		}
		return printResult(cmd, *asJSON, report, "%s", strings.TrimSuffix(report.Text(), "\n"))
	}
	return cmd
}

func parsePast(flag, text string) (*apiv1.PastTime, error) {
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return &apiv1.PastTime{Ago: durationpb.New(ago)}, nil
	}
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return &apiv1.PastTime{At: timestamppb.New(at)}, nil
	}
	return nil, fmt.Errorf("%s is a duration such as 90m or 48h, or a time such as 2027-03-05T10:00:00Z, and not %.40q", flag, text)
}

// A foundRequest is what `forktree request` prints: the request's last entry, and what ran out.
type foundRequest struct {
	ID   string `json:"id"`
	Node string `json:"node"`
	requestlog.Entry
	WaitMS    float64         `json:"wait_ms"`
	HandlerMS float64         `json:"handler_ms"`
	Cause     string          `json:"cause"` // what ran out, or else the platform's code, or else the status
	Finding   *losses.Finding `json:"finding,omitempty"`
}

func requestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request ID",
		Short: "Say what became of a request, by the id on its error",
		Long: `Say what became of a request that was refused, failed, was late or got a status
of 400 or more. Its id is in the header Forktree-Request-Id, and in the body of
the platform's own errors. Good answers are not logged.`,
		Example: "  forktree request 5c0ffee15bad5eed-1234",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id := strings.TrimSpace(args[0])
		if _, _, err := requestlog.ParseID(id); err != nil {
			return usageError{err}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		response, err := cluster.FindRequest(cmd.Context(), id)
		if err != nil {
			return err
		}
		warnUnreachable(cmd, response.Unreachable)
		found, err := readFound(id, response)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), found)
		}
		return found.write(cmd.OutOrStdout())
	}
	return cmd
}

func readFound(id string, response *apiv1.FindRequestResponse) (found foundRequest, err error) {
	if response.Node == "" {
		return found, errors.New("no node that answers has that id in its log. The node that gave it out may be gone")
	} else if len(response.EntriesJson) == 0 {
		return found, fmt.Errorf("%s gave out such ids, but has no entry that this token may see. "+
			"The request got a good answer, is still under way, or has left the log", response.Node)
	}
	var entries []requestlog.Entry
	if err := json.Unmarshal(response.EntriesJson, &entries); err != nil || len(entries) == 0 {
		return found, fmt.Errorf("the answer cannot be read (%v)", err)
	}
	e := entries[len(entries)-1]
	found = foundRequest{ID: id, Node: response.Node, Entry: e, WaitMS: score.Millis(e.Took - e.Ran), HandlerMS: score.Millis(e.Ran)}
	found.Cause = cmp.Or(e.Code, fmt.Sprint("status ", e.Status))
	if len(response.FindingJson) > 0 {
		if err = json.Unmarshal(response.FindingJson, &found.Finding); err == nil {
			found.Cause = string(found.Finding.Cause)
		}
	}
	return found, err
}

func (f foundRequest) write(w io.Writer) error {
	table := newTable(w)
	row := func(name, format string, args ...any) { fmt.Fprintf(table, name+"\t"+format+"\n", args...) }
	row("Request", "%s, which entered at %s", f.ID, f.Node)
	if f.Rehearsed {
		row("", "It was a rehearsal's.")
	}
	if f.Function != "" {
		row("Function", "%s", f.Function)
	}
	row("Ended", "%s", f.Time.Local().Format("2006-01-02 15:04:05.000 MST"))
	row("Outcome", "%s: %d %s", f.Outcome, f.Status, cmp.Or(f.Code, http.StatusText(f.Status)+", from the function"))
	if f.Code != "" && f.MayHaveRun {
		row("", "%s The function may have run.", f.Detail)
	} else if f.Code != "" {
		row("", "%s The function did not run.", f.Detail)
	}
	if f.Instance != "" {
		row("Instance", "%s, of revision %d", f.Instance, f.Revision)
	}
	switch {
	case f.Ran > 0 || !f.MayHaveRun && f.Took > 0:
		row("Time", "%g ms waiting for an instance, %g ms in the handler", f.WaitMS, f.HandlerMS)
	case f.Took > 0:
		row("Time", "%g ms, of which the handler's part is not known", f.WaitMS)
	}
	if f.Finding != nil {
		row("Ran out", "%s", f.Finding.Title)
		row("", "%s", f.Finding.Evidence)
		row("", "%s", f.Finding.Advice)
	}
	return table.Flush()
}
