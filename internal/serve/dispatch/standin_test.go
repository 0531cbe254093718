package dispatch

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A doubter's clones end if they may, and its replicas fail if they have an error.
type doubter struct {
	*freezer
	ofClones, ofReplicas error
}

func (d doubter) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	if spec.MustDeclare {
		return nil, d.ofClones
	}
	return d.freezer.Clone(ctx, spec)
}

func (d doubter) Start(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	if d.ofReplicas != nil {
		return nil, d.ofReplicas
	}
	return d.freezer.Start(ctx, spec)
}

func TestReplicaTakesThePlaceOfACloneThatMustNotServe(t *testing.T) {
	img := smallImage(t)
	for _, c := range []struct {
		ofClones, ofReplicas error
		serves               string
	}{
		{runtime.ErrUndeclaredCall, nil, event.ModeCold},
		{runtime.ErrUndeclaredCall, errors.New("it exited"), ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFreezer(t, img, 1)
			f.node.Runtime = doubter{f, c.ofClones, c.ofReplicas}
			p, serves := f.serving(serverSource("shop", 1), 1), ""
			defer p.Shutdown()
			for _, in := range p.Instances() {
				if in.Ready {
					serves += in.Mode
				}
			}
			if serves != c.serves {
				t.Errorf("if %v, and a replica gives %v, the mode %q serves", c.ofClones, c.ofReplicas, serves)
			}
		})
	}
}
