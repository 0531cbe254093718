package sdk

import "context"

// A requestContext lets a call to another function say which request it is for.
type requestContext struct {
	context.Context
	id []string // nil for a sample
}

type requestIDKey struct{}

func (c *requestContext) Value(key any) any {
	if key == (requestIDKey{}) {
		return c.id
	}
	return c.Context.Value(key)
}
