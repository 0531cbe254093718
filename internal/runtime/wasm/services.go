package wasm

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// An access is what the node lends to an instance.
type access struct {
	in       *instance
	rules    outbound.Rules
	database *pgpool.Client // nil if the node has no databases

	statements statements
}

func (in *instance) newAccess() *access {
	warmUp := in.image == nil
	a := &access{in: in, rules: outbound.Rules{
		Owner:      fmt.Sprint(in.fn.Name, " ", in.state.Release, " ", warmUp),
		AllowHosts: in.fn.ReachableHosts(), MaxBodyBytes: in.fn.MaxBodyBytes, Caller: in.caller,
	}}
	if in.services.Databases != nil {
		a.database = in.services.Databases.Client(&in.fn, in.state.Release, warmUp)
	}
	return a
}

// end takes back all that was lent. The access may be nil.
func (a *access) end() {
	if a != nil && a.database != nil {
		a.database.Close()
	}
}

// lackedConnection is about databases. The access may be nil.
func (a *access) lackedConnection() bool {
	return a != nil && a.database != nil && a.database.LackedConnection()
}

// checkNothingIsHeld is for the moment of a snapshot. The access may be nil.
func (a *access) checkNothingIsHeld() error {
	if a == nil || a.database == nil {
		return nil
	}
	if what, database := a.database.Held(); what != "" {
		return fmt.Errorf("at the snapshot the function still has %s in the database %s. "+
			"Every clone would believe that it has it too, and none would. "+
			"Release each lock, and end each Tx, Rows and Conn, before start-up is over. "+
			"Take a lock for each round of work, as with pg_try_advisory_xact_lock in a transaction", what, database)
	}
	return nil
}

var errHeldBack = errors.New("the call was held back, because this clone is only a trial")

func (a *access) call(ctx context.Context, kind wire.Kind, payload []byte, hold func(bytes int) error) (answer []byte, err error) {
	if kind == wire.Secret {
		return a.in.lookUpSecret(string(payload))
	}
	if kind == wire.Part {
		return nil, a.in.line.deliver(ctx, payload)
	}
	if a.in.observe != nil {
		call := describe(kind, payload)
		a.in.observe(call)
		if a.in.isolated && !call.Idle {
			return nil, errHeldBack
		}
	}
	switch {
	case kind == wire.HTTP:
		rules := a.rules
		rules.Hold = hold
		answer, err = a.in.outbound.Do(ctx, rules, payload)
	case a.database == nil:
		err = errors.New("this node has no databases")
	default:
		answer, err = a.database.Do(ctx, payload)
	}
	a.noteOutcome(kind, payload, answer, err)
	return answer, err
}

func describe(kind wire.Kind, payload []byte) preflight.Call {
	if kind == wire.HTTP {
		to, _ := outbound.Target(payload) // a call that has none is refused
		return preflight.Call{To: to, HTTP: payload}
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
