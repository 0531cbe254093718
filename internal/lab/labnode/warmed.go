package labnode

import (
	"bytes"
	"context"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/node"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
)

// TurnVariable, in a function's environment, has a deploy wait after its warm-up
// until Switches.Turn reaches the number that it holds.
const TurnVariable = "LAB_TURN"

// HeldStep is what such a deploy reports as it begins to wait.
const HeldStep = "waiting for its turn"

// heldRuntime does that. It keeps the warm-up of a deploy that is cancelled while it waits, for the next
// with the same turn. The first could not simply wait: any release that came between would overtake it.
type heldRuntime struct {
	runtime.Set
	switches *Switches
	kept     *sync.Map // of warmed, by turn
}

type warmed struct {
	contents snapshot.Contents
	closer   io.Closer
}

type warmUp func(context.Context, manifest.Function, runtime.Artifact, runtime.Progress) (snapshot.Contents, io.Closer, error)

// holdWarmUps goes inside any other wrapper, where it has all the methods of the node's own runtime.
func holdWarmUps(config *node.Config, switches *Switches) {
	outer := config.Hooks.WrapRuntime
	config.Hooks.WrapRuntime = func(r runtime.Runtime) runtime.Runtime {
		r = heldRuntime{r.(runtime.Set), switches, new(sync.Map)}
		if outer != nil {
			return outer(r)
		}
		return r
	}
}

func (r heldRuntime) Warm(ctx context.Context, fn manifest.Function, artifact runtime.Artifact, progress runtime.Progress) (
	snapshot.Contents, io.Closer, error) {
	return r.hold(ctx, r.Set.Warm, fn, artifact, progress)
}

func (r heldRuntime) Package(ctx context.Context, fn manifest.Function, artifact runtime.Artifact, progress runtime.Progress) (
	snapshot.Contents, io.Closer, error) {
	return r.hold(ctx, r.Set.Package, fn, artifact, progress)
}

func (r heldRuntime) hold(ctx context.Context, warm warmUp, fn manifest.Function, artifact runtime.Artifact, progress runtime.Progress) (
	snapshot.Contents, io.Closer, error) {
	turn, err := strconv.Atoi(fn.Env[TurnVariable])
	if err != nil {
		return warm(ctx, fn, artifact, progress)
	}
	result, found := r.kept.Load(turn)
	if !found {
		// The contents may refer to the artifact, which goes with its deploy.
		contents, closer, err := warm(ctx, fn, bytes.Clone(artifact), progress)
		if err != nil {
			return snapshot.Contents{}, nil, err
		}
		result = warmed{contents, closer}
		r.kept.Store(turn, result)
	}
	progress.Step(HeldStep)
	for poll.Sleep(ctx, 5*time.Millisecond) {
		if int(r.switches.Turn.Load()) >= turn {
			r.kept.Delete(turn)
			return result.(warmed).contents, result.(warmed).closer, nil
		}
	}
	return snapshot.Contents{}, nil, ctx.Err()
}
