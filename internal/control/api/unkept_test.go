package api

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/audit"
)

func TestOnlyTheClustersOwnTokenGoesOnThoughNothingKeepsItsEntry(t *testing.T) {
	t.Parallel()
	for _, role := range []access.Role{access.Owner, access.Admin} {
		c := &call{server: &Server{audit: audit.NewLog(audit.Config{})}, rule: rules[apiv1.FleetServiceScaleProcedure]} // the log is not run
		c.caller.Role = role
		err := c.recordBeginning(t.Context())
		if role == access.Owner && err != nil || role != access.Owner && connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("%v got %v", role, err)
		}
	}
}
