package api

import (
	"context"
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// noteSealedSecrets reports each function that uses a secret of a former join token, which makes it unready for a sale.
func (s *Server) noteSealedSecrets(c census) {
	for _, function := range c.names {
		var used []string
		for _, r := range c.view.Functions[function].Revisions() {
			if c.view.Functions[function].InUse(r.Number) {
				used = append(used, r.Spec.SecretsUsed()...)
			}
		}
		slices.Sort(used)
		for _, name := range slices.Compact(used) {
			secret, set := c.view.Secrets[name]
			if _, err := s.config.Sealer.Open(name, secret.Sealed); !set || err == nil {
				continue
			}
			c.status.Shortfalls = append(c.status.Shortfalls, &apiv1.Shortfall{Function: function,
				Text: fmt.Sprintf("%s cannot read its secret %s, which was set under another join token; run `forktree secret set %[2]s`", function, name)})
			c.status.Readiness = slices.DeleteFunc(c.status.Readiness, func(r *apiv1.Readiness) bool { return r.Function == function })
		}
	}
}

// noteFullEtcd reports an etcd that answers every read, and refuses every change.
func (s *Server) noteFullEtcd(ctx context.Context, status *apiv1.StatusResponse) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	if status.CatalogError == "" && s.config.Catalog.IsFull(ctx) {
		status.Shortfalls = append(status.Shortfalls, &apiv1.Shortfall{
			Text: "etcd's database is full, so nothing can be changed; compact and defragment it, and disarm its alarm"})
	}
}
