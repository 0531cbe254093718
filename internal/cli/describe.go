package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
)

// A summary is one function, as the whole fleet sees it.
type summary struct {
	Name        string            `json:"name"`
	Snapshot    string            `json:"snapshot"`
	MemoryBytes int64             `json:"memory_bytes"`
	WireBytes   int64             `json:"wire_bytes"`
	StoredOn    []string          `json:"stored_on"`
	Ready       int               `json:"ready"`
	Starting    int               `json:"starting"`
	ByNode      map[string]int    `json:"instances_by_node"`
	Readiness   json.RawMessage   `json:"readiness"` // as in status
	Requests    requestCounts     `json:"requests"`
	URLs        []string          `json:"urls"`               // one in each site, at a node that answers
	Manifest    manifest.Function `json:"manifest"`           // with the values in force
	Declared    map[string]int32  `json:"declared,omitempty"` // the manifest's own, where `forktree set` has replaced them
	Minted      int32             `json:"minted"`             // rights to run an instance; above the quota until a lowered one holds

	readiness, lowering string
}

// requestCounts run from each node's start.
type requestCounts struct {
	Answered uint64 `json:"answered"`
	Refused  uint64 `json:"refused"`
	Failed   uint64 `json:"failed"`
}

func summarize(status *apiv1.StatusResponse, fn *apiv1.Function) (summary, error) {
	s := summary{
		Name: fn.Name, Snapshot: fn.Snapshot, MemoryBytes: memoryOf(fn), WireBytes: fn.WireBytes,
		StoredOn: fn.StoredOn, ByNode: map[string]int{}, Declared: fn.Declared, Minted: fn.Minted, lowering: describeLowering(fn),
	}
	answers := map[string]bool{}
	for _, node := range status.Nodes {
		answers[node.Name] = true
		counts := node.Functions[fn.Name]
		s.Requests.Answered += counts.GetAnswered()
		s.Requests.Refused += counts.GetRefused()
		s.Requests.Failed += counts.GetFailed()
		for _, instance := range node.Instances {
			if instance.Function != fn.Name {
				continue
			}
			if s.ByNode[node.Name]++; instance.Ready {
				s.Ready++
			} else {
				s.Starting++
			}
		}
	}
	for _, r := range status.Readiness {
		if r.Function == fn.Name {
			text, err := protoJSON.Marshal(r)
			if err != nil {
				return s, err
			}
			s.Readiness, s.readiness = text, r.Text
		}
	}
	if err := json.Unmarshal(fn.ManifestJson, &s.Manifest); err != nil {
		return s, err
	}
	listed := map[string]bool{}
	for _, member := range status.Members {
		if answers[member.Name] && !listed[member.Site] && !s.Manifest.Private {
			listed[member.Site] = true
			s.URLs = append(s.URLs, member.GatewayUrl+"/function/"+fn.Name+"/")
		}
	}
	return s, nil
}

func fetchSummaries(cmd *cobra.Command) ([]summary, error) {
	cluster, err := clusterClient()
	if err != nil {
		return nil, err
	}
	status, err := cluster.Status(cmd.Context())
	if err != nil {
		return nil, err
	}
	warnUnreachable(cmd, status.Unreachable)
	warnOutOfDate(cmd, status.CatalogError)
	summaries := make([]summary, len(status.Functions))
	for i, fn := range status.Functions {
		if summaries[i], err = summarize(status, fn); err != nil {
			return nil, err
		}
	}
	return summaries, nil
}

func listCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the deployed functions",
		Example: `  forktree list
  forktree list --json | jq -r '.functions[].name'`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		summaries, err := fetchSummaries(cmd)
		if err != nil {
			return err
		}
		if *asJSON || len(summaries) == 0 {
			return printResult(cmd, *asJSON, map[string]any{"functions": summaries}, "No function is deployed. `forktree new` starts one.")
		}
		return printList(cmd.OutOrStdout(), summaries)
	}
	return cmd
}

// printList has a column of host names only if some function has one.
func printList(w io.Writer, summaries []summary) error {
	table, heading := newTable(w), "FUNCTION\tRUNTIME\tSNAPSHOT\tMEMORY\tREADY\tQUOTA\tURL"
	withHosts := slices.ContainsFunc(summaries, func(s summary) bool { return len(s.Manifest.Hosts) > 0 })
	if withHosts {
		heading += "\tHOSTS"
	}
	fmt.Fprintln(table, heading)
	for _, s := range summaries {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s", s.Name, s.Manifest.Runtime, shortID(s.Snapshot),
			megabytes(s.MemoryBytes), s.Ready, s.Manifest.Quota, firstOf(s.URLs, 1))
		if withHosts {
			fmt.Fprint(table, "\t", firstOf(s.Manifest.Hosts, 3))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func describeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "describe FUNCTION",
		Short: "Show a function's addresses, instances and settings",
		Example: `  forktree describe checkout
  curl "$(forktree describe checkout --json | jq -r '.urls[0]')"`,
		Args: cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		summaries, err := fetchSummaries(cmd)
		if err != nil {
			return err
		}
		at := slices.IndexFunc(summaries, func(s summary) bool { return s.Name == args[0] })
		if at < 0 {
			return noSuchFunction(args[0])
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), summaries[at])
		}
		return summaries[at].print(cmd.OutOrStdout())
	}
	return cmd
}

func noSuchFunction(name string) error {
	return fmt.Errorf("no function is named %q; `forktree list` shows those that are, and `forktree deploy` adds one", name)
}

func (s summary) print(w io.Writer) error {
	table, fn := newTable(w), s.Manifest
	row := func(title, format string, args ...any) {
		if text := fmt.Sprintf(format, args...); text != "" {
			fmt.Fprintf(table, "%s:\t%s\n", title, text)
		}
	}
	row("Name", "%s", s.Name)
	row("URLs", "%s", firstOf(s.URLs, 3))
	if fn.Private {
		row("Private", "only functions that list it under calls reach it, at http://%s%s/", fn.Name, abi.CallSuffix)
	}
	row("Hosts", "%s", strings.Join(fn.Hosts, ", "))
	row("Cloned", "%s", describeCloning(fn))
	row("Snapshot", "%s (%s), %s of memory, %s on the wire, stored on %s", shortID(s.Snapshot), fn.Runtime,
		megabytes(s.MemoryBytes), megabytes(s.WireBytes), strings.Join(s.StoredOn, " and "))
	row("Image", "%s", fn.Image)
	row("Instances", "%d ready and %d starting, on %s; %s", s.Ready, s.Starting, count(len(s.ByNode), "node"),
		describeSettings(fn, s.Declared, manifest.KeyMin, manifest.KeyQuota))
	row("Note", "%s", s.lowering)
	row("Priority", "%s", describeSetting(fn, s.Declared, manifest.KeyPriority))
	if fn.SpeaksH2C() {
		row("Protocol", "%s", manifest.ProtocolH2C)
	} else if fn.Runtime == manifest.RuntimeProcess {
		row("Protocol", "%s", manifest.ProtocolHTTP1)
	}
	row("If a sale opened", "%s", s.readiness)
	row("Requests", "%d answered, %d refused and %d failed since the nodes started", s.Requests.Answered, s.Requests.Refused, s.Requests.Failed)
	row("Times", "deadline %v, timeout %v, idle %v", fn.Deadline, fn.Timeout, fn.Idle)
	row("Affinity", "%s", fn.Affinity)
	row("Idempotent", "%t", fn.Idempotent)
	row("Sample", "%s %s", fn.Sample.Method, fn.Sample.Path)
	row("Environment", "%s", strings.Join(slices.Sorted(maps.Keys(fn.Env)), ", "))
	row("May call", "%s", strings.Join(fn.ReachableHosts(), ", "))
	for _, host := range slices.Sorted(maps.Keys(fn.ConnectionLimits)) {
		row("Connections", "at most %d to %s from the whole fleet", fn.ConnectionLimits[host], host)
	}
	row("Secrets", "%s", strings.Join(fn.Secrets, ", "))
	if given := strings.Join(fn.SecretsInSnapshot(), ", "); fn.Cloned() {
		row("Secrets in the snapshot", "%s", given)
	} else {
		row("Secrets at the start", "%s", given)
	}
	if len(fn.Databases) > 0 {
		row("Databases", "%s; at most %s to each from a node", strings.Join(fn.Databases, ", "), count(fn.DatabaseConnections, "connection"))
	}
	return table.Flush()
}

func describeCloning(fn manifest.Function) string {
	if !fn.Cloned() {
		return "no; each instance starts by itself"
	}
	verdict, age := "yes", "never"
	if fn.Clone.Mode == manifest.CloneImplied {
		verdict = "yes, as it was deployed before manifests had clone"
	}
	if fn.Clone.MaxAge != manifest.Never {
		age = fn.Clone.MaxAge.String()
	}
	return fmt.Sprintf("%s; max_age %s; warmup_hosts %s", verdict, age, cmp.Or(strings.Join(fn.Clone.WarmupHosts, ", "), "none"))
}

// firstOf words the start of a list that may be long.
func firstOf(items []string, most int) string {
	text := strings.Join(items[:min(len(items), most)], " ")
	if len(items) > most && most > 1 {
		text += fmt.Sprintf(" and %d more", len(items)-most)
	}
	return text
}
