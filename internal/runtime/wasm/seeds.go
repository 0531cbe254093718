package wasm

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A generator that is seeded before a snapshot is renewed in each life, unless replicas would
// agree on its seed. One start cannot tell, so the start is repeated, with another host name,
// process id and random bytes, and a seed is kept if no start that got so far lacks it.
//
// A rehearsal comes first. Its clock is far off, so it must reach nobody, and gets the answers
// that the first start got. Those may be what replicas differ in, as with a sequence's next
// number. So a seed that follows a call must also be found by a real start.

// maxRecordedBytes and maxRecordedCalls bound what is kept for a rehearsal.
const maxRecordedBytes, maxRecordedCalls = 64 << 20, 1 << 14

// A transcript is what one start has seeded, and what its calls were answered.
type transcript struct {
	mu    sync.Mutex
	seeds []seed
	calls []recordedCall
	bytes int

	called bool
	wrote  bool        // perhaps
	first  *transcript // for a rehearsal: whose calls it uses up
	wanted int         // and how many seeds that had
}

type seed struct {
	digest    uint32
	small     bool
	afterCall bool
}

type recordedCall struct {
	payload digest
	shape   string // what a rehearsal's call has too, whatever its arguments
	subject string // of an HTTP call: its method and its address up to any query
	answer  []byte
	err     error
}

func callOf(kind wire.Kind, payload []byte) recordedCall {
	shape := describe(kind, payload).To
	if kind == wire.Database {
		call, _ := abi.ParseSessionCall(payload)
		shape = fmt.Sprint(shape, " ", call.Steps, call.Loan)
	}
	return recordedCall{payload: sha256.Sum256(payload), shape: shape}
}

// noteSeed reports whether a rehearsal has now made as many as the first start. t may be nil.
func (t *transcript) noteSeed(payload []byte) (enough bool) {
	if t == nil || len(payload) != 4 {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.seeds) < wire.MostSeeds {
		digest := binary.LittleEndian.Uint32(payload)
		t.seeds = append(t.seeds, seed{digest | 1, digest&1 == 0, t.called})
	}
	return t.first != nil && len(t.seeds) >= t.wanted
}

func (t *transcript) allSeeds() []seed {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.seeds)
}

// record keeps a call's outcome. t may be nil.
func (t *transcript) record(kind wire.Kind, payload, answer []byte, err error) {
	if t == nil {
		return
	}
	call, described := callOf(kind, payload), describe(kind, payload)
	if kind == wire.HTTP {
		call.subject = described.Subject()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.called, t.wrote = true, t.wrote || preflight.MayWrite(described)
	if t.bytes += len(answer); t.bytes <= maxRecordedBytes && len(t.calls) < maxRecordedCalls {
		call.answer, call.err = slices.Clone(answer), err
		t.calls = append(t.calls, call)
	}
}

// replay uses up the first call that was the same, or else had the same shape.
func (t *transcript) replay(kind wire.Kind, payload []byte) (call recordedCall, found bool) {
	asked := callOf(kind, payload)
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.calls, func(c recordedCall) bool { return c.payload == asked.payload })
	if i < 0 {
		i = slices.IndexFunc(t.calls, func(c recordedCall) bool { return c.shape == asked.shape })
	}
	if i < 0 {
		return call, false
	}
	call = t.calls[i]
	t.calls = slices.Delete(t.calls, i, i+1)
	return call, true
}

// answerTo returns the last answer to such an HTTP call, or nil. t may be nil.
func (t *transcript) answerTo(call preflight.Call) []byte {
	if t == nil || call.HTTP == nil {
		return nil
	}
	subject := call.Subject()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, recorded := range slices.Backward(t.calls) {
		if recorded.subject == subject && recorded.err == nil {
			return recorded.answer
		}
	}
	return nil
}

func (t *transcript) hasWritten() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.wrote
}

// rehearsal returns the transcript for one that ends when it has so many seeds. It uses up a copy of the calls.
func (t *transcript) rehearsal(wanted int) *transcript {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &transcript{first: &transcript{calls: slices.Clone(t.calls)}, wanted: wanted}
}

func (t *transcript) isRehearsal() bool { return t != nil && t.first != nil }

var errRehearsed = errors.New("the rehearsal is over")

var errWroteOnce = errors.New("the hook has written something, and is not run twice")

// A start takes a warm-up that has only its code to a capture.
type start func(*warmup, *instance) error

// keepCommonSeeds adds to the state those seeds of the start that replicas would agree on.
func (w *warmup) keepCommonSeeds(again start, warn func(string)) {
	ended, first := time.Now(), w.transcript
	w.transcript, w.answers = nil, first
	seeds := first.allSeeds()
	if len(seeds) == 0 {
		return
	}
	rehearsed, _ := w.seedsOf(again, first.rehearsal(len(seeds))) // however it ends, the seeds until then count
	var kept []uint32
	var unsure seedList
	for i, s := range seeds {
		switch agrees := rehearsed.has(s.digest); {
		case agrees && !s.afterCall:
			kept = append(kept, s.digest)
		case agrees || i >= len(rehearsed):
			unsure = append(unsure, s)
		}
	}
	// No seed that is made of the clock's seconds may agree by chance.
	if len(unsure) > 0 && poll.Sleep(w.ctx, time.Until(ended.Add(time.Second))) {
		// Replicas repeat a start-up, but what a refresh takes from a queue, say, would be lost.
		second, err := seedList(nil), errWroteOnce
		if w.module != nil || !first.hasWritten() {
			second, err = w.seedsOf(again, &transcript{bytes: maxRecordedBytes})
		}
		if err != nil && len(second) < len(seeds) {
			second = append(second, slices.DeleteFunc(slices.Clone(seeds[len(second):]), func(s seed) bool { return !s.small })...)
			warn(w.secrets().Redact(fmt.Sprintf("a second start, which was to show the seeds of math/rand that replicas share, failed: %v. "+
				"A generator that it had not seeded by then gives other numbers in each life, unless its seed is from 0 to 65,535", err)))
		}
		for _, s := range unsure {
			if second.has(s.digest) {
				kept = append(kept, s.digest)
			}
		}
	}
	for _, digest := range kept { // a refresh adds to its snapshot's
		if len(w.state.Seeds) < 2*wire.MostSeeds && !slices.Contains(w.state.Seeds, digest) {
			w.state.Seeds = append(w.state.Seeds, digest)
		}
	}
}

type seedList []seed

func (l seedList) has(digest uint32) bool {
	return slices.ContainsFunc(l, func(s seed) bool { return s.digest == digest })
}

// seedsOf runs a start whose memory is thrown away.
func (w *warmup) seedsOf(again start, t *transcript) (seedList, error) {
	other, err := w.startAgain(again, t)
	other.memory.Close()
	return t.allSeeds(), err
}

// startAgain leaves it to the caller to close the memory, whatever the error.
func (w *warmup) startAgain(again start, t *transcript) (*warmup, error) {
	other := &warmup{runtime: w.runtime, ctx: w.ctx, fn: w.fn, module: w.module, code: w.code, state: wire.State{Release: w.state.Release}, transcript: t}
	return other, other.inNewProcess(func(in *instance) error { return again(other, in) })
}
