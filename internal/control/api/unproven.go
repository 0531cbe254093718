package api

import (
	"context"
	"fmt"
	"strings"
)

// tryUnprovenSecrets refuses to give traffic to a revision that must start with a secret's new value, and fails to.
// With no percents it is for a rollback.
func (s *Server) tryUnprovenSecrets(ctx context.Context, function string, percents map[int64]int) error {
	if len(s.config.Catalog.View().Secrets) == 0 || s.catchUp(ctx) != "" { // the change itself says that etcd is away
		return nil
	}
	view := s.config.Catalog.View()
	fn := view.Functions[function]
	if back, ok := fn.RollbackTo(); ok && len(percents) == 0 {
		percents = map[int64]int{back: 100}
	}
	for _, r := range fn.Revisions() {
		unproven := view.Unproven(fn, r)
		if percents[r.Number] <= r.Percent || len(unproven) == 0 {
			continue
		}
		if err := s.config.Publisher.TrySecrets(ctx, r); err != nil {
			return fmt.Errorf("nothing was changed, because revision %d can have only the present value of %s, "+
				"and a start with that failed: %v", r.Number, strings.Join(unproven, " and "), err)
		}
	}
	return nil
}
