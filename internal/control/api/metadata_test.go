package api

import (
	"encoding/json"
	"testing"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

func TestLimitedTokenAddsNoLinkLocalHost(t *testing.T) {
	grant, deploy := access.Grant{Role: access.Deployer, Functions: []string{"shop"}}, rules[apiv1.FleetServiceDeployProcedure]
	for entry, allowed := range map[string]bool{
		"pay.example": true, "*.example.com": true, "10.0.0.1:5432": true, "[::1]:80": true,
		"169.254.7.7": false, "[::ffff:a9fe:707]:80": false, "*.7": false, "*.internal:80": false,
	} {
		request := &apiv1.DeployRequest{}
		request.ManifestJson, _ = json.Marshal(manifest.Function{Name: "shop", AllowHosts: []string{entry}})
		if err := deploy.check(grant, &catalog.View{}, request); (err == nil) != allowed {
			t.Errorf("%s: got %v", entry, err)
		}
		var shop catalog.Function
		shop.Spec.AllowHosts = []string{entry}
		if err := deploy.check(grant, &catalog.View{Functions: map[string]catalog.Function{"shop": shop}}, request); err != nil {
			t.Errorf("%s, which the function has already: %v", entry, err)
		}
	}
}
