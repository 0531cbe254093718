package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// tryUnprovenSecrets refuses to give traffic to a revision that must start with a secret's new value, and fails to, or whose secret
// no longer opens. With no percents it is for a rollback.
func (s *Server) tryUnprovenSecrets(ctx context.Context, function string, percents map[int64]int) error {
	if len(s.config.Catalog.View().Secrets) == 0 {
		return nil
	}
	s.catchUp(ctx) // if that fails, the change may yet succeed, as it waits longer
	view := s.config.Catalog.View()
	fn := view.Functions[function]
	if back, ok := fn.RollbackTo(); ok && len(percents) == 0 {
		percents = map[int64]int{back: 100}
	}
	for _, r := range fn.Revisions() {
		if percents[r.Number] <= r.Percent {
			continue
		}
		for _, name := range slices.Concat(r.Spec.Secrets, r.Spec.Databases, view.RotatedSince(r.Spec)) { // any other is in its snapshot
			secret, set := view.Secrets[name] // the change itself refuses one that is not
			if _, err := s.config.Sealer.Open(name, secret.Sealed); set && err != nil {
				return fmt.Errorf("nothing was changed, because revision %d needs a secret that cannot be read: %v", r.Number, err)
			}
		}
		unproven := view.Unproven(fn, r, sync.OnceValue(func() bool {
			return slices.ContainsFunc(s.describeRevisions(ctx, fn).Revisions, func(d *apiv1.Revision) bool { return int64(d.Number) == r.Number && d.Instances > 0 })
		}))
		if len(unproven) == 0 {
			continue
		}
		if err := s.config.Publisher.TrySecrets(ctx, r); err != nil {
			return fmt.Errorf("nothing was changed, because revision %d can have only the present value of %s, "+
				"and a start with that failed: %v", r.Number, strings.Join(unproven, " and "), err)
		}
	}
	return nil
}

// TryHere implements StoreService.
func (s *Server) TryHere(ctx context.Context, request *apiv1.TryHereRequest) (*apiv1.TryHereResponse, error) {
	trial := s.config.Publisher.TryHere(ctx, request.Function, request.Revision)
	return &apiv1.TryHereResponse{Made: trial.Made, Failure: strings.ToValidUTF8(trial.Failure, "?")}, nil
}
