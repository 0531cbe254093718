package process

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/oci"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// This file runs replicas. Their snapshot is laid out as a cloned function's is, less the
// checkpoint: the code has the folder and the start secrets, and the memory has the
// container image. So replicas start from either kind.

// Package implements runtime.Runtime. The contents refer to the artifact.
func (r *processRuntime) Package(ctx context.Context, fn manifest.Function, artifact runtime.Artifact, progress runtime.Progress) (
	snapshot.Contents, io.Closer, error) {
	if err := errors.Join(fn.Validate(), needRoot()); err != nil {
		return snapshot.Contents{}, nil, err
	}
	var redactor output.Redactor
	_, given, err := r.readSecrets(fn, &redactor)
	if err != nil {
		return snapshot.Contents{}, nil, err
	}
	contents, err := r.pack(withWatcher(ctx, progress), fn, artifact, given, progress.Redacted(redactor.Redact))
	if err != nil {
		return snapshot.Contents{}, nil, redactor.RedactError(err)
	}
	return contents, io.NopCloser(nil), nil
}

func (r *processRuntime) pack(ctx context.Context, fn manifest.Function, artifact runtime.Artifact, given startSecrets, progress runtime.Progress) (
	contents snapshot.Contents, err error) {
	var code bytes.Buffer
	t, err := newReplicaTemplate(fn, sectionOf(artifact), func(root *os.Root) error {
		err := errors.Join(installFolder(root, fn, bytes.NewReader(artifact)), root.Mkdir(criu.Images, 0o700), given.save(root))
		if err == nil && fn.Image != "" {
			err = writeJSON(root, savedImagePath, savedImage{BundleBytes: int64(len(artifact))})
		}
		if err != nil {
			return err
		}
		return archive.Pack(&code, root, nil, criu.Images, appPath)
	})
	if err != nil {
		return contents, err
	}
	defer t.close()
	p := platform{Format: format, Architecture: thisMachine().Architecture, Image: fn.Image != "", Package: rand.Text()}
	if err := r.tryReplica(ctx, fn, t, &p, progress); err != nil {
		return contents, err
	}
	contents = snapshot.Contents{Runtime: manifest.RuntimeProcess, Code: sectionOf(code.Bytes())}
	if p.Image {
		contents.Memory, contents.Layers = sectionOf(artifact), oci.Layers(sectionOf(artifact), 0)
	} else {
		p.Program = programOnNodes(t.jail.Root, fn.Command[0], environment(fn, nil, given, "")["PATH"])
	}
	contents.State, err = json.Marshal(p)
	return contents, err
}

// tryReplica shows that one can serve, and notes in p what it needs and can do. It returns when the replica has ended.
func (r *processRuntime) tryReplica(ctx context.Context, fn manifest.Function, t *replicaTemplate, p *platform,
	progress runtime.Progress) error {
	t.container.announce(fn, progress)
	in, l, err := r.launchTrialReplica(ctx, fn, t)
	if err != nil {
		return err
	}
	defer in.letFinish()
	late := fmt.Errorf("it had not finished after %v; choose a quicker sample, or raise warmup_timeout in the manifest", fn.WarmupTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, fn.WarmupTimeout, late)
	defer cancel()
	defer context.AfterFunc(ctx, func() { in.dismiss(context.Cause(ctx)) })()

	progress.Step("trying a replica")
	err = in.checkHooksReach(ctx)
	began := time.Now()
	if err == nil {
		err = in.passHooks(ctx, t)
	}
	l.took += time.Since(began)
	files := writtenFiles(in.cell)
	if err == nil {
		answer, failed := in.answerToSample(fn.SampleRequest())
		reads.From(ctx).NoteSample(answer)
		err = t.container.explainVolumes(fn, failed)
	}
	if err == nil {
		err = t.container.judgeFiles(fn, stateFiles(in.cell, files), progress.Warn)
	}
	if err == nil {
		load := workload{calls: len(fn.ReachableHosts()) > 0}
		reads.From(ctx).Aside(func() {
			load.lanes = in.findLanes()
			err = load.measureConcurrency(in)
		})
		p.Lanes, p.Concurrency = load.lanes, load.concurrency
		p.Echoes = t.echoes && in.kept.serverEchoes()
		p.RunsNode = t.heaps && in.runsNode()
	}
	if err == nil || errors.Is(err, errManyZombies) { // which only cuts that measure short
		p.Replica, err = in.startCost(ctx, l)
	}
	if err != nil {
		return in.postMortem("trying a replica", err)
	}
	if in.calls.Busy() { // a load may go on after the server is ready
		in.awaitRest(ctx, longestPause)
	}
	reads.From(ctx).Seal()
	return nil
}

// runsNode reports whether any of the server's processes does.
func (in *instance) runsNode() bool {
	return slices.ContainsFunc(in.cell.PIDs(), func(pid int) bool {
		program, _ := os.Readlink(in.cell.Path(fmt.Sprintf("/proc/%d/exe", pid))) // it may have ended
		return strings.HasSuffix(program, "/node")
	})
}

// refusalTime is ample for a runtime to refuse an agent, which it does before it runs the program.
const refusalTime = 5 * time.Second

// launchTrialReplica does without the agents if the server ends at once with them, as
// Node.js does under its permission model, and a JVM that lacks the module java.instrument.
func (r *processRuntime) launchTrialReplica(ctx context.Context, fn manifest.Function, t *replicaTemplate) (*instance, launched, error) {
	t.echoes = fn.Env[reseed.EchoSwitch] != "off"
	for {
		t.heaps = t.echoes
		reads.From(ctx).Begin()
		in := r.newInstance("warm-up", fn)
		l, err := in.launchReplica(ctx, t, jail.Files{})
		if !l.endedAtOnce || !t.echoes {
			return in, l, err
		}
		t.echoes = false
	}
}

// Start implements runtime.Runtime.
func (r *processRuntime) Start(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	img := spec.Image
	p, err := readPlatform(img.Manifest())
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(p.checkNoInput(), awaitCode(ctx, img)); err != nil {
		return nil, err
	}
	t, err := r.replicaTemplate(img, spec.Function, p)
	if err != nil {
		return nil, cmp.Or(img.Err(), err)
	}
	in := r.newInstance(spec.ID, spec.Function)
	in.yields, in.kept.echoed = spec.Yield, p.Echoes
	if err := in.startReplica(ctx, t, img); err != nil {
		return nil, cmp.Or(img.Err(), err)
	}
	in.cell.GiveShortTurns() // its start was bulk work
	b := newBudget(spec, platform{CopyBytes: p.Replica.Bytes, FilesWeighed: true})
	b.grow = spec.Grow // what it writes is no copy of anything, so dirty_budget_mb is only the first reservation
	go in.watch(img, b)
	go in.watchFiles()
	return replica{in, in, in, in, in, in, in}, nil
}

// A replica has nothing to settle, and no pages to trace.
type replica struct {
	runtime.Instance
	runtime.Grower
	runtime.Streamer
	runtime.Prober
	runtime.Scraper
	runtime.Hurrier
	runtime.Patient
}

// startReplica returns once the replica can be given the sample. After an error no process is left.
func (in *instance) startReplica(ctx context.Context, t *replicaTemplate, img *image.Image) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-img.Lost():
			cancel(img.Err())
		case <-ctx.Done():
		}
	}()
	if _, err := in.launchReplica(ctx, t, jail.Files{Mark: img.CodeFile()}); err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { in.dismiss(context.Cause(ctx)) })
	err := in.passHooks(ctx, t)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		return in.postMortem("starting a replica", err)
	}
	return nil
}

// yieldedStarts is for how many of the deploy's start times a replica leaves the cores to others. They may never be idle.
const yieldedStarts = 3

// launchReplica is launch in a new cell, under a name of the replica's own.
func (in *instance) launchReplica(ctx context.Context, t *replicaTemplate, files jail.Files) (launched, error) {
	given, renewed, err := t.secrets.given.withoutReplaced(in.runtime.secrets, in.fn, in.output)
	if err != nil {
		return launched{}, err
	}
	leave, err := t.secrets.admit(in.runtime.secrets, slices.Concat(in.fn.Secrets, renewed), in.output)
	if err != nil {
		return launched{}, err
	}
	in.secrets = t.secrets
	in.adoptsNoMore.Store(true) // the warden reaps its orphans from the start
	if err := in.open(t.jail, files, egress.Config{Tap: egress.Tap{Reads: reads.From(ctx)}}, leave); err != nil {
		return launched{}, err
	}
	address, err := in.takeAddress()
	if err != nil {
		return launched{}, err
	}
	if in.yields {
		defer in.cell.Yield(yieldedStarts * in.fn.Start.Took)()
	}
	hostname := newHostname(in.fn.Name)
	env := environment(in.fn, t.container, given, hostname)
	env[warmupVariable] = warden.ReplicaWarmup
	prepend(env, "RUBYOPT", reseed.RubyPeer(reseed.EchoDir), " ")
	if t.echoes {
		prepend(env, "NODE_OPTIONS", reseed.NodeEcho, " ")
		prepend(env, "JAVA_TOOL_OPTIONS", reseed.JavaEcho, " ")
	}
	if t.heaps {
		prepend(env, "NODE_OPTIONS", reseed.NodeHeaps, " ")
	}
	if reseed.StartsPython(serverOrder(in.fn, t.container, nil).Argv) {
		prepend(env, "PYTHONPATH", reseed.PythonExits, ":")
	}
	order := serverOrder(in.fn, t.container, env)
	order.Mark = files.Mark != nil
	order.ReadOnly, order.Writable = t.container.volumeMounts(in.fn)
	hosts := fmt.Sprintf("%v %s\n%s", address, hostname, egress.HostsFile(egress.Routes(in.fn.ReachableHosts())))
	order.Replica = &warden.Identity{Hostname: hostname, Hosts: hosts, PythonSignal: reseed.PythonSignal()}
	l, err := in.launch(ctx, order)
	if err != nil {
		return l, err
	}
	if in.pid, err = in.cell.OuterPID(l.pid); err != nil {
		return l, in.postMortem("starting the server", err)
	}
	return l, nil
}

// newHostname returns one label of a domain name, with 60 random bits.
func newHostname(function string) string {
	const random, longest = 12, 63
	return function[:min(len(function), longest-random-1)] + "-" + strings.ToLower(rand.Text()[:random])
}

// passHooks takes a replica that is ready through the steps that a parent and its clone take
// between them, since programs start their workers in those.
func (in *instance) passHooks(ctx context.Context, t *replicaTemplate) error {
	hooked := in.fn.BeforeCheckpoint != "" || in.fn.AfterClone != ""
	if hooked {
		in.awaitRest(ctx, time.Second) // a worker may still be starting
	}
	if in.fn.BeforeCheckpoint != "" {
		if err := in.beforeCheckpoint(); err != nil {
			return err
		}
	}
	in.ordering.Lock()
	_, err := in.cell.Run(ctx, warden.Order{EndWarmup: true})
	in.ordering.Unlock()
	if err != nil {
		return t.container.explainVolumes(in.fn, err)
	}
	if in.fn.AfterClone != "" {
		if err := in.afterClone(ctx, in.listeners().supervised(in.cell)); err != nil {
			return t.container.explainVolumes(in.fn, err)
		}
	}
	if hooked {
		_, err = in.awaitReady(ctx, in.fn.WarmupTimeout)
	}
	return err
}

// A replicaTemplate is a function's files as they were deployed, for all of a node's replicas.
type replicaTemplate struct {
	jail      *jail.Jail
	container *container // nil unless the function has an image
	secrets   *secretFiles
	echoes    bool // see platform
	heaps     bool // see reseed.NodeHeaps
}

// replicaTemplate returns the image's, which lasts as long as the image does.
func (r *processRuntime) replicaTemplate(img *image.Image, fn manifest.Function, p platform) (*replicaTemplate, error) {
	return r.replicaTemplates.get(img, func(forget func()) (*replicaTemplate, error) {
		if err := p.canStart(); err != nil {
			return nil, err
		}
		t, err := newReplicaTemplate(fn, imageReader{r.ctx, img}, func(root *os.Root) error {
			return archive.Unpack(bufio.NewReaderSize(codeOf(img), 128<<10), root, -1)
		})
		if err != nil {
			return nil, fmt.Errorf("unpacking the snapshot's files: %w", err)
		}
		t.echoes = p.Echoes && fn.Env[reseed.EchoSwitch] != "off"
		t.heaps = t.echoes || p.RunsNode
		r.spawn(func() {
			r.followSecrets(t.secrets, img.Lost())
			forget()
			t.close()
		})
		return t, nil
	})
}

// newReplicaTemplate has unpack put a snapshot's code in a new jail. It reads memory only if there is a container image.
func newReplicaTemplate(fn manifest.Function, memory io.ReaderAt, unpack func(*os.Root) error) (*replicaTemplate, error) {
	j, err := jail.New()
	if err != nil {
		return nil, err
	}
	t := &replicaTemplate{jail: j}
	if err = unpack(j.Root); err == nil {
		err = t.furnish(fn, memory)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *replicaTemplate) furnish(fn manifest.Function, memory io.ReaderAt) (err error) {
	root := t.jail.Root
	var saved savedImage
	if err := ignoreMissing(readJSON(root, savedImagePath, &saved)); err != nil {
		return err
	}
	if saved.BundleBytes > 0 {
		if t.container, err = openBundle(io.NewSectionReader(memory, saved.Start, saved.BundleBytes), warden.AccountOf(fn.Name)); err != nil {
			return err
		}
	}
	if t.secrets, err = restoreSecretFiles(root); err != nil {
		return err
	}
	// A cloned function's code also has its checkpoint, its parent's files and the agents.
	err = errors.Join(root.RemoveAll(criu.Images), root.RemoveAll(reseed.Dir), t.jail.NameUser(t.container.accountOr(fn)))
	err = errors.Join(err, reseed.InstallEcho(root), reseed.InstallPeer(root), reseed.InstallExits(root), reseed.InstallHeaps(root))
	for _, name := range slices.Sorted(maps.Keys(warden.Identity{}.Files())) { // each cell mounts its own on these
		err = errors.Join(err, writeForAll(root, name, nil))
	}
	if err != nil || t.container == nil {
		return err
	}
	return t.container.serve(t.jail, addedPaths, func(contents io.ReaderAt) io.ReaderAt { return contents })
}

func (t *replicaTemplate) close() {
	t.jail.Close()
	t.container.close()
}
