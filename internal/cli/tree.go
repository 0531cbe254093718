package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func treeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tree FUNCTION",
		Short: "Show a function's instances, and which node each was forked from",
		Long: `Show the fork tree. Each line is a node, under the parent that sent it most of
its image. --json lists every instance and every image.`,
		Example: `  forktree tree checkout
  forktree tree checkout --json | jq -r '.instances[].mode' | sort | uniq -c`,
		Args: cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		tree, err := cluster.Tree(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		warnUnreachable(cmd, tree.Unreachable)
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), tree)
		}
		printTree(cmd.OutOrStdout(), args[0], tree)
		return nil
	})
	return cmd
}

// A holder is one node's part in the tree of one snapshot.
type holder struct {
	node, parent string
	image        *apiv1.Image // nil if the node has none any more
	instances    []*apiv1.Instance
}

// A forest holds one snapshot's holders, by node.
type forest map[string]*holder

func (f forest) holder(node string) *holder {
	if f[node] == nil {
		f[node] = &holder{node: node}
	}
	return f[node]
}

// forests sorts a tree out by snapshot.
func forests(tree *apiv1.TreeResponse) map[string]forest {
	all := map[string]forest{}
	link := func(snapshot, node, parent string) *holder {
		if all[snapshot] == nil {
			all[snapshot] = forest{}
		}
		h := all[snapshot].holder(node)
		if h.parent == "" && parent != "" && parent != node {
			h.parent = all[snapshot].holder(parent).node
		}
		return h
	}
	for _, image := range tree.Images {
		link(image.Snapshot, image.Node, image.Source).image = image
	}
	for _, instance := range tree.Instances {
		h := link(instance.Snapshot, instance.Node, instance.ParentNode)
		h.instances = append(h.instances, instance)
	}
	return all
}

func printTree(w io.Writer, function string, tree *apiv1.TreeResponse) {
	all := forests(tree)
	if len(all) == 0 {
		fmt.Fprintf(w, "%s has no instances. A request or `forktree scale %[1]s N` starts some.\n", function)
	}
	for _, snapshot := range slices.Sorted(maps.Keys(all)) {
		instances := 0
		for _, h := range all[snapshot] {
			instances += len(h.instances)
		}
		fmt.Fprintf(w, "%s, snapshot %s: %s\n", function, shortID(snapshot), count(instances, "instance"))
		all[snapshot].print(w)
	}
}

func (f forest) print(w io.Writer) {
	children := map[string][]*holder{}
	nodes := slices.Sorted(maps.Keys(f))
	for _, node := range nodes {
		children[f[node].parent] = append(children[f[node].parent], f[node])
	}
	table := newTable(w)
	defer table.Flush()
	printed := map[string]bool{}
	var walk func(h *holder, lead, indent string)
	walk = func(h *holder, lead, indent string) {
		printed[h.node] = true
		fmt.Fprintf(table, "%s%s\t%s\t%s\n", lead, h.node, h.describeImage(), h.describeInstances())
		below := slices.DeleteFunc(children[h.node], func(child *holder) bool { return printed[child.node] })
		for i, child := range below {
			if i < len(below)-1 {
				walk(child, indent+"├─ ", indent+"│  ")
			} else {
				walk(child, indent+"└─ ", indent+"   ")
			}
		}
	}
	for _, root := range children[""] {
		walk(root, "", "")
	}
	// Nodes that fed each other different stripes form a ring with no root.
	for _, node := range nodes {
		if !printed[node] {
			walk(f[node], "", "")
		}
	}
}

func (h *holder) describeImage() string {
	if h.image == nil {
		return "no image in memory"
	}
	text := "full fork"
	if h.parent == "" {
		text = "from its disk"
	} else if h.image.Standby {
		text = "standby copy"
	} else if h.image.Lazy {
		text = "lazy fork"
	}
	if !h.image.Whole {
		text += fmt.Sprintf(", %d%% here", 100*h.image.ChunksHere/max(h.image.Chunks, 1))
	}
	return text
}

func (h *holder) describeInstances() string {
	kinds := map[string]int{}
	for _, instance := range h.instances {
		if instance.Ready {
			kinds[instance.Mode]++
		} else {
			kinds["starting"]++
		}
	}
	var parts []string
	for _, kind := range []string{event.ModeFull, event.ModeLazy, event.ModeLocal, event.ModeCold, "starting"} {
		if kinds[kind] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", kinds[kind], kind))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "no instances")
}
