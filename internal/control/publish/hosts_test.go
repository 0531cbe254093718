package publish

import (
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

func TestNameUnderTheDomainBelongsToOneFunction(t *testing.T) {
	m := newFleet(t, "a1", "b1")["a1"]
	m.config.Domain = "fn.test"
	m.deploy(t)
	blog := manifest.NewCloned("blog")
	blog.Hosts = []string{"tickets.fn.test"}
	_, err := m.publish(t.Context(), blog, captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
	must(t, err)
	must(t, m.config.Catalog.View().CheckDomain(blog, "fn.test"))

	blog.Hosts = []string{"shop.fn.test"}
	for owner, rival := range map[string]manifest.Function{"shop": blog, "blog": manifest.NewCloned("tickets")} {
		if _, err := m.Deploy(t.Context(), rival, nil, catalog.Rollout{}, nil); err == nil || !strings.Contains(err.Error(), "belongs to the function "+owner) {
			t.Errorf("the deploy of %s ended with %v", rival.Name, err)
		}
		// So it does if it began before the other had the name.
		_, err := m.publish(t.Context(), rival, captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
		if err == nil || !strings.Contains(err.Error(), "belongs to the function "+owner) {
			t.Errorf("the publishing of %s ended with %v", rival.Name, err)
		}
	}
}
