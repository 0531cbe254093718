package process

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/runtime/reads"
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
	artifact runtime.Artifact
	progress runtime.Progress
	base     *base // in place of the artifact, for a refresh

	secrets  map[string][]byte // all of the function's, by name
	given    startSecrets      // to the parent
	redactor output.Redactor

	code   bytes.Buffer
	memory *os.File
	state  []byte

	container *container // nil unless the function has an image

	gathered []byte // see pager.Gathered

	whole chan struct{} // closed once trial clones may have all the memory
	mu    sync.Mutex    // guards the rest
	hot   []int64
	born  bool // the last trial clone has answered its first sample
}

func (r *processRuntime) Warm(ctx context.Context, fn manifest.Function, artifact runtime.Artifact,
	progress runtime.Progress) (snapshot.Contents, io.Closer, error) {
	return (&warmup{runtime: r, fn: fn, artifact: artifact}).snapshot(ctx, progress)
}

func (w *warmup) snapshot(ctx context.Context, progress runtime.Progress) (_ snapshot.Contents, _ io.Closer, err error) {
	if err := w.fn.Validate(); err != nil {
		return snapshot.Contents{}, nil, err
	}
	if w.memory, err = memfile.New("forktree-warmup", 0); err != nil {
		return snapshot.Contents{}, nil, err
	}
	w.progress, w.whole = progress.Redacted(w.redactor.Redact), make(chan struct{})
	err = w.run(withWatcher(ctx, progress))
	memory, seekErr := w.pagesAndFiles()
	if err := cmp.Or(err, seekErr); err != nil {
		w.Close()
		return snapshot.Contents{}, nil, w.redactor.RedactError(err)
	}
	contents := snapshot.Contents{
		Runtime: manifest.RuntimeProcess, State: w.state, Hot: w.takeHot(), Code: sectionOf(w.code.Bytes()), Memory: memory,
	}
	if at := nextChunk(memory.Size()); len(w.gathered) > 0 {
		for contents.Memory = join(memory, at, sectionOf(w.gathered)); at < contents.Memory.Size(); at += snapshot.ChunkSize {
			contents.Hot = append(contents.Hot, at)
		}
	}
	if w.container != nil {
		w.container.addTo(&contents)
	}
	return contents, w, nil
}

// pagesAndFiles is the snapshot's memory, but for the gathered pages.
func (w *warmup) pagesAndFiles() (*io.SectionReader, error) {
	if w.container != nil {
		return w.container.memory, nil
	}
	size, err := w.memory.Seek(0, io.SeekEnd)
	return io.NewSectionReader(w.memory, 0, size), err
}

func (w *warmup) run(ctx context.Context) error {
	if err := w.readSecrets(); err != nil {
		return err
	}
	parent, err := w.captureSurely(ctx)
	if err != nil {
		return preflight.Join(preflight.CheckWarmupHosts(w.fn, parent.called.calls()), parent.findings, err)
	}
	if err := w.checkGrowth(); err != nil {
		return err
	}
	w.warnAll(parentWarnings(w.fn, parent))
	return w.examine(ctx, parent)
}

// Close frees the snapshot's contents.
func (w *warmup) Close() error {
	w.container.close()
	return w.memory.Close()
}

// startParent returns once the server says that it is ready.
func (w *warmup) startParent(ctx context.Context, j *jail.Jail) (p parent, err error) {
	w.container.close() // there is one from an earlier try, or none
	if w.base != nil {
		return w.restoreParent(ctx, j)
	}
	var order warden.Order
	if w.container, order, err = prepareParent(j, w.fn, w.artifact, w.given); err != nil {
		return p, err
	}
	w.container.announce(w.fn, w.progress)
	if p, err = w.openParent(ctx, j, egress.Config{}); err != nil {
		return p, err
	}
	l, err := p.launch(ctx, order)
	if err != nil {
		return p, w.adviseOnSecrets(err)
	}
	p.first = l.pid
	if p.cost, err = p.startCost(ctx, l); err != nil {
		return p, p.postMortem("starting the server", err)
	}
	return p, nil
}

// openParent makes its cell, which is empty.
func (w *warmup) openParent(ctx context.Context, j *jail.Jail, calls egress.Config) (parent, error) {
	p := parent{instance: w.runtime.newInstance("warm-up", w.fn), jail: j, log: newCallLog()}
	for _, value := range w.secrets {
		p.output.Hide(value)
	}
	tap := p.log.tap()
	tap.Reads, tap.Withholds = reads.From(ctx), calls.Tap.Withholds
	tap.Reads.Begin()
	calls.Tap = tap
	if err := p.open(j, jail.Files{}, calls, func() {}); err != nil {
		return p, err
	}
	if err := p.cell.SetAddress(parentAddress); err != nil {
		p.end()
		return p, err
	}
	p.sleepers = criu.WatchSleepers(p.cell)
	return p, nil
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
	_, err := in.answerToSample(request)
	return err
}

func (in *instance) answerToSample(request []byte) (abi.Response, error) {
	answer, call, err := in.ask(request)
	if err == nil && answer.Status >= 500 {
		err = call.Explain(fmt.Errorf("it was answered with %d: %.200q", answer.Status, in.output.Redact(string(answer.Body))))
	}
	if err != nil {
		return answer, fmt.Errorf("the sample request failed: %w", err)
	}
	return answer, nil
}

// postMortem ends the instance, and adds what it last printed to an error.
func (in *instance) postMortem(step string, err error) error {
	if cause := in.dismissal.Load(); cause != nil && !errors.Is(err, *cause) {
		err = *cause // err only follows from that
	}
	if in.letFinish(); in.output.LastWords() != "" {
		return fmt.Errorf("%s: %w; it printed: %s%s", step, err, in.output.LastWords(), adviseOnHeap(in.output.LastWords(), in.fn))
	}
	return fmt.Errorf("%s: %w", step, err)
}

func (w *warmup) warn(warning string) { w.progress.Warn(warning) }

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

// endBirth makes no further chunk hot.
func (w *warmup) endBirth() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.born = true
}

// Whole implements pager.Source. Until it is, each chunk is asked for.
func (w *warmup) Whole() <-chan struct{} { return w.whole }

// WithMemory implements pager.Source for the trial clone.
func (w *warmup) WithMemory(_ context.Context, chunk int, use func([]byte)) error {
	offset, plain := int64(chunk)*snapshot.ChunkSize, make([]byte, snapshot.ChunkSize)
	w.mu.Lock()
	if !w.born && !slices.Contains(w.hot, offset) {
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
