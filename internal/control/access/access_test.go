package access

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

func TestUnknownRoleMayDoNothing(t *testing.T) {
	for _, role := range []Role{"", "root"} {
		if grant := (Grant{Role: role}); grant.Covers("shop") || grant.Check(Viewer, "shop") == nil || Owner.Includes(role) {
			t.Errorf("the role %q allows something", role)
		}
	}
}

func TestBadGrantsAreRefused(t *testing.T) {
	shop := []string{"shop"}
	for _, grant := range []Grant{
		{},
		{Role: Owner},
		{Role: Admin, Functions: []string{""}},
		{Role: Admin, Functions: []string{"shop,pricing"}},
		{Role: Admin, Functions: strings.Fields(strings.Repeat("shop ", maxGrantNames+1))},
		{Role: Deployer, Secrets: []string{"key"}},
		{Role: Viewer, Functions: shop, Secrets: []string{"key"}},
		{Role: Deployer, Functions: shop, Hosts: []string{"localhost"}},
		{Role: Deployer, Functions: shop, Hosts: []string{strings.Repeat("a", 300) + ".test"}},
	} {
		if grant.Validate() == nil {
			t.Errorf("%+v was accepted", grant)
		}
	}
}

func TestReach(t *testing.T) {
	deployed := manifest.Function{Secrets: []string{"had"}, Hosts: []string{"*.had.test"}, Calls: []string{"had"}, Priority: 5}
	reach := Grant{
		Role: Deployer, Functions: []string{"shop", "cart"},
		Secrets: []string{"granted"}, Hosts: []string{"granted.test"}, Calls: []string{"granted"},
	}.Reach([]manifest.Function{deployed})
	granted := manifest.Function{Databases: []string{"granted"}, Hosts: []string{"granted.test"}, Calls: []string{"granted", "cart"}}
	for _, fn := range []manifest.Function{deployed, granted} {
		if err := reach.CheckManifest(fn); err != nil {
			t.Error(err)
		}
	}
	other := []string{"other"}
	for _, fn := range []manifest.Function{
		{Secrets: other},
		{Databases: other},
		{Server: manifest.Server{StartSecrets: other}},
		{Server: manifest.Server{SecretEnv: map[string]string{"had": "other"}}},
		{Hosts: []string{"other.had.test"}},
		{Calls: other},
		{Priority: 6},
	} {
		if reach.CheckManifest(fn) == nil {
			t.Errorf("%+v was accepted", fn)
		}
	}
}

func TestTokenState(t *testing.T) {
	issuer, now := Issuer{"key", "epoch"}, time.Unix(1000, 0)
	for _, c := range []struct {
		token  Token
		issuer Issuer
		want   State
	}{
		{Token{}, issuer, Valid},
		{Token{Expires: now.Add(1)}, issuer, Valid},
		{Token{Expires: now}, issuer, Expired},
		{Token{Revoked: true}, issuer, Revoked},
		{Token{}, Issuer{"key", "recovered"}, Void},
		{Token{}, Issuer{"new key", "epoch"}, Void},
	} {
		c.token.Issuer = issuer.ID()
		if got := c.token.State(c.issuer, now); got != c.want {
			t.Errorf("%+v is %s", c, got)
		}
	}
}
