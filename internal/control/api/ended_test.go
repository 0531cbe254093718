package api

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"
)

func TestChangeThatItsTokenEndsStillSaysHowFarItCame(t *testing.T) {
	ctx, end := context.WithCancelCause(t.Context())
	end(errorf(connect.CodeUnauthenticated, "the token ci is revoked"))
	own := errorf(connect.CodeUnavailable, "revision 2 is published")
	err := (&call{changing: true}).whyEnded(ctx, own)
	if !strings.Contains(err.Error(), "is published") || !strings.Contains(err.Error(), "is revoked") || connect.CodeOf(err) == connect.CodeUnauthenticated {
		t.Errorf("a change ends with %v", err)
	}
	if err := new(call).whyEnded(ctx, own); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("any other call ends with %v", err)
	}
}
