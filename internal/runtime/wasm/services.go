package wasm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/pgpool"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A life is what the node lends to one life of a guest.
type life struct {
	in       *instance
	rules    outbound.Rules
	database *pgpool.Client // nil if the node has no databases

	mu       sync.Mutex
	outcomes *outcomes // nil but while the life catches up
}

func (in *instance) newLife() *life {
	warmUp := in.image == nil
	l := &life{in: in, rules: outbound.Rules{
		Owner:      fmt.Sprint(in.fn.Name, " ", in.state.Release, " ", warmUp),
		AllowHosts: in.fn.AllowHosts, MaxBodyBytes: in.fn.MaxBodyBytes,
	}}
	if in.services.Databases != nil {
		l.database = in.services.Databases.Client(&in.fn, in.state.Release, warmUp)
	}
	return l
}

// end takes back all that was lent. The life may be nil.
func (l *life) end() {
	if l != nil && l.database != nil {
		l.database.Close()
	}
}

// checkNothingIsHeld is for the moment of a snapshot. The life may be nil.
func (l *life) checkNothingIsHeld() error {
	if l == nil || l.database == nil {
		return nil
	}
	if what, database := l.database.Held(); what != "" {
		return fmt.Errorf("at the snapshot the function still has %s in the database %s. Every clone would believe that it has it too, and none would. "+
			"Release each lock, and end each Tx, Rows and Conn, before start-up is over. Take a lock for each round of work, as with pg_try_advisory_xact_lock in a transaction", what, database)
	}
	return nil
}

// endExport rolls back what the import "sql" has left open.
func (l *life) endExport() {
	if l.database != nil {
		l.database.EndRequest()
	}
}

var errHeldBack = errors.New("the call was held back, because this clone is only a trial")

func (l *life) call(ctx context.Context, kind wire.Kind, payload []byte, hold func(bytes int) error) (answer []byte, err error) {
	if kind == wire.Secret {
		return l.in.lookUpSecret(string(payload))
	}
	switch t := l.in.transcript; {
	case kind == wire.Seed:
		if t.noteSeed(payload) {
			l.in.kill(errRehearsed)
		}
		return nil, nil
	case t.isRehearsal():
		call, found := t.first.replay(kind, payload)
		if !found {
			l.in.kill(errRehearsed)
			return nil, errRehearsed
		}
		return call.answer, call.err
	}
	if trial := l.in.trial; trial != nil {
		call := describe(kind, payload)
		call.Later = l.in.laterTicks.Load()
		if trial.TimersDue && call.Database && sqltext.Begins(string(call.Bytes)) {
			call.Idle = true // so that the trial sees what the transaction is for
		}
		if trial.Observe(call); trial.TimersDue && !call.Idle {
			if answer := l.in.answers.answerTo(call); answer != nil {
				return answer, nil
			}
			return nil, errHeldBack
		}
	}
	switch {
	case kind == wire.HTTP:
		rules := l.rules
		rules.Hold = hold
		answer, err = l.in.outbound.Do(ctx, rules, payload)
	case l.database == nil:
		err = errors.New("this node has no databases")
	case kind == wire.BlockingSQL:
		answer, err = l.database.DoLegacy(ctx, l.in.fn.Timeout, payload)
	default:
		answer, err = l.database.Do(ctx, payload)
	}
	l.noteOutcome(kind, payload, answer, err)
	l.in.transcript.record(kind, payload, answer, err)
	return answer, err
}

func describe(kind wire.Kind, payload []byte) preflight.Call {
	switch kind {
	case wire.HTTP:
		to, _ := outbound.Target(payload) // a call that has none is refused
		return preflight.Call{To: to, HTTP: payload}
	case wire.BlockingSQL:
		call, _ := abi.ParseSQLCall(payload)
		return preflight.Call{To: call.Database, Database: true, Bytes: payload}
	}
	database, sent, idle := pgpool.Describe(payload)
	return preflight.Call{To: database, Database: true, Bytes: sent, Idle: idle}
}

func (in *instance) lookUpSecret(name string) ([]byte, error) {
	switch {
	case !slices.Contains(in.fn.Secrets, name):
		return nil, fmt.Errorf("the secret %.100q is not allowed; add it to secrets in the manifest", name)
	case !in.serves:
		return nil, errors.New("a secret read now would be in the snapshot; read it in the handler, unless sdk.IsSample, or in sdk.AfterClone")
	case in.services.Secret == nil:
		return nil, errors.New("this node has no secrets")
	}
	value, err := in.services.Secret(name)
	in.output.Hide(value)
	return value, err
}
