package api

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Set implements ReleaseService.
func (s *Server) Set(ctx context.Context, request *apiv1.SetRequest) (*apiv1.Function, error) {
	a := catalog.Adjustment{Reset: request.ToManifest, Values: manifest.Settings{}}
	given := map[string]*int64{manifest.KeyQuota: request.Quota, manifest.KeyMin: request.Min, manifest.KeyPriority: request.Priority}
	for key, value := range given {
		if value != nil {
			a.Values[key] = int(*value)
		}
	}
	if !a.Reset && len(a.Values) == 0 {
		return nil, errorf(connect.CodeInvalidArgument, "the request has nothing to set")
	}
	var fn catalog.Function
	err := s.writeFunction(ctx, request.Command, request.Function, func(ctx context.Context, cmd catalog.Command) (err error) {
		fn, err = s.config.Publisher.Adjust(ctx, cmd, request.Function, a)
		return err
	})
	if err != nil {
		return nil, err
	}
	if fn, err = s.config.Publisher.AwaitQuotaOf(ctx, fn, cmp.Or(a.Values[manifest.KeyQuota], fn.Spec.Quota), nil); err != nil {
		return nil, errorf(connect.CodeFailedPrecondition, "the change is recorded, but %w", err)
	}
	described := describeRevision(fn, fn.Main)
	group := newGroup() // so that a silent node is waited for once
	group.Go(func() { described.Warnings = s.shortfallsOf(ctx, request.Function) })
	behind := s.awaitHeard(ctx, fn)
	group.Wait()
	if len(behind) > 0 {
		described.Warnings = append(described.Warnings, fmt.Sprintf("%d of the nodes (%s) did not confirm the change; "+
			"each follows it once it hears of it, and the quota holds meanwhile", len(behind), strings.Join(behind[:min(len(behind), 8)], ", ")))
	}
	return described, nil
}

// awaitHeard gives every node a moment to go by a function's record, and names those that are not known to.
// Any record of the function will do if this one was not read from the catalog.
func (s *Server) awaitHeard(ctx context.Context, fn catalog.Function) (behind []string) {
	_, silent := fanOut(ctx, s, s.config.Catalog.View().Members, func(ctx context.Context, node apiv1.NodeServiceClient) (bool, error) {
		for ok := true; ok; ok = poll.Sleep(ctx, 10*time.Millisecond) {
			status, err := node.NodeStatus(ctx, &apiv1.NodeStatusRequest{Function: fn.Spec.Name})
			if state := status.GetFunctions()[fn.Spec.Name]; err != nil || state != nil && state.Heard >= fn.Written {
				return err == nil, err
			}
		}
		return false, ctx.Err()
	})
	for _, node := range silent {
		behind = append(behind, node.Node)
	}
	return behind
}

// warnOfSettings says what a deploy did to the values that had been set.
func warnOfSettings(before, published catalog.Function, warn func(string)) {
	was, is := before.Spec.Settings(), published.Spec.Settings()
	for _, key := range manifest.SettableKeys {
		_, wasSet := before.Declared[key]
		if declared, isSet := published.Declared[key]; isSet {
			warn(fmt.Sprintf("the %[1]s stays at %[2]d, from `forktree set`; for the manifest's, run `forktree set %[3]s --%[1]s %[4]d`",
				key, is[key], published.Spec.Name, declared))
		} else if wasSet && was[key] != is[key] {
			warn(fmt.Sprintf("the manifest's %s of %d replaces the %d from `forktree set`", key, is[key], was[key]))
		}
	}
}
