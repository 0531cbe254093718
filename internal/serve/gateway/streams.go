package gateway

import (
	"bytes"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

// asksForStream reports whether nothing but a WebSocket or an event stream would
// answer the request. Any other upgrade is optional, and is ignored.
func (x *Exchange) asksForStream() bool {
	header := &x.request.Header
	accept := header.Peek("Accept")
	return bytes.Contains(bytes.ToLower(header.Peek("Upgrade")), []byte("websocket")) ||
		!bytes.Contains(accept, []byte(",")) && abi.IsEventStream(string(accept))
}

func isStream(r abi.Response) bool {
	return slices.ContainsFunc(r.Header, func(f abi.Field) bool {
		return abi.IsEventStream(f.Value) && strings.EqualFold(f.Name, "Content-Type")
	})
}
