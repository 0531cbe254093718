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

	preloadPath = "run/preload-%d.so"
	factsPath   = "run/criu.kdat"
	logName     = "criu.log"
)

// A Tool is a CRIU that works on this machine.
type Tool struct {
	path    string
	version Version
	preload [][]byte // libraries to load into it
	shimmed bool
	facts   []byte // what CRIU has found out about the kernel, which takes it 35 ms
}

// Find looks for CRIU and tries it. An error says what the machine lacks.
func Find(ctx context.Context) (*Tool, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("runtime: process needs root, and this node does not run as root; start it as root, or use runtime: wasm")
	}
	path, err := locate()
	if err != nil {
		return nil, err
	}
	t := &Tool{path: path}
	if t.version, err = versionOf(ctx, path); err != nil {
		return nil, err
	}
	if err := t.prove(ctx); err != nil {
		return nil, err
	}
	return t, nil
}

func locate() (string, error) {
	for _, path := range []string{"/usr/local/sbin/criu", "/usr/local/bin/criu", "/usr/sbin/criu", "/usr/bin/criu"} {
		if _, err := os.Stat(path); err == nil {
			return path, nil
		}
	}
	return "", errors.New("cloning a server needs CRIU, and this node has none; install it (apt-get install criu), or run replicas")
}

// prove tries CRIU as it is, and then with the shim.
func (t *Tool) prove(ctx context.Context) error {
	const fails = "this node's CRIU cannot clone forktree's own test server, whatever the function"
	plain := t.try(ctx)
	if plain == nil {
		return nil
	}
	library, err := shim.Build(ctx)
	if err != nil {
		return fmt.Errorf("%s (%w), and the shim that would help it cannot be built (%w); install gcc", fails, plain, err)
	}
	t.preload, t.shimmed = slices.Insert(t.preload, 0, library), true
	if err := t.try(ctx); err != nil {
		return fmt.Errorf("%s: %w; run the node with root's capabilities (in a container, those of docs/kubernetes.md), on a kernel with "+
			"CONFIG_CHECKPOINT_RESTORE, CONFIG_USERFAULTFD and CONFIG_SECCOMP_FILTER, or install a later CRIU", fails, err)
	}
	return nil
}

// Shimmed reports whether CRIU needs the shim here.
func (t *Tool) Shimmed() bool { return t.shimmed }

// NewJail returns a jail in which CRIU can run.
func (t *Tool) NewJail() (*jail.Jail, error) {
	j, err := jail.New()
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{factsPath: t.facts, warden.AnchorPath: {}}
	for i, library := range t.preload {
		files[fmt.Sprintf(preloadPath, i)] = library
	}
	for name, content := range files {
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
	preload := "LD_PRELOAD="
	for i := range t.preload {
		preload += fmt.Sprintf(" /"+preloadPath, i)
	}
	return warden.Order{Argv: append([]string{t.path, "--no-default-config"}, args...), Env: []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin", preload}}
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
	// CRIU carries on without more descriptors, iptables or tunnels, and without
	// suspending a server's seccomp filter, which it may not do under the pager's (see checkFilters).
	harmless = regexp.MustCompile(`RLIMIT_NOFILE for self|^exited, status=|^tun: |suspend.*seccomp`)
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
