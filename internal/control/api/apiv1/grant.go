package apiv1

import "github.com/forktree/forktree/internal/control/access"

// NewGrant returns a grant as it is sent.
func NewGrant(g access.Grant) *Grant {
	return &Grant{Role: string(g.Role), Functions: g.Functions, Secrets: g.Secrets, Hosts: g.Hosts, Calls: g.Calls}
}

// Native undoes NewGrant. It accepts a nil grant too.
func (g *Grant) Native() access.Grant {
	return access.Grant{
		Role: access.Role(g.GetRole()), Functions: g.GetFunctions(), Secrets: g.GetSecrets(), Hosts: g.GetHosts(), Calls: g.GetCalls(),
	}
}
