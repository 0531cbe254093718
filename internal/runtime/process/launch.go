package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// This file starts a server's command. A replica and the parent of clones both begin here.

// warmupVariable names a file that exists until an instance has had its before_checkpoint hook.
const warmupVariable = "FORKTREE_WARMUP"

// prepareParent fills a jail for the parent of clones, and returns the order that starts it.
// The container is nil unless the function has an image. The caller closes it, also after an error.
func prepareParent(j *jail.Jail, fn manifest.Function, artifact runtime.Artifact, given startSecrets) (c *container, order warden.Order, err error) {
	if fn.Image != "" {
		if c, err = openBundle(sectionOf(artifact), warden.AccountOf(fn.Name)); err != nil {
			return nil, order, err
		}
	}
	env := environment(fn, c, given, warden.Hostname)
	err = errors.Join(installFolder(j.Root, fn, sectionOf(artifact)), j.NameUser(c.accountOr(fn)), forCloning(j.Root, fn, env))
	if err != nil {
		return c, order, err
	}
	if _, err := newSecretFiles(j.Root, given); err != nil {
		return c, order, err
	}
	if c != nil {
		err = c.serve(j, addedPaths, c.recordParent)
	}
	return c, serverOrder(fn, c, env), err
}

// installFolder makes /app, which stays empty if the function has an image.
func installFolder(root *os.Root, fn manifest.Function, artifact io.Reader) error {
	if err := errors.Join(root.Mkdir(appPath, 0o755), root.Chmod(appPath, 0o755)); err != nil || fn.Image != "" {
		return err
	}
	app, err := root.OpenRoot(appPath)
	if err != nil {
		return err
	}
	defer app.Close()
	if err := archive.Unpack(artifact, app, -1); err != nil {
		return fmt.Errorf("the function's folder is not a sound archive: %w", err)
	}
	return nil
}

// environment returns the variables that any server gets. c may be nil.
func environment(fn manifest.Function, c *container, given startSecrets, hostname string) map[string]string {
	env := map[string]string{
		"PATH": "/usr/local/bin:/usr/bin:/bin", "HOME": "/tmp", "LANG": "C.UTF-8", "PORT": fmt.Sprint(fn.Port), "HOSTNAME": hostname,
		// gunicorn and uvicorn believe X-Forwarded-For and -Proto only from these.
		"FORWARDED_ALLOW_IPS": "127.0.0.1,::1," + jail.Peer.String(),
	}
	if c != nil {
		c.setDefaults(env)
	}
	maps.Copy(env, fn.Env)
	for variable, value := range given.Env {
		env[variable] = string(value)
	}
	// These two would size their heaps by the machine, since they do not see their cgroup.
	prepend(env, "JAVA_TOOL_OPTIONS", fmt.Sprintf("-XX:MaxRAM=%d -XX:MaxRAMPercentage=70.0", fn.MemoryLimitBytes), " ")
	prepend(env, "NODE_OPTIONS", nodeOptions(fn.MemoryLimitBytes), " ")
	env[reseed.HeapVariable] = fmt.Sprint(fn.MemoryLimitBytes >> 20)
	return env
}

// forCloning adds the files and variables that only the parent of clones needs.
func forCloning(root *os.Root, fn manifest.Function, env map[string]string) error {
	env[warmupVariable] = "/" + warmupPath
	prepend(env, "GODEBUG", "multipathtcp=0", ",") // CRIU cannot save Go's multipath sockets
	prepend(env, "JAVA_TOOL_OPTIONS", parentJVMOptions+collectorThreads(fn.MemoryLimitBytes), " ")
	prepend(env, "RUBYOPT", reseed.RubyPeer(reseed.Dir), " ")
	return errors.Join(
		writeForAll(root, hostsPath, egress.HostsFile(egress.Routes(fn.ReachableHosts()))), writeForAll(root, warmupPath, nil),
		reseed.Install(root, env),
	)
}

// prepend puts settings before those that a variable has, which thereby win.
func prepend(env map[string]string, variable, settings, separator string) {
	env[variable] = strings.TrimSuffix(settings+separator+env[variable], separator)
}

// writeForAll makes a file that anybody can read, whatever the node's umask.
func writeForAll(root *os.Root, name string, content []byte) error {
	return errors.Join(root.WriteFile(name, content, 0o644), root.Chmod(name, 0o644))
}

// serverOrder returns the order that starts the function's command. c may be nil.
func serverOrder(fn manifest.Function, c *container, env map[string]string) warden.Order {
	order := warden.Order{Argv: fn.Command, Server: true, Account: c.accountOr(fn), MemoryLimit: fn.MemoryLimitBytes, MoreFiles: requestsFiles(fn)}
	for _, name := range slices.Sorted(maps.Keys(env)) {
		order.Env = append(order.Env, name+"="+env[name])
	}
	if c != nil {
		c.complete(&order)
	}
	return order
}

// requestsFiles let each request that the node may give a server have its own connection, and the four that it may open to a host.
func requestsFiles(fn manifest.Function) uint64 {
	const perRequest = 5
	streams := cmp.Or(fn.Streams, new(manifest.MaxStreams))
	return uint64(perRequest * (*streams + fn.Lanes()))
}

// A launched server is one that has said that it is ready.
type launched struct {
	pid  int           // of its first process, inside the cell
	took time.Duration // from the order until then
	// endedAtOnce comes with an error instead: the server ended by itself, within refusalTime of its start.
	endedAtOnce bool
}

// launch starts the server in the instance's open cell, and waits until it is ready. That
// ends with ctx or warmup_timeout. After an error no process is left.
func (in *instance) launch(ctx context.Context, order warden.Order) (launched, error) {
	late := fmt.Errorf("it had not finished after %v; check that the server answers GET %s on 127.0.0.1:%d, "+
		"or raise warmup_timeout in the manifest", in.fn.WarmupTimeout, in.fn.ReadyPath(), in.fn.Port)
	ctx, cancel := context.WithTimeoutCause(ctx, in.fn.WarmupTimeout, late)
	defer cancel()
	began := time.Now()
	pid, err := in.cell.Run(ctx, order)
	started := time.Now()
	if err == nil {
		err = in.awaitFirstReady(ctx)
	}
	if err != nil {
		l := launched{endedAtOnce: ctx.Err() == nil && time.Since(started) < refusalTime}
		return l, in.postMortem("starting the server", err)
	}
	return launched{pid: pid, took: time.Since(began)}, nil
}

// awaitFirstReady dismisses the instance if ctx ends first.
func (in *instance) awaitFirstReady(ctx context.Context) error {
	stop := context.AfterFunc(ctx, func() { in.dismiss(context.Cause(ctx)) })
	defer stop()
	status, unready := 0, in.followUnreadiness(ctx)
	var doubtAt time.Time
	for in.cell.Err() == nil {
		last, connected := in.askReady()
		status = cmp.Or(last.Status, status)
		if last.Status == http.StatusUnsupportedMediaType && in.client.h2c && !in.fn.MeansReady(last.Status) {
			return errWantsGRPC
		}
		if status != 0 || !connected || doubtAt.IsZero() {
			doubtAt = time.Now().Add(mismatchPeriod)
		} else if time.Now().After(doubtAt) {
			if err := in.wrongProtocol(); err != nil {
				return err
			}
			doubtAt = time.Time{}
		}
		if in.fn.MeansReady(status) {
			if stop() {
				return nil
			}
			return context.Cause(ctx)
		}
		if err := unready.pause(last); err != nil {
			return in.withLastAnswer(err, status)
		}
	}
	return in.withLastAnswer(cmp.Or(context.Cause(ctx), in.cell.Err()), status)
}

// withLastAnswer adds to why a server did not become ready what it last said, unless that is 0.
func (in *instance) withLastAnswer(err error, status int) error {
	if status == 0 {
		return err
	}
	return fmt.Errorf("%w. Its last answer was %d, to \"Host: %s\"; a Host among the sample's headers replaces that. "+
		"Requests come from %v, and not from loopback", err, status, in.fn.ProbeHost(), jail.Peer)
}

// startCost weighs a server that has just been launched, or has answered its samples since.
func (in *instance) startCost(ctx context.Context, l launched) (runtime.StartCost, error) {
	in.ordering.Lock()
	defer in.ordering.Unlock()
	used, err := in.cell.Measure(ctx)
	return runtime.StartCost{Time: l.took, Bytes: used.Bytes()}, err
}
