package publish

import (
	"context"

	"github.com/forktree/forktree/internal/control/catalog"
)

// Pin brings a revision's whole image into memory, and keeps it there until unpin.
func (p *Publisher) Pin(ctx context.Context, r catalog.Revision) (unpin func(), err error) {
	_, unpin, err = p.load(ctx, r, nil)
	return unpin, err
}
