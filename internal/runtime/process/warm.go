package process

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/image/memfile"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/output"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/snapshot"
)

const (
	readyPeriod = 10 * time.Millisecond
	// warmupPath is a file that only the parent has.
	warmupPath = "etc/forktree-warmup"
)

// A warmup turns a function into a snapshot's contents.
type warmup struct {
	runtime  *processRuntime
	fn       manifest.Function
	artifact []byte
	progress func(string)

	secrets  map[string][]byte // all of the function's, by name
	given    startSecrets      // to the parent
	redactor output.Redactor

	code   bytes.Buffer
	memory *os.File
	state  []byte

	container *container // nil unless the function has an image

	whole chan struct{} // closed once trial clones may have all the memory
	mu    sync.Mutex    // guards hot
	hot   []int64
}

func (r *processRuntime) Warm(ctx context.Context, fn manifest.Function, artifact []byte, progress func(string)) (snapshot.Contents, io.Closer, error) {
	if progress == nil {
		progress = func(string) {}
	}
	if err := fn.Validate(); err != nil {
		return snapshot.Contents{}, nil, err
	}
	memory, err := memfile.New("forktree-warmup", 0)
	if err != nil {
		return snapshot.Contents{}, nil, err
	}
	w := &warmup{runtime: r, fn: fn, artifact: artifact, memory: memory, whole: make(chan struct{})}
	w.progress = func(step string) { progress(w.redactor.Redact(step)) }
	err = w.run(ctx)
	size, seekErr := w.memory.Seek(0, io.SeekEnd)
	if err := cmp.Or(err, seekErr); err != nil {
		w.Close()
		return snapshot.Contents{}, nil, w.redactor.RedactError(err)
	}
	contents := snapshot.Contents{
		Runtime: manifest.RuntimeProcess, State: w.state, Hot: w.takeHot(),
		Code: io.NewSectionReader(bytes.NewReader(w.code.Bytes()), 0, int64(w.code.Len())), Memory: io.NewSectionReader(w.memory, 0, size),
	}
	if w.container != nil {
		w.container.addTo(&contents)
	}
	return contents, w, nil
}

func (w *warmup) run(ctx context.Context) error {
	if err := w.readSecrets(); err != nil {
		return err
	}
	parent, err := w.captureSurely(ctx)
	if err != nil {
		return preflight.Join(preflight.CheckWarmupHosts(w.fn, parent.called.calls()), parent.findings, err)
	}
	w.warnAll(parentWarnings(w.fn, parent))
	return w.examine(ctx, parent)
}

// Close frees the snapshot's contents.
func (w *warmup) Close() error {
	w.container.close()
	return w.memory.Close()
}

// account is the function's own, unless its image names a user other than root.
func (w *warmup) account() warden.Account {
	if w.container != nil {
		return w.container.account
	}
	return warden.AccountOf(w.fn.Name)
}

func (w *warmup) install(j *jail.Jail, artifact []byte) error {
	err := errors.Join(j.NameUser(w.account()), j.Root.Mkdir(appPath, 0o755), j.Root.Chmod(appPath, 0o755),
		j.Root.WriteFile(hostsPath, egress.HostsFile(egress.Routes(w.fn.AllowHosts)), 0o644), j.Root.Chmod(hostsPath, 0o644),
		j.Root.WriteFile(warmupPath, nil, 0o644))
	if err != nil || w.container != nil {
		return err
	}
	app, err := j.Root.OpenRoot(appPath)
	if err != nil {
		return err
	}
	defer app.Close()
	if err := archive.Unpack(bytes.NewReader(artifact), app, -1); err != nil {
		return fmt.Errorf("the function's folder is not a sound archive: %w", err)
	}
	return nil
}

// environment also installs the agents that it names.
func (w *warmup) environment(j *jail.Jail) (pairs []string, err error) {
	env := map[string]string{
		"PATH": "/usr/local/bin:/usr/bin:/bin", "HOME": "/tmp", "LANG": "C.UTF-8", "PORT": fmt.Sprint(w.fn.Port), "FORKTREE_WARMUP": "/" + warmupPath,
		"GODEBUG": "multipathtcp=0", // CRIU cannot save Go's multipath sockets
		// gunicorn and uvicorn believe X-Forwarded-For and -Proto only from these.
		"FORWARDED_ALLOW_IPS": "127.0.0.1,::1," + jail.Peer.String(),
	}
	if w.container != nil {
		w.container.setDefaults(env)
	}
	maps.Copy(env, w.fn.Env)
	for variable, value := range w.given.Env {
		env[variable] = string(value)
	}
	env["JAVA_TOOL_OPTIONS"] = strings.TrimSpace(jvmOptions(w.fn.MemoryLimitBytes) + " " + env["JAVA_TOOL_OPTIONS"])
	env["NODE_OPTIONS"] = strings.TrimSpace(nodeOptions(w.fn.MemoryLimitBytes) + " " + env["NODE_OPTIONS"])
	err = reseed.Install(j.Root, env)
	for _, name := range slices.Sorted(maps.Keys(env)) {
		pairs = append(pairs, name+"="+env[name])
	}
	return pairs, err
}

// startParent returns once the server says that it is ready.
func (w *warmup) startParent(ctx context.Context, j *jail.Jail) (p parent, err error) {
	w.container.close() // there is one from an earlier try, or none
	if w.fn.Image != "" {
		if w.container, err = openContainer(w.artifact, warden.AccountOf(w.fn.Name)); err != nil {
			return p, err
		}
	}
	if w.container != nil && w.account().UID == warden.AccountOf(w.fn.Name).UID {
		w.progress("starting the server, not as the image's root but as an ordinary user that owns all its files")
	} else {
		w.progress("starting the server")
	}
	if w.container != nil {
		w.progress("its /tmp is a file system of its own, so a rename into or out of that fails with EXDEV; TMPDIR under env can name another folder")
	}
	if err := w.install(j, w.artifact); err != nil {
		return p, err
	}
	env, err := w.environment(j)
	if err != nil {
		return p, err
	}
	if _, err := newSecretFiles(j.Root, w.given); err != nil {
		return p, err
	}
	order := warden.Order{Argv: w.fn.Command, Env: env, Server: true, Account: w.account(), MemoryLimit: w.fn.MemoryLimitBytes}
	if w.container != nil {
		if err := w.container.mount(j, &order); err != nil {
			return p, err
		}
	}
	p = parent{instance: w.runtime.newInstance("warm-up", w.fn), jail: j, log: newCallLog()}
	for _, value := range w.secrets {
		p.output.Hide(value)
	}
	if err := p.open(j, jail.Files{}, egress.Config{Tap: p.log.tap()}, func() {}); err != nil {
		return p, err
	}
	p.sleepers = criu.WatchSleepers(p.cell)
	p.first, err = p.cell.Run(ctx, order)
	defer w.limit(ctx, p.instance, fmt.Sprintf("check that the server answers GET %s on 127.0.0.1:%d", w.fn.ReadyPath(), w.fn.Port))()
	status := 0
	for ; err == nil; err = p.cell.Err() {
		if status = cmp.Or(p.readyStatus(), status); w.fn.MeansReady(status) {
			return p, nil
		}
		time.Sleep(readyPeriod)
	}
	if status != 0 {
		err = fmt.Errorf("%w. Its last answer was %d, to \"Host: %s\"; a Host among the sample's headers replaces that. Requests come from %v, and not from loopback", err, status, w.fn.ProbeHost(), jail.Peer)
	}
	return p, w.adviseOnSecrets(p.postMortem("starting the server", err))
}

// within returns a context for one step.
func (w *warmup) within(ctx context.Context, advice string) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, w.fn.WarmupTimeout,
		fmt.Errorf("it had not finished after %v; %s, or raise warmup_timeout in the manifest", w.fn.WarmupTimeout, advice))
}

// limit ends the instance if a step outlasts ctx or the manifest's timeout.
func (w *warmup) limit(ctx context.Context, in *instance, advice string) (done func()) {
	ctx, cancel := w.within(ctx, advice)
	stop := context.AfterFunc(ctx, func() { in.dismiss(context.Cause(ctx)) })
	return func() { stop(); cancel() }
}

func (in *instance) sample(request []byte) error {
	answer, err := in.ask(request)
	if err == nil && answer.Status >= 500 {
		err = fmt.Errorf("it was answered with %d: %.200q", answer.Status, in.output.Redact(string(answer.Body)))
	}
	if err != nil {
		return fmt.Errorf("the sample request failed: %w", err)
	}
	return nil
}

// postMortem ends the instance, and adds what it last printed to an error.
func (in *instance) postMortem(step string, err error) error {
	if cause := in.dismissal.Load(); cause != nil {
		err = *cause // err only follows from that
	}
	if in.letFinish(); in.output.LastWords() != "" {
		return fmt.Errorf("%s: %w; it printed: %s", step, err, in.output.LastWords())
	}
	return fmt.Errorf("%s: %w", step, err)
}

func (w *warmup) warn(warning string) { runtime.Warner(w.progress)(warning) }

func (w *warmup) warnAll(warnings []string) {
	for _, warning := range warnings {
		w.warn(warning)
	}
}

// takeHot returns the chunks that trial clones have asked for since it was last called.
func (w *warmup) takeHot() (hot []int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	hot, w.hot = w.hot, nil
	return hot
}

// Whole implements pager.Source. Until it is, each chunk is asked for.
func (w *warmup) Whole() <-chan struct{} { return w.whole }

// WithMemory implements pager.Source for the trial clone.
func (w *warmup) WithMemory(_ context.Context, chunk int, use func([]byte)) error {
	offset, plain := int64(chunk)*snapshot.ChunkSize, make([]byte, snapshot.ChunkSize)
	w.mu.Lock()
	if !poll.Closed(w.whole) && !slices.Contains(w.hot, offset) {
		w.hot = append(w.hot, offset)
	}
	w.mu.Unlock()
	n, err := w.memory.ReadAt(plain, offset)
	if n == 0 {
		return err
	}
	use(plain[:n])
	return nil
}
