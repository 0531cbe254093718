// Package criu drives CRIU inside a cell, and reads what it writes. CRIU runs in
// the same namespaces as the function, so it saves and restores processes only.
package criu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/runtime/process/criu/shim"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// Paths in a jail, from its root.
const (
	// Images is the folder of a checkpoint.
	Images = "run/images"

	shimPath  = "run/shim.so"
	factsPath = "run/criu.kdat"
	logName   = "criu.log"
)

// A Tool is a CRIU that works on this machine.
type Tool struct {
	path  string
	shim  []byte // nil if it is not needed
	facts []byte // what CRIU has found out about the kernel, which takes it 35 ms
}

// Find looks for CRIU and tries it. An error says what the machine lacks.
func Find(ctx context.Context) (*Tool, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("runtime: process needs root, and this node does not run as root; start it as root, or use runtime: wasm")
	}
	places := []string{"/usr/local/sbin/criu", "/usr/local/bin/criu", "/usr/sbin/criu", "/usr/bin/criu"}
	at := slices.IndexFunc(places, func(p string) bool { _, err := os.Stat(p); return err == nil })
	if at < 0 {
		return nil, errors.New("runtime: process needs CRIU, and this node has none; install it (apt-get install criu), or use runtime: wasm")
	}
	t := &Tool{path: places[at]}
	plain := t.check(ctx)
	if plain == nil {
		return t, nil
	}
	var err error
	if t.shim, err = shim.Build(ctx); err != nil {
		return nil, fmt.Errorf("`criu check` fails (%w), and the shim for new kernels cannot be built (%w); install gcc, or CRIU 4.2 or later", plain, err)
	}
	if err := t.check(ctx); err != nil {
		return nil, fmt.Errorf("`criu check` fails: %w; run the node with all of root's capabilities, outside a container, on a kernel with CONFIG_CHECKPOINT_RESTORE", err)
	}
	return t, nil
}

// Shimmed reports whether CRIU needs the shim here.
func (t *Tool) Shimmed() bool { return t.shim != nil }

func (t *Tool) check(ctx context.Context) error {
	j, err := t.NewJail()
	if err != nil {
		return err
	}
	defer j.Close()
	if err := errors.Join(j.Root.Mkdir("app", 0o755), j.AddTerminals()); err != nil {
		return err
	}
	var said strings.Builder
	cell, err := j.Open(&said, jail.Files{})
	if err != nil {
		return err
	}
	order := t.order("check")
	order.MemoryLimit = 1 << 20
	_, err = cell.Run(ctx, order)
	if cell.Close(); err != nil {
		return explain(err, said.String())
	}
	t.facts, _ = j.Root.ReadFile(factsPath) // a later CRIU keeps them elsewhere, once for each jail
	return nil
}

// NewJail returns a jail in which CRIU can run.
func (t *Tool) NewJail() (*jail.Jail, error) {
	j, err := jail.New()
	if err != nil {
		return nil, err
	}
	for name, content := range map[string][]byte{shimPath: t.shim, factsPath: t.facts, warden.AnchorPath: {}} {
		if content != nil {
			err = errors.Join(err, j.Root.WriteFile(name, content, 0o600))
		}
	}
	if err != nil {
		j.Close()
		return nil, err
	}
	return j, nil
}

func (t *Tool) order(args ...string) warden.Order {
	order := warden.Order{Argv: append([]string{t.path, "--no-default-config"}, args...), Env: []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin"}}
	if t.shim != nil {
		order.Env = append(order.Env, "LD_PRELOAD=/"+shimPath)
	}
	return order
}

// imageOrder is an order that works on the checkpoint, and logs in work.
func (t *Tool) imageOrder(action, images, work string, args ...string) warden.Order {
	return t.order(append([]string{
		action, "--images-dir", "/" + images, "--work-dir", "/" + work, "--log-file", logName, "-v1",
		"--manage-cgroups=ignore", "--file-locks", "--tcp-close",
	}, args...)...)
}

// run adds what CRIU has logged to an error.
func run(ctx context.Context, j *jail.Jail, cell *jail.Cell, order warden.Order, work string) error {
	_, err := cell.Run(ctx, order)
	if err == nil {
		return nil
	}
	var text []byte
	if log, openErr := j.Root.Open(path.Join(work, logName)); openErr == nil {
		defer log.Close()
		text, _ = io.ReadAll(io.LimitReader(log, 1<<20))
	}
	return explain(err, string(text))
}

var (
	errorLine = regexp.MustCompile(`Error \([^)]*\): (.*)`)
	// CRIU carries on without more descriptors, iptables or tunnels.
	harmless = regexp.MustCompile(`RLIMIT_NOFILE for self|^exited, status=|^tun: `)
)

// explain picks the first complaints from CRIU's log. The later ones follow from them.
func explain(err error, log string) error {
	var complaints []string
	for _, match := range errorLine.FindAllStringSubmatch(log, -1) {
		if !harmless.MatchString(match[1]) && len(complaints) < 2 {
			complaints = append(complaints, match[1])
		}
	}
	if len(complaints) == 0 {
		return err
	}
	return fmt.Errorf("%w: %s", err, strings.Join(complaints, "; "))
}
