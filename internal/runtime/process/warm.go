package process

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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
	// settleTime lets the server notice that its connections have closed.
	settleTime = 100 * time.Millisecond
	severTries = 3
	// parentRestLimit is how long the parent may go on working after its last request.
	parentRestLimit = 10 * time.Second
	// warmupPath is a file that only the parent has.
	warmupPath = "etc/forktree-warmup"
)

// errCalledTooLate is chance. That call, or its connection, would be dead in every clone.
var errCalledTooLate = errors.New("the server called a host in the moment between coming to rest and its checkpoint; deploy again, " +
	"or have its timers wait for the file $FORKTREE_WARMUP to go")

// A warmup turns a function into a snapshot's contents.
type warmup struct {
	runtime  *processRuntime
	fn       manifest.Function
	artifact []byte
	progress func(string)
	unused   bool // its parent gets no sample

	secrets  map[string][]byte // all of the function's, by name
	given    startSecrets      // to the parent
	redactor output.Redactor

	code   bytes.Buffer
	memory *os.File
	state  []byte

	container *container // nil unless the function has an image

	answered    int     // samples, by the parent
	concurrency float64 // see runtime.Fit
	effects     bool    // the samples made calls other than reads

	severed    []heldConnection // what the parent held before its connections were closed
	reconnects connectionCounts // what it opened again, unasked, each time
	heirs      *heirs           // the children that spoke on their parents' connections
	fragile    bool             // an earlier parent died of that

	checkpoints    int       // that have been taken
	began, settled time.Time // when the parent was started, and when it was last seen at rest, or given up on
	frozen         time.Time // when its checkpoint was taken
	routine        *routine
	rested         bool                   // the parent was at rest at its checkpoint
	connections    []heldConnection       // that it held then
	held           []warden.HeldFile      // the files that it held then
	holds          []egress.Hold          // that hosts kept for it
	reopened       map[string]int         // those that it had again, unasked, after they were closed
	hosts          map[string]egress.Host // that had answered it
	sources        sources
	libraries      []string // see loadedLibraries
	seeds          []string // see reseed.TakeSeeds
	twisters       []reseed.Twister
	sleepers       *criu.Sleepers
	owners         []reseed.ID       // see possibleOwners
	goValues       map[string]string // see goOwners
	open           map[string]int    // connections that it had after its warm-up, by host
	sent           *transcript       // by the parent
	taken          *transcript       // the answers to those of its calls that had effects
	answers        *answerBook       // to its plain HTTP calls, and its reads from databases
	lastSent       transcript        // by the clone that ended in its place
	startUp        []preflight.Call  // the part of that from before it was ready
	cuts           cuts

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
	if err = w.readSecrets(); err == nil {
		err = w.captureSurely(ctx, artifact)
	}
	if err == nil {
		err = w.tryClones(ctx)
	}
	size, seekErr := w.memory.Seek(0, io.SeekEnd)
	if err := errors.Join(err, seekErr); err != nil {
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

// Close frees the snapshot's contents.
func (w *warmup) Close() error {
	w.container.close()
	return w.memory.Close()
}

// captureSurely tries again after a failure that is chance. Each of the two kinds has its own tries.
func (w *warmup) captureSurely(ctx context.Context, artifact []byte) error {
	err := w.capture(ctx, artifact)
	if w.fragile = errors.Is(err, errDiedOfSevering); w.fragile {
		w.progress("the server ended when its connections were closed, so it is started again, and given time to close them itself")
		err = w.capture(ctx, artifact)
	}
	for tries := 1; errors.Is(err, criu.ErrNothingLazy) && tries-w.checkpoints < criu.Tries || errors.Is(err, errCalledTooLate) && w.checkpoints < criu.Tries; tries++ {
		w.runtime.log.Warn("warming the server up again", "function", w.fn.Name, "err", err)
		if _, err = w.memory.Seek(0, io.SeekStart); err == nil {
			err = errors.Join(w.memory.Truncate(0), w.capture(ctx, artifact))
		}
	}
	return err
}

// newJail returns one for a parent, and opens the function's image if it has one.
func (w *warmup) newJail(artifact []byte) (tool *criu.Tool, j *jail.Jail, err error) {
	if tool, err = w.runtime.criu(); err != nil {
		return nil, nil, err
	}
	if w.container.close(); w.fn.Image != "" { // there is one from an earlier try, or none
		if w.container, err = openContainer(artifact, warden.AccountOf(w.fn.Name)); err != nil {
			return nil, nil, err
		}
	}
	j, err = tool.NewJail()
	return tool, j, err
}

// capture runs the parent, and returns only when it is gone.
func (w *warmup) capture(ctx context.Context, artifact []byte) error {
	tool, j, err := w.newJail(artifact)
	if err != nil {
		return err
	}
	defer j.Close()
	parent, pid, err := w.startParent(ctx, j, artifact)
	if err != nil {
		return err
	}
	defer parent.letFinish()
	w.startUp, w.cuts = w.sent.all(), cuts{startUp: parent.calls.Succeeded()}
	ids, files := w.startUpIDs(parent), writtenFiles(parent.cell)
	if err = w.exercise(ctx, parent); err == nil {
		err = w.settle(ctx, parent)
	}
	if err != nil {
		return w.adviseOnSecrets(parent.postMortem("warming up", err))
	}
	w.owners, w.goValues = w.possibleOwners(parent, ids), w.goOwners(parent.cell)
	w.seeds = takeSeeds(parent.cell)
	written := stateFiles(parent.cell, files)
	if err := w.judgeVolumes(written); err != nil {
		return err
	}
	if len(written) > 0 {
		w.warn(filesWarning(written))
	}
	if names := parent.cell.Strays(pid); len(names) > 0 {
		w.warn(fmt.Sprintf("clones will not have the processes that have left the server's (%s); start them in the foreground, and not as daemons", strings.Join(names, ", ")))
	}
	w.progress("checkpointing")
	ctx, cancel := w.within(ctx, "see whether the machine is short of memory")
	defer cancel()
	checkpoint, err := tool.Dump(ctx, j, parent.cell, pid, w.memory, !w.fn.CopyMemory)
	if err != nil {
		return err
	}
	w.frozen = time.Now()
	checkpoint.Sleeps = w.sleepers.Shorten(checkpoint.Sleeps)
	parent.cell.KillStrays(ctx, func(pid int) bool { _, saved := checkpoint.Extents[pid]; return saved }) // they could change its files
	if w.calledTooLate(parent) {
		return errCalledTooLate
	}
	w.noteCuts(parent)
	w.held, err = parent.cell.HeldFiles(ctx)
	if err := cmp.Or(err, checkDevices(w.held)); err != nil {
		return err
	}
	checkpoint.Account = w.account()
	w.warnOfNamesake()
	if w.container != nil {
		if err := w.container.save(j, parent.cell, w.memory, w.held, w.fn.MemoryLimitBytes, w.warn); err != nil {
			return fmt.Errorf("keeping the files that the server has written: %w", err)
		}
	}
	if err := criu.PlaceSockets(j, parent.cell); err != nil {
		return err
	}
	server := reseed.Server{Name: serversName, Proc: parent.cell.Path("/proc"), PIDs: slices.Collect(maps.Keys(checkpoint.Extents)), Memory: w.memory, Function: w.fn}
	w.twisters = w.findTwisters(parent.cell, server.PIDs)
	if err := reseed.Examine(server, runtime.Warner(w.progress)); err != nil {
		return err
	}
	if len(w.fn.AllowHosts) > 0 { // they matter only for calls
		if w.libraries, err = loadedLibraries(w.memory); err != nil {
			return err
		}
		w.libraries = append(w.libraries, compiledIn(server)...)
	}
	if err := j.Root.WriteFile(namesPath, []byte(strings.Join(parent.calls.Names(), "\n")), 0o600); err != nil {
		return err
	}
	defer parent.end() // its work is in the snapshot, and finishParentsWork sees to it
	return w.packCode(j, parent.cell, checkpoint)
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
func (w *warmup) startParent(ctx context.Context, j *jail.Jail, artifact []byte) (parent *instance, pid int, err error) {
	if w.container != nil && w.account().UID == warden.AccountOf(w.fn.Name).UID {
		w.progress("starting the server, not as the image's root but as an ordinary user that owns all its files")
	} else {
		w.progress("starting the server")
	}
	if w.container != nil {
		w.progress("its /tmp is a file system of its own, so a rename into or out of that fails with EXDEV; TMPDIR under env can name another folder")
	}
	if err := w.install(j, artifact); err != nil {
		return nil, 0, err
	}
	env, err := w.environment(j)
	if err != nil {
		return nil, 0, err
	}
	if _, err := newSecretFiles(j.Root, w.given); err != nil {
		return nil, 0, err
	}
	order := warden.Order{Argv: w.fn.Command, Env: env, Server: true, Account: w.account(), MemoryLimit: w.fn.MemoryLimitBytes}
	if len(w.fn.AllowHosts) > 0 {
		order.Notes = map[string]string{reseed.WatchIDs: ""}
	}
	if w.container != nil {
		if err := w.container.mount(j, &order); err != nil {
			return nil, 0, err
		}
	}
	parent = w.runtime.newInstance("warm-up", w.fn)
	for _, value := range w.secrets {
		parent.output.Hide(value)
	}
	w.sent, w.taken, w.answers = &transcript{}, &transcript{}, newAnswerBook()
	w.began, w.routine = time.Now(), &routine{early: map[string]bool{}}
	w.heirs = &heirs{}
	keep, note := w.sent.tap().Copy, w.routine.note
	tap := egress.Tap{Copy: func(target string, data []byte) { keep(target, data); note(target, data) }, Sending: w.heirs.look,
		Taken: w.taken.tap().Copy, Answer: w.answers.record, Result: w.answers.recordResult}
	if err := parent.open(j, jail.Files{}, egress.Config{Tap: tap}, func() {}); err != nil {
		return nil, 0, err
	}
	w.sleepers = criu.WatchSleepers(parent.cell)
	w.heirs.watch(parent)
	pid, err = parent.cell.Run(ctx, order)
	defer w.limit(ctx, parent, fmt.Sprintf("check that the server answers GET %s on 127.0.0.1:%d", w.fn.ReadyPath(), w.fn.Port))()
	status := 0
	for ; err == nil; err = parent.cell.Err() {
		if status = cmp.Or(parent.readyStatus(), status); w.fn.MeansReady(status) {
			return parent, pid, nil
		}
		time.Sleep(readyPeriod)
	}
	if status != 0 {
		err = fmt.Errorf("%w. Its last answer was %d, to \"Host: %s\"; a Host among the sample's headers replaces that. Requests come from %v, and not from loopback", err, status, w.fn.ProbeHost(), jail.Peer)
	}
	return nil, 0, w.adviseOnSecrets(parent.postMortem("starting the server", err))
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

// settle lets the server finish what it is doing, or each clone would do the rest.
// It also ends the server's connections.
func (w *warmup) settle(ctx context.Context, parent *instance) error {
	defer w.limit(ctx, parent, "see what it does when it has no request")()
	if err := w.checkHooksReach(ctx, parent); err != nil {
		return err
	}
	if err := w.beforeCheckpoint(parent); err != nil {
		return err
	}
	if err := w.dropGarbage(ctx, parent); err != nil {
		return err
	}
	if w.routine.watch(); w.checkpoints == criu.Tries-1 { // the last try must know which calls are usual
		poll.Sleep(ctx, min(restLimit, w.fn.WarmupTimeout/8))
	}
	parent.awaitRest(ctx, parentRestLimit) // or it waits for an answer that no clone would get
	polls := parent.calls.Unanswered(time.Now())
	if err := w.noteHolds(parent); err != nil {
		return err
	}
	w.open = parent.calls.Open()
	w.warnOfFloods(w.open, parent.calls.Hosts())
	if err := w.sever(ctx, parent); err != nil {
		return err
	}
	w.rested = w.rested && parent.awaitRest(ctx, parentRestLimit) // so any later call shows in what those have sent
	w.settled = time.Now()
	if cause := parent.dismissal.Load(); cause != nil {
		return *cause
	}
	w.hosts, w.reopened, w.sources = parent.calls.Hosts(), parent.calls.Open(), sources{}
	for host := range w.hosts {
		w.sources[host] = polls[host]
	}
	if !w.rested {
		w.warn(fmt.Sprintf("the server had not come to rest, with nothing to run and no call open, within %v of its last request. Every clone will go on with that work, "+
			"and may wait %v for it before it serves. Start workers only once the file $FORKTREE_WARMUP is gone, or in the after_clone hook", 2*parentRestLimit, restLimit))
	}
	return nil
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

func (w *warmup) packCode(j *jail.Jail, parent *jail.Cell, checkpoint criu.Checkpoint) (err error) {
	if w.state, err = w.runtime.describeMachine(checkpoint, w.container != nil); err != nil {
		return err
	}
	tmp, err := os.OpenRoot(parent.Path(warden.Scratch))
	if err != nil {
		return err
	}
	defer tmp.Close()
	var packedTmp bytes.Buffer
	if err := archive.PackInUse(&packedTmp, tmp, w.fn.MemoryLimitBytes); err != nil {
		return fmt.Errorf("packing the server's /tmp: %w", err)
	}
	if err := w.packSecrets(j.Root, checkpoint); err != nil {
		return err
	}
	text, err := json.Marshal(checkpoint)
	if err := errors.Join(err, j.Root.WriteFile(checkpointPath, text, 0o600), j.Root.WriteFile(scratchPath, packedTmp.Bytes(), 0o600)); err != nil {
		return err
	}
	return archive.Pack(&w.code, j.Root, func(h *tar.Header) { h.Mode &^= 0o022 }, codePaths...)
}

func (w *warmup) warn(warning string) { runtime.Warner(w.progress)(warning) }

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
