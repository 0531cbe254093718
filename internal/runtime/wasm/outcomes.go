package wasm

import (
	"sync"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// noteOutcome does nothing for an instance that serves.
func (a *access) noteOutcome(kind wire.Kind, payload, answer []byte, err error) {
	in, reloads, record := a.in, a.in.reloads.Load(), a.in.reads.Load()
	if reloads == nil && record == nil {
		return
	}
	to := describe(kind, payload).To
	note := func(outcome reads.Outcome) {
		reloads.Note(to, !outcome.Outage())
		if !in.fn.Cloned() || preflight.IsWarmupHost(in.fn, to) {
			record.Note(to, outcome)
		}
	}
	switch {
	case err != nil:
		note(reads.Unreached)
	case kind == wire.HTTP:
		response, _ := abi.ParseResponse(answer) // the node has encoded it
		note(reads.OfStatus(response.Status))
	default:
		a.statements.follow(payload, answer, note)
	}
}

// statements follows the answers on each session that a starting instance has borrowed. The zero value is ready for use.
type statements struct {
	mu    sync.Mutex
	loans map[uint32]*reads.Postgres
}

func (s *statements) follow(payload, answer []byte, note func(reads.Outcome)) {
	call, _ := abi.ParseSessionCall(payload) // the call has been made
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loans == nil {
		s.loans = map[uint32]*reads.Postgres{}
	}
	if call.Steps&abi.Borrow != 0 {
		s.loans[call.Loan] = &reads.Postgres{Note: note}
	}
	if session := s.loans[call.Loan]; session != nil && call.Steps&abi.Receive != 0 {
		_, _ = session.Write(answer)
	} else if call.Steps == abi.GiveBack {
		delete(s.loans, call.Loan)
	}
}
