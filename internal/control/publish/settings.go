package publish

import (
	"context"
	"fmt"

	"github.com/forktree/forktree/internal/control/catalog"
)

// Adjust records a change of a function's settings. A lowered quota holds only once AwaitQuotaOf has returned.
func (p *Publisher) Adjust(ctx context.Context, cmd catalog.Command, name string, a catalog.Adjustment) (catalog.Function, error) {
	if _, err := p.config.Catalog.Begin(ctx); err != nil {
		return catalog.Function{}, err
	}
	// An invalid change is for the catalog to refuse, which knows whether a copy of it was valid earlier.
	if next, err := p.config.Catalog.View().Functions[name].Adjusted(a); err == nil {
		if err := p.checkQuota(ctx, next.Spec, nil); err != nil {
			return catalog.Function{}, fmt.Errorf("nothing was changed, because %w", err)
		}
	}
	return p.config.Catalog.Adjust(ctx, cmd, name, a)
}
