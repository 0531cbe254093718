package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/artifact"
	"github.com/forktree/forktree/internal/runtime/process/oci"
)

func deployCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deploy [FOLDER]",
		Short: "Build a function, try it, and publish it",
		Long: `Build the function that FOLDER/forktree.yaml describes, and start it on a node. Its
instances are replicas, which each start themselves, unless the manifest says clone:.
What they start from, the snapshot, is synced to disk on two nodes, and then published.
If a step fails, the function stays as it was, unless the error says that the
snapshot is or may be published.

With --image, or image: in the manifest, the function is a container image: a
registry's, an OCI layout or an archive from docker save. The node pulls it with
this machine's Docker credentials. FOLDER may then be left out.

Each deploy makes a numbered revision. On every node it takes over from the old
one once it has as many instances ready. The command waits for that, and warns of
each node that is still behind after --wait, or does not answer.`,
		Example: `  forktree deploy shop
  forktree deploy shop --name staging --env LOG_LEVEL=debug --quota 8
  forktree deploy shop --traffic 10
  forktree deploy --image registry.example.com/shop:1.4
  forktree deploy shop --image ./shop.tar`,
		Args: cobra.MaximumNArgs(1),
	}
	name := cmd.Flags().String("name", "", "deploy under this name instead of the manifest's")
	image := cmd.Flags().String("image", "", "run this container image, instead of the manifest's")
	quota := cmd.Flags().Int("quota", 0, "most instances in the fleet, instead of the manifest's")
	concurrency := cmd.Flags().String("concurrency", "", "the `NUMBER` of requests that an instance takes at once, or auto, instead of the manifest's")
	clone := cmd.Flags().Bool("clone", false, "with --image and no FOLDER: as clone: true in a manifest, or with =false as clone: false")
	env := cmd.Flags().StringArrayP("env", "e", nil, "set a variable for the function, as `NAME=VALUE` (repeatable)")
	share := trafficFlag(cmd)
	wait := waitFlag(cmd)
	asJSON := jsonFlag(cmd)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, fn, err := loadFunction(args, *image)
		if err != nil {
			return err
		}
		fn.Name = cmp.Or(*name, fn.Name)
		switch {
		case !cmd.Flags().Changed("clone"):
		case len(args) > 0:
			return usagef("--clone is for an image with no manifest; write clone: in %s", manifest.FileName)
		case *clone:
			fn.Clone.Mode, fn.Min, fn.KeepsReplica = manifest.CloneOn, 0, true
		default:
			fn.Clone.Mode = manifest.CloneOff
		}
		if cmd.Flags().Changed("quota") {
			fn.Quota = *quota
		}
		if cmd.Flags().Changed("concurrency") {
			var ok bool
			if fn.Concurrency, ok = manifest.ParseConcurrency(*concurrency); !ok {
				return usagef("--concurrency takes a whole number or auto, not %q", *concurrency)
			}
		}
		if err := setEnv(&fn, *env); err != nil {
			return err
		}
		if err := fn.Validate(); err != nil {
			return usageError{err}
		}
		percent, err := share()
		if err != nil {
			return err
		}
		return deploy(cmd, dir, fn, percent, *wait, *asJSON)
	}
	return cmd
}

// loadFunction needs no manifest if there is an image and no folder.
func loadFunction(args []string, image string) (dir string, fn manifest.Function, err error) {
	if image != "" {
		if image, err = oci.Absolute(image); err != nil {
			return "", fn, err
		}
	}
	switch {
	case len(args) > 0:
		if fn, err = manifest.LoadWithImage(args[0], image); image != "" {
			fn.Build = "" // it would make another image
		}
		return manifest.Folder(args[0]), fn, err
	case image == "":
		return "", fn, usagef("name the function's folder, or an image with --image")
	}
	fn = manifest.New(oci.ShortName(image))
	fn.Runtime, fn.Image = manifest.RuntimeProcess, image
	return ".", fn, nil
}

func setEnv(fn *manifest.Function, pairs []string) error {
	for _, pair := range pairs {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return usagef("--env takes NAME=VALUE, not %q", pair)
		}
		if fn.Env == nil {
			fn.Env = map[string]string{}
		}
		fn.Env[name] = value
	}
	return nil
}

func deploy(cmd *cobra.Command, dir string, fn manifest.Function, percent *int32, wait time.Duration, asJSON bool) error {
	cluster, err := clusterClient()
	if err != nil {
		return err
	}
	// A slow build must not put this deploy after one that was given later.
	if cluster, err = cluster.Begin(cmd.Context()); err != nil {
		return fmt.Errorf("deploy %s: %w", fn.Name, err)
	}
	steps := newStepPrinter(cmd.ErrOrStderr())
	defer steps.endLine()
	if fn.Image == "" || fn.Build != "" {
		steps.print("building "+dir, 0, 0)
		steps.endLine()
	}
	built, err := artifact.BuildAloud(cmd.Context(), dir, fn, cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	published, err := cluster.DeployShare(cmd.Context(), fn, built, percent, steps.print)
	if err != nil {
		return fmt.Errorf("deploy %s: %w", fn.Name, err)
	}
	took := time.Since(steps.began)
	awaitTakeover(cmd, cluster, published, steps, wait)
	steps.endLine()
	if asJSON {
		return printJSON(cmd.OutOrStdout(), published)
	}
	size := megabytes(published.WireBytes) + " on the wire"
	if fn.Cloned() {
		size = megabytes(published.MemoryBytes) + " of memory, " + size
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Published %s as snapshot %s in %.1f s: %s, stored on %s.\n%s\n%s\n",
		published.Name, shortID(published.Snapshot), took.Seconds(), size, strings.Join(published.StoredOn, " and "),
		describeStart(specOf(published)), describeLanes(fn, specOf(published)))
	fmt.Fprint(cmd.OutOrStdout(), describePermits(specOf(published)))
	printShare(cmd, published, false)
	return nil
}

// A stepPrinter gives each step a line. On a terminal the line shows how far
// the step has come.
type stepPrinter struct {
	w      io.Writer
	redraw bool
	began  time.Time
	step   string    // on the line that has not been ended
	shown  time.Time // when a line was last begun
}

// logPeriod is how often a long step says how far it has come, where lines cannot be redrawn.
const logPeriod = 2 * time.Second

func newStepPrinter(w io.Writer) *stepPrinter {
	return &stepPrinter{w: w, redraw: isTerminal(w), began: time.Now()}
}

func (p *stepPrinter) print(step string, done, total int64) {
	if step != p.step {
		p.endLine()
		p.step, p.shown = step, time.Now()
		fmt.Fprintf(p.w, "%5.1f s  %s", time.Since(p.began).Seconds(), step)
		if !p.redraw {
			fmt.Fprintln(p.w)
		}
	}
	if p.redraw && total > 0 {
		fmt.Fprintf(p.w, " %3d%%\b\b\b\b\b", 100*done/total)
	} else if total > 0 && time.Since(p.shown) > logPeriod {
		p.shown = time.Now()
		fmt.Fprintf(p.w, "%5.1f s  %s: %d%%\n", time.Since(p.began).Seconds(), step, 100*done/total)
	}
}

func (p *stepPrinter) endLine() {
	if p.redraw && p.step != "" {
		fmt.Fprintln(p.w, "     ") // covers the percentage
	}
	p.step = ""
}
