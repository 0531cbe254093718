package wasm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/abi"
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

	mu sync.Mutex
	// failures is nil but while the life catches up. It holds an error for each
	// database that gave one, and for each URL whose latest call failed.
	failures map[string]error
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

// endExport rolls back what the import "sql" has left open.
func (l *life) endExport() {
	if l.database != nil {
		l.database.EndRequest()
	}
}

var errHeldBack = errors.New("the call was held back, because this clone is only a trial")

func (l *life) call(ctx context.Context, kind wire.Kind, payload []byte) (answer []byte, err error) {
	if kind == wire.Secret {
		return l.in.lookUpSecret(string(payload))
	}
	if trial := l.in.trial; trial != nil {
		call := describe(kind, payload)
		call.Later = l.in.laterTicks.Load()
		if trial.Observe(call); trial.TimersDue && !call.Idle {
			return nil, errHeldBack
		}
	}
	switch {
	case kind == wire.HTTP:
		answer, err = l.in.outbound.Do(ctx, l.rules, payload)
	case l.database == nil:
		err = errors.New("this node has no databases")
	case kind == wire.BlockingSQL:
		answer, err = l.database.DoLegacy(ctx, l.in.fn.Timeout, payload)
	default:
		answer, err = l.database.Do(ctx, payload)
	}
	l.noteOutcome(kind, payload, answer, err)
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

// noteFailures starts to keep what failedCall reports. A guest with no scheduler
// has no timers to catch up with.
func (l *life) noteFailures() {
	if l.in.state.Schedules {
		l.failures = map[string]error{}
	}
}

func (l *life) noteOutcome(kind wire.Kind, payload, answer []byte, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failures == nil {
		return
	}
	call := describe(kind, payload)
	subject := call.Subject()
	if call.Database {
		subject, err = call.To, cmp.Or(err, pgpool.Fault(answer))
	} else if response, _ := abi.ParseResponse(answer); abi.IsFailure(response.Status) {
		err = fmt.Errorf("status %d", response.Status)
	}
	if err != nil {
		l.failures[subject] = fmt.Errorf("%s: %w", call.To, err)
	} else if !call.Database {
		delete(l.failures, subject)
	}
}

// failedCall ends the catching up, and returns a failure that no later call made good.
func (l *life) failedCall() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	failures := l.failures
	if l.failures = nil; len(failures) == 0 {
		return nil
	}
	return failures[slices.Min(slices.Collect(maps.Keys(failures)))]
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
