// Package worker is the process that holds one instance of a function. It is
// the node's own binary, started again under another name, and it is the only
// package that knows wasmtime.
package worker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"runtime"
	"time"

	"github.com/bytecodealliance/wasmtime-go/v48"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/sandbox"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/turns"
)

// Starting here, and not from main, spares every worker the initialisers of
// most of the binary: etcd's, gRPC's and the command line's. Go runs those of all
// packages that are ready in the order of their paths, so one import that sorts late, such as
// net or path/filepath, lets hundreds of others go first.
func init() { RunIfAsked() }

// RunIfAsked never returns in a process that was started as a worker.
func RunIfAsked() {
	if len(os.Args) != 1 || os.Args[0] != wire.WorkerName {
		return
	}
	runtime.LockOSThread() // the guest needs the main thread's large stack, and its timer slack
	w := &worker{conn: wire.NewConn(orderSocket{}), traffic: wire.NewConn(trafficPipes{})}
	err := w.prepare()
	for err == nil {
		err = w.obeyNext()
	}
	if !errors.Is(err, io.EOF) {
		for _, conn := range []*wire.Conn{w.conn, w.traffic} {
			_ = conn.Send(wire.Failed, []byte(err.Error())) // if the node is gone, nobody is left to tell
		}
	}
	unix.Exit(1)
}

const maxOrderBytes = math.MaxInt32

type worker struct {
	conn, traffic *wire.Conn
	claims        *wire.Claims

	engine    *wasmtime.Engine
	linker    *wasmtime.Linker
	meter     *meter
	preempter preempter

	waiting *order // one for which the guest is returning from serveExport

	// Set by Load.
	setup  wire.Setup
	module *wasmtime.Module
	memory *os.File // nil in a replica
	clock  *clock

	guest    *guest
	input    []byte // what the guest's next call of "take" gets
	response []byte

	lanes   []wire.Ticket // of the requests that the guest has; 0 in one that is free
	open    int           // lanes that are not
	queue   []request
	hangUps []hangUp // of those in lanes, until the guest knows

	// For a guest with a scheduler.
	serving  bool // it runs serveExport between orders
	ranAlone bool // it has run with no request open since the meter was read

	openCalls int
	replies   []reply // those that the guest has not had; at most openCalls

	refreshed bool // the guest was made ready for a snapshot once, and is not asked again
}

// prepare does all that needs no snapshot, so that a waiting process has it done.
func (w *worker) prepare() (err error) {
	// The node shares a process group with its workers, and ends them itself.
	signal.Ignore(unix.SIGINT, unix.SIGTERM)
	// None of these is needed for a right answer.
	_ = os.WriteFile("/proc/self/comm", []byte(wire.WorkerName), 0)
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // die before the node does, which in a pod may have 999
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)              // sleep no longer than asked
	turns.Shorten(0)
	go w.preempter.run()

	if w.claims, err = wire.MapClaims(wire.ClaimsFD); err != nil {
		return err
	}
	unix.Close(wire.ClaimsFD)
	if w.meter, err = newMeter(); err != nil {
		return err
	}
	if w.engine, err = newEngine(); err != nil {
		return err
	}
	w.linker = wasmtime.NewLinker(w.engine)
	if err := errors.Join(w.defineHost(), w.defineLegacy(), w.defineWASI()); err != nil {
		return err
	}
	return sandbox.Confine()
}

func (w *worker) obeyNext() error {
	next, err := w.nextOrder()
	if err != nil {
		return err
	}
	var result []byte
	report, payload := wire.Done, next.payload
	switch next.kind {
	case wire.Finish:
		report = wire.Finished
		result, err = w.finish()
	case wire.Rest:
		result, err = w.callHook(restExport, millis(durationIn(payload)))
	case wire.Skip:
		w.clock.skipped += durationIn(payload)
	case wire.RunHooks:
		err = w.runHooks()
	case wire.Compile:
		result, err = w.compile(payload)
	case wire.Load:
		err = w.load(payload)
	case wire.Boot:
		result, err = w.boot(payload)
	case wire.Refresh:
		err = w.refresh(payload)
	case wire.Capture:
		result, err = w.capture()
	case wire.Restore:
		result, err = w.restore(payload)
	default:
		err = fmt.Errorf("unknown order %d", next.kind)
	}
	if err != nil {
		return err
	}
	return w.conn.Send(report, result)
}

func durationIn(payload []byte) time.Duration { return time.Duration(littleEndian.Uint64(payload)) }

// load maps the compiled code, which all clones of a snapshot share.
func (w *worker) load(setup []byte) error {
	if err := json.Unmarshal(setup, &w.setup); err != nil {
		return err
	}
	fileCount := 2
	if w.setup.Replica != "" {
		fileCount = 1
	}
	files, err := w.conn.TakeFiles(fileCount)
	if err != nil {
		return err
	}
	code := files[0]
	defer code.Close()
	if len(files) > 1 {
		w.memory = files[1]
	}
	w.module, err = wasmtime.NewModuleDeserializeFile(w.engine, fmt.Sprintf("/proc/self/fd/%d", code.Fd()))
	if err != nil {
		return fmt.Errorf("this node cannot run the compiled code; if forktree was upgraded, deploy the function again: %w", err)
	}
	if err := w.refuseOtherWASI(); err != nil {
		return err
	}
	if w.setup.Lanes > 1 && !w.imports("answer") {
		return errors.New("the module takes one request at a time, since it does not import forktree.answer; " +
			"leave concurrency out of the manifest, or build it with this release's SDK")
	}
	w.lanes = make([]wire.Ticket, w.setup.Lanes)
	w.clock = resumeClock(w.setup.State)
	w.meter.begin(w.setup.ReservedBytes)
	return sandbox.Seal()
}

// invoke gives the request in w.input to a guest with no scheduler.
func (w *worker) invoke(lane int) error {
	if w.guest.handle == nil {
		return errors.New("a request came after the function had finished")
	}
	w.response = w.response[:0]
	if err := w.call(w.guest.handle, int32(len(w.input))); err != nil {
		return err
	}
	if len(w.response) == 0 {
		return errors.New(handleExport + " returned without calling respond")
	}
	return w.sendResponse(lane, w.response)
}
